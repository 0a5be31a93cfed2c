# A read error in a compacted file was never repaired

- **Found by** an independent model that tested storage. Another showed the blocked snapshot with a missing index file
  (storage-missing-index-file-blocks-snapshot).
- **Symptom:** Every snapshot from that leader failed, and health reported no damage.
- **Cause:** `CompactedFileReader` did not classify EIO as damage, and `SnapshotSender` only logged failures.
- **Fix:** Both report damage to the file's store. Health includes damaged compacted files. A failure to open an existing file is still no damage.
- **Test:** `BlockedRebuildTest#unreadableCompactedFileOfTheSenderIsRepairedWithoutTheScrub` and
  `#missingIndexFileOfTheSenderIsRepairedWithoutTheScrub`.

Reads of a single record had the same mistake.
