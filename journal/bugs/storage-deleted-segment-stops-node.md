# A deleted segment stopped the node

- **Found by** an independent model that tested storage.
- **Symptom:** The node exited when it recycled a segment whose file was missing.
- **Cause:** `SegmentPool` did not handle `NoSuchFileException`.
- **Fix:** It drops a missing free segment, replaces a missing spare file, and extends a truncated one.
- **Test:** `SegmentFaultTest#damagedFreeSegmentIsReplaced`.

A deleted prepared segment was created again without a directory sync, so a power loss removed acknowledged entries from that node. That is fixed and
tested too.
