# The limit on pending timers took effect by chance

- **Found by:** `benchmarks/run timer-burst`, which stored either all 60 million timers, or 50 to 52 million.
- **Cause:** A timer of that case takes 222 bytes, so all take 62% of its 20 GiB, and a topic's limit was 53%, or 51 million. Beyond it, timers get `BACKLOG_QUOTA_EXCEEDED`, as a run at a twentieth of that budget confirmed.
  The size came only from a pass over all timers, which takes about 10 s and is followed by four times that. A run stored all timers only if no pass ended in time.
- **Fix:** The leader adds the timers that it has scheduled since the pass began, less the fired ones. That alone would refuse every run, so a topic may now take five sixths, not two thirds, of what the others leave of 80%: 67% alone.
  Since live segments are [no longer copied](../log-holes.md), timers need no room for that.
- **Cost:** Beside one topic at its limit, a second gets 11% for timers instead of 18%, and a stalled one 2% for its backlog instead of 11%. Cancelled timers count until the next pass.
  Scheduling a timer looks up its topic.
- **Before the first pass:** There was no limit until that pass, which starts at 40% of the capacity, had ended. On saturated cores, a preload of 4 million timers into 1 GiB was refused so late that other sends got `DISK_FULL`;
  a slow first pass is the inferred cause. The leader now counts the timers of its term until then, at most up to what it retains, against the limit of a lone topic. That count includes every cancelled timer, so it lowers no other limit,
  and can refuse timers wrongly only while the disk is two thirds full and no pass has ended. The pass's partial sum was no substitute: a stalled pass has none.
- **Tests:** `SendRefusalTest#timersAreRefusedAtTheirLimitWhileTheirMeasurementIsDelayed` and `#timersAreRefusedAtTheirLimitWhileTheirFirstMeasurementIsDelayed`, which filled the disk without the fixes.
