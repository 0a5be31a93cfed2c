# The history of fired timers filled the disk

- **Found by:** A model that read the code, and reproduced in the Raft simulation with a budget of 8 MiB.
- **Symptom:** After many timers with a delay of 1 ms, all topics got `DISK_FULL`.
- **Cause:** The history is [divided among the topics](broker-cancelled-timers-fill-disk.md) by their pending sizes. If no measurement met a pending message, it counted toward no limit on timers.
- **Test:** `SendRefusalTest#firedTimersLeaveOtherTopicsWritable`.
- **Fix:** It then counts for every topic. The test was an expected failure before.
- **Second case:** An independent model that tested retention showed that this fix was incomplete. One pending timer in another topic gave that topic the whole history, so it was refused,
  and the firing topic filled the disk. Each replica now counts its recently fired timers by topic, and adds them to the weights. `SendRefusalTest#firedTimersCountForTheirOwnTopic` failed before.
- **Third case, caused by that fix:** The next model showed that 32 topics, each with a limit of its own, together filled the disk. The whole history now counts for every topic that fires
  at least half the average (`SendRefusalTest#firedTimersOfManyTopicsLeaveOtherTopicsWritable`, which failed before).
  That model's script then passed once, and failed once with a stall of 10 s at 2.6 million timers, below any limit on timers. Its probable cause is [expired index files](broker-retired-indexes-keep-disk-full.md).
- **Cost:** One hash map update for each fired timer. The counts are not stored, so after a restart the old history counts for the topics that have pending timers or fire next, until it expires.
