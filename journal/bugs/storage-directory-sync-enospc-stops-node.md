# ENOSPC from a directory's sync stopped the node

- **Found by** an independent model that tested storage.
- **Symptom:** The node exited after one injected error.
- **Cause:** `LocalFileSystem.syncDirectory` did not classify its failure.
- **Fix:** It does, and so does `delete`. Segment installation, checkpoint publication, log repair, mirrored files and directory creation can now be
  repeated after their sync has failed.
- **Test:** `SegmentFaultTest#segmentInstallationIsRepeatedIfItsDirectorySyncLacksSpace`.

Only the reproducer covers the classification of the real error.
