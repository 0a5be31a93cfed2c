# A stale block was served as another message

- **Found by** an independent model that tested storage.
- **Symptom:** After a lost write to a recycled segment, a consumer received a rolled-back message instead of a committed one.
- **Cause:** Segments were reused with their content, and a record's checksum does not cover its position.
- **Fix:** A free segment becomes the spare file and is overwritten with zeros. A writer that overtakes this truncates the rest. Deleting and
  allocating instead was rejected: the file system may return the same device blocks, and a full disk would lose the space.
- **Test:** `SegmentFaultTest#recycledSegmentHasNoPreviousContent`. The first reproducer needs old records in a recycled segment, so it cannot run on the fixed code.
  `LostWriteTest#previousContentOfARecycledSegmentIsNeverServed` instead puts back whatever the block held just before its write. Without the erasure, it gets the old message.

Cost: up to twice the log's write volume; latency and throughput were not measured.

## Truncated entries

A lost write could also expose an entry that a new leader had truncated, or that recovery had dropped. Each write epoch now zeroes and syncs those before its first entry.
Their extent is unknown after a start, so the log writer reads each remaining segment until it finds 5 MiB of zeros, which no body can contain.

- **Test:** `TruncatedRecordTest`. Its truncation case was an expected failure before.
- **Cost:** The first write after a truncation waits for one more sync. After a start, it waits for about 15 MiB of reads. Neither was measured.

## Stale records that no erasure removes

- **Cases:** A disk that loses the zeros too. By reading, also device blocks under a new segment that was only allocated; and unsynced entries that a power loss
  kept beyond a gap of 5 MiB. Each also needs a write that is lost after `fdatasync`, and an old record of equal size at the same offset.
- **Wrong guess:** That closing them needs the position in each record's checksum, and so a new record format.
- **Fix:** From format version 4, [each reference stores its record's checksum](../record-references.md). Older references stay unverified until they expire.
- **Test:** `TruncatedRecordTest#lostErasureAndLostWriteDoNotExposeARecordOfATruncatedEntry`, which was an expected failure, `StaleRecordTest`, and the simulator's `LOST_WRITE`.
