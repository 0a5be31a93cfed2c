# A rebuild on a nearly full disk discarded the last readable copy

- **Found by** an independent model that read the fix of [a snapshot that filled the disk](storage-snapshot-fills-disk-and-never-ends.md), which caused it.
- **Symptom:** A compacted file was unreadable on two replicas. The third, which needed a snapshot, deleted its own copy and never caught up. With a larger disk, it repaired them.
- **Cause:** `SnapshotReceiver` discarded the old state without evidence that the sender could replace it.
- **Fix:** It first fetches the rest of the snapshot without storing it. The old state serves repairs until the sender has read every byte.
- **Test:** `BlockedRebuildTest#oldStateOnANearlyFullDiskRepairsTheSnapshotThatReplacesIt`. Without the fix: "not true within 60000 ms: node 0 has caught up".
- **Cost:** A snapshot that does not fit beside the old state is transferred up to twice.
- **Unconfirmed:** The test injects read errors. Damage that only a checksum shows was not tried, with or without a full disk.
