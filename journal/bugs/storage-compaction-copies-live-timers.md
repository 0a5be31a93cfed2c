# Compaction copies a log of live timers too slowly (partly fixed)

- **Found by:** `benchmarks/run order-backlog`, which is the order pipeline beside 44 million pending timers.
- **Symptom:** Sends stalled from 140 s on, and 1.3 million failed.
- **Cause:** The oldest 14 GB of the log are all live, and compaction must copy them before it frees anything behind them. It started too late, and counted all references in each pass.
- **Fix:** It [starts earlier and counts once](../compaction.md#a-prefix-of-live-timers). That run now has no failed send.
- **Open:** Sends still wait, and can time out, if the budget cannot hold the traffic during the copy, as in `DISK_BUDGET=20GiB benchmarks/run timer-burst`. Only keeping live segments in place would avoid that.
- **Test:** `CompactedStoreTest#largePrefixIsCountedOnceAndKeepsTheMemoryLimit` and `DiskPolicyTest`. Only the benchmarks show the earlier start and the open case.
