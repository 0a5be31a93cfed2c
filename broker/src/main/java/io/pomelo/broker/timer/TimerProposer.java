package io.pomelo.broker.timer;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.storage.schedule.ScheduleStore;
import java.time.Duration;
import java.util.OptionalLong;

/** Decides, for one term of leadership, when to fire timers and to split coarse buckets. */
final class TimerProposer {
  private static final long FIRE_INTERVAL_MS = 5;

  /** An idle replica is polled this often. A longer pause does not make the next command larger. */
  private static final long MAX_CREDITED_MS = 10;

  // The firing rate rises linearly with the lateness of the first timer.
  private static final long MIN_TIMERS_PER_MS = 1000;
  private static final long MAX_TIMERS_PER_MS = 3000;
  private static final long MAX_RATE_LATENESS_MS = 3000;

  /** Pipelining keeps the rate independent of the commit latency, up to 40 ms. */
  private static final int MAX_UNAPPLIED_FIRE_COMMANDS = 8;

  private static final long SPLIT_LEAD_MS = Duration.ofMinutes(30).toMillis();
  private static final long URGENT_SPLIT_LEAD_MS = Duration.ofMinutes(2).toMillis();
  private static final long SPLIT_INTERVAL_MS = 10;

  private final BrokerContext context;
  private final ScheduleStore store;
  private long lastFireMs;
  private long lastSplitMs;
  private int unappliedFireCount;
  private boolean hasUnappliedSplit;

  TimerProposer(BrokerContext context, ScheduleStore store, long monotonicMs) {
    this.context = context;
    this.store = store;
    lastFireMs = monotonicMs - FIRE_INTERVAL_MS;
    lastSplitMs = monotonicMs - SPLIT_INTERVAL_MS;
  }

  void proposeDueCommands(long monotonicMs) {
    long majorityTimeMs = context.log().getMajorityWallTimeMs();
    if (majorityTimeMs != Long.MIN_VALUE) {
      proposeFire(monotonicMs, majorityTimeMs);
      proposeSplit(monotonicMs, majorityTimeMs);
    }
  }

  void onFireApplied() {
    unappliedFireCount--;
  }

  void onSplitApplied() {
    hasUnappliedSplit = false;
  }

  private void proposeFire(long monotonicMs, long majorityTimeMs) {
    long elapsedMs = monotonicMs - lastFireMs;
    if (elapsedMs < FIRE_INTERVAL_MS || unappliedFireCount == MAX_UNAPPLIED_FIRE_COMMANDS) {
      return;
    }
    OptionalLong earliestDueMs = store.findEarliestDueMs(majorityTimeMs);
    // Firing also deletes expired history, which must not keep its disk space until the next timer.
    if (earliestDueMs.isEmpty()
        && (unappliedFireCount > 0 || !store.hasExpiredHistory(majorityTimeMs))) {
      return;
    }
    long latenessMs =
        Math.min(majorityTimeMs - earliestDueMs.orElse(majorityTimeMs), MAX_RATE_LATENESS_MS);
    long timersPerMs =
        MIN_TIMERS_PER_MS
            + (MAX_TIMERS_PER_MS - MIN_TIMERS_PER_MS) * latenessMs / MAX_RATE_LATENESS_MS;
    int maxCount = (int) (timersPerMs * Math.min(elapsedMs, MAX_CREDITED_MS));
    context.proposer().proposeCommand(FireCommand.TYPE, new FireCommand(majorityTimeMs, maxCount));
    unappliedFireCount++;
    lastFireMs = monotonicMs;
  }

  private void proposeSplit(long monotonicMs, long majorityTimeMs) {
    long startMs = store.getFirstCoarseStartMs();
    if (hasUnappliedSplit || startMs - SPLIT_LEAD_MS > majorityTimeMs) {
      return;
    }
    boolean isUrgent = startMs - URGENT_SPLIT_LEAD_MS <= majorityTimeMs;
    if (isUrgent || monotonicMs - lastSplitMs >= SPLIT_INTERVAL_MS) {
      context.proposer().proposeCommand(SplitCommand.TYPE, new SplitCommand(startMs));
      hasUnappliedSplit = true;
      lastSplitMs = monotonicMs;
    }
  }
}
