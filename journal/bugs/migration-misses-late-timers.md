# A migration missed timers that the source fired very late

- **Found by:** a model that read the migration's documented limits.
- **Symptom:** The migration reported success without the overdue timers of a broker whose wheel had stopped enqueuing.
- **Cause:** A timer counted as fired 10 minutes after its due time, by the command's clock, plus `timerReadBehind`. That figure ignores timers that the wheel has not
  enqueued, the delay levels, and the broker's clock.
- **Fix:** The horizon precedes the oldest timer that a broker has not fired, according to its timer checkpoint and its offset in each delay level.
- **Test:** `PendingTimersTest`: `movesAnOverdueTimerThatTheWheelHasNotEnqueued`, `movesAPendingTimerOfABrokerWithASlowClock` and `movesAnOverdueDelayLevel`.
- **Elsewhere:** The RocksDB store of timers reports no progress, so all its retained records are read; that was not run. A timer that is due while the applications are
  stopped is late by the rest of that stop and their start. No broker can deliver it sooner, because no consumer runs.
- **Attempts and cost:** Taking the horizon from the wheel's last record needs no checkpoint, but reads days of every queue if timers are rare.
- **Runs:** From a broker with `timerStopEnqueue=true`, 11 minutes after their due time, the target delivered 0 of 20 timers before the fix, and 20 with it.
  With all its servers on four busy cores, `MigrationTest` fails before and after the fix, on timers that arrive more than 5 s after the applications' start. It was not run on more cores.
