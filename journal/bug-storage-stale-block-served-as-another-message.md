# A stale block was served as another message

- **Found by** an independent model that tested storage.
- **Symptom:** After a lost write to a recycled segment, a consumer received a rolled-back message instead of a committed one.
- **Cause:** Segments were reused with their content, and a record's checksum does not cover its position.
- **Fix:** A free segment becomes the spare file and is overwritten with zeros. A writer that overtakes this truncates the rest. Deleting and
  allocating instead was rejected: the file system may return the same device blocks, and a full disk would lose the space.
- **Test:** `SegmentFaultTest#recycledSegmentHasNoPreviousContent`.

Cost: up to twice the log's write volume; latency and throughput were not measured. Open, by reading: a lost write can still expose an entry that a
new leader has truncated, or device blocks under a new segment that was only allocated. Closing those needs the position in each record's checksum.
