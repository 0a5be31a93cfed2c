# A stale block was served as another message

- **Found by** an independent model that tested storage.
- **Symptom:** After a lost write to a recycled segment, a consumer received a rolled-back message instead of a committed one.
- **Cause:** Segments were reused with their content, and a record's checksum does not cover its position.
- **Fix:** A free segment becomes the spare file and is overwritten with zeros. A writer that overtakes this truncates the rest. Deleting and
  allocating instead was rejected: the file system may return the same device blocks, and a full disk would lose the space.
- **Test:** `SegmentFaultTest#recycledSegmentHasNoPreviousContent`. The first reproducer needs old records in a recycled segment, so it cannot run on the fixed code.
  `LostWriteTest#previousContentOfARecycledSegmentIsNeverServed` instead puts back whatever the block held just before its write. Without the erasure, it gets the old message.

Cost: up to twice the log's write volume; latency and throughput were not measured.

**Open:** A lost write can still expose an entry that a new leader has truncated. `TruncatedRecordTest` shows that, and is expected to fail. By reading, so can device blocks
under a new segment that was only allocated. Both need a disk that loses a write after `fdatasync`, which the guarantees exclude. No fix was tried: it needs the position and the term
in each record's checksum, which producers compute and released logs lack.
