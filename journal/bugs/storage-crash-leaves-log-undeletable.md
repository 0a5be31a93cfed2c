# After a crash under overload, the log could not be deleted

- **Found by** `OverloadScenarioTest`, once expiry had become gradual.
- **Symptom:** Sends got `DISK_FULL` while 34 MiB of released log stayed on disk.
- **Cause:** The manifest lagged, and recovery skipped from it to the checkpoint, which left no points at which to cut the log. By reading, it lagged
  because one write task for each batch accumulated ahead of it.
- **Fix:** Recovery scans a gap of more than four segments, and at most one write task waits.
- **Test:** `SegmentFaultTest#segmentsThatTheManifestLackedAtACrashAreDeletedOneByOne`.
