# One skewed clock reordered a key's messages with equal delays

- **Found by:** an independent model that tested disk and clock faults. The receiving node's clock was 1 s ahead, and a follower had pauses of 100 ms.
- **Reported as:** `disk-skewed-clock-reorders-remoting-delays`.
- **Cause:** the median was a peer's upper bound, which includes the latency of the latest probe. After a faster probe, the time stepped back.
- **Fix:** `MedianWallClock` intersects a peer's successive readings, and holds its value instead of stepping back by up to 2 s.
  It follows a larger step, since a clock that was years ahead would otherwise delay timers for years.
- **Test:** `WrongClockScenarioTest.slowProbesDoNotReorderEqualDelays` and `MedianWallClockTest`.
- **Cost:** after a correction, timers can be up to 2 s later for 2 s.
