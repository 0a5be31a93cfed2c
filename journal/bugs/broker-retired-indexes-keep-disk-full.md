# Expired index files kept the disk full

- **Found by:** A developer, who reran the script of [another bug](broker-fired-timers-fill-disk.md) and saw one stall.
- **Symptom:** All sends got `DISK_FULL` at 213 of 236 MiB, although the messages had expired. On three nodes, fill the disk with messages of one byte, with a few messages of
  another topic between them, and lower the first topic's retention to 1 s. Sends had not resumed after 50 s.
- **Cause:** An expired index file is deleted two checkpoints later. Until then it counts as used, but not as retained, so it starts neither expiry nor compaction.
  The other topic's messages kept the log from being released, and refused sends add no log. Nothing then caused a checkpoint.
- **Fix:** From 87% of its capacity, a replica checkpoints while retired index and schedule files of more than 1% of the capacity await checkpoints (`DiskUsage.needsCheckpoint`).
- **Test:** `ExpiredIndexSpaceTest`, which failed before. In one run of the case above with the fix, the first send succeeded. No tester has seen the fix.
- **Also checked:** Retired compacted files already request their checkpoints. Schedule files did so only from the size of a full file, so the fix counts them too.
- **Not shown:** That the first stall had this cause. Its logs fit, but three more runs of that script without the fix did not stall.
- **Cost:** Two more checkpoints for each such expiry, only above 87%.
