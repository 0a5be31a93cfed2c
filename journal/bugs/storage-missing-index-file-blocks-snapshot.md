# One missing index file failed every snapshot

- **Found by** an independent model that tested storage.
- **Symptom:** The leader lacked 1 of about 8,000 index files. In 70 s, 12 transfers began and none was installed.
- **Cause:** `SnapshotSender` only logged the failed read, so the repair waited for the scrub.
- **Fix:** It reports the damage to the stores, which repair the file, as for [an unreadable compacted file](storage-compacted-read-error-never-repaired.md).
- **Test:** `BlockedRebuildTest#missingIndexFileOfTheSenderIsRepairedWithoutTheScrub`.
