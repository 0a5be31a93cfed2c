# A rejoin dropped the records of an undone move whose source was then removed

- **Found by:** An independent model that tested the other fixes of the rejoin.
- **Symptom:** The primary was lost during `remove-group`, while the source's standby lagged. The new primary finished the removal, and the rejoin omitted 205 of 400 timers without a word.
- **Cause:** An earlier fix took a shipped copy for present if its source had been removed. The failover had discarded this copy, because the move's decision was not shipped.
- **Fix:** That shortcut needs a source that was removed before the failover, or a shipped decision.
- **Test:** `ClusterRecordsTest`, which failed without the fix. It sets the positions directly, since the window is about 100 ms on real processes.
