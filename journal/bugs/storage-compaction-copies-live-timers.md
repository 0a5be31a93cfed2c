# Compaction copies a log of live timers too slowly

- **Found by:** `benchmarks/run order-backlog`, which is the order pipeline beside 44 million pending timers.
- **Symptom:** Sends stalled from 140 s on, and 1.3 million failed. In `timer-burst`, 0.8 million timed out with `DISK_FULL`'s message at 84% of the budget.
- **Cause:** The oldest 11 to 14 GB of the log are all live, and compaction had to copy them before it freed anything behind them. Sends were paced to that copy.
- **Fix:** From format version 5, such segments [stay in place](../log-holes.md). [Starting earlier and counting once](../compaction.md#a-prefix-of-live-timers) had not been enough.
- **Remains:** A group below version 5, or on a file system without hard links, still copies.
- **Test:** `LinkedSegmentTest` bounds the copied bytes, and `LinkScenarioTest` requires the links. Only the benchmarks show the failed sends.
