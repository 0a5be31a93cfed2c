# Restoring one group silently lost what had been moved to it after the backup

- **Found by:** an independent model that tested backups.
- **Symptom:** After a backup, a rebalance and `restore --node` of the target, 200 of 400 unconsumed messages and 51 of 100 timers from before the backup were gone, without a warning.
- **Cause:** The command compared only nodes and groups with the running cluster. The source drops a shard's timers at the handover, and its messages once the target has copied them.
- **Fix:** A backup records the shard table. Beside running groups, `restore` refuses a group that has received a shard since, unless `--accept-lost-moves` is given. The group then still gets [what the source has retained](archive-promoted-target-deletes-source-history.md).
- **Test:** `PartialRestoreTest.restoreRefusesAGroupThatHasReceivedAShardSinceTheBackup`.
- **Options that lost:** Restoring the source too does not help, because it learns of the move from the controller and drops the timers again.
- **Cost:** A backup of release 0.4.0 has no shard table, so it is refused for each group with a shard that has ever moved.
- **Not covered:** The check needs a node of another group that serves metadata.
