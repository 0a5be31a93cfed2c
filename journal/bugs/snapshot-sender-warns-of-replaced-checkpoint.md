# A snapshot's sender reported a replaced checkpoint as corruption

- **Found by:** an independent model that tested recovery.
- **Symptom:** A warning named a `CorruptionException` for a missing file, although nothing was damaged.
- **Cause:** The sender logged the failed read before it checked whether newer checkpoints had deleted the file.
- **Fix:** It checks first, and logs the restart of the transfer at the level `info`.
- **Test:** `SnapshotTest#requestForADeletedCheckpointLogsNoWarning`.
