# `storage verify` ran out of heap after a kill during a segment split

- **Found by** an independent model that tested [the segment split](storage-lowered-disk-budget-refuses-sends.md).
- **Symptom:** `storage verify` exited with an `OutOfMemoryError` while `splitting` existed.
- **Cause:** Recovery continued the split on the read-only file system, which keeps writes on the heap and ignores truncation. It copied the same segment endlessly.
- **Fix:** On that file system, each missing segment is a view of the old file that still holds it. Nothing is copied.
- **Test:** `SegmentSplitTest#readOnlyRecoveryReadsAnInterruptedSplit`, which did not terminate before.
- **Remaining:** A finding in such a segment names the file that the split will create.
