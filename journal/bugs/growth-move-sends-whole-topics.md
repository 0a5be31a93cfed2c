# A move sends its whole topics to every node

- **Found by:** A model that compared the tests of moves with those of seals. The limit on a delta had risen from 1,000 bytes to 192 KiB, and the one on the image was gone.
- **Symptom:** At 333 groups and 10 topics of 3,000 queues per group, the metadata delta of one move has 139,595 bytes, and the whole image 139,600.
  With seals they were below 1,000 bytes and 128 KiB. No result is wrong. The cost on a running cluster has not been measured.
- **Cause:** A changed topic is [sent whole](../shard-placement.md), because `LayoutChange` selects ranges by their opened version and so misses the kept half of a split.
- **Fix:** Open. A delta needs the ranges that a split or move has changed.
- **Tests:** `ReassignmentTest#deltaOfOneMoveIsBelow1000BytesAt333Groups` and `#imageIsBelow128KiBAt333Groups` are expected to fail.
