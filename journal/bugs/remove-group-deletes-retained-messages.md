# `remove-group` deleted acknowledged messages within their retention

- **Found by:** An independent model that recorded the histories of clients.
- **Symptom:** Broadcast consumers that were stopped during the removal missed messages, and no reset could replay them.
- **Cause:** Without `--await-retention`, the command chose the status `DRAINING`, in which a group expires every acknowledged message. That default dates from the time when a removal
  had to wait for the retention. Since moves copy the history, keeping it costs only the copy.
- **Fix:** The default is `DRAINING_BY_RETENTION`, and `--discard-acknowledged` chooses the other status. `--await-retention` is still accepted.
- **Test:** `RemoveGroupCommandTest`
- **Cost:** The other groups need disk space for the history, and the removal lasts until they have copied it, at up to 32 MiB/s each.
- **Not changed:** `GrowthAdmin.setGroupStatus` has no default, and the command of 0.4.0 still asks before it discards.
