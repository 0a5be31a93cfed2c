package io.pomelo.broker.timer;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.TokenBucket;
import io.pomelo.storage.schedule.ScheduleStore;
import java.time.Duration;
import java.util.OptionalLong;

/** Decides, for one term of leadership, when to fire timers and to split coarse buckets. */
final class TimerProposer {
  /**
   * Does not apply to a burst, whose commands are frequent so that each occupies apply only
   * briefly.
   */
  private static final long FIRE_INTERVAL_MS = 5;

  /** An idle replica is polled this often. A longer pause does not make the next command larger. */
  private static final long MAX_CREDITED_MS = 10;

  // Within these bounds, the rate is the lowest that fires all due timers before the first one is
  // TARGET_LATENESS_MS late. A higher one would only take the replica threads from live traffic.
  private static final long MIN_TIMERS_PER_MS = 1000;
  private static final long MAX_TIMERS_PER_MS = 3000;
  private static final long TARGET_LATENESS_MS = 3000;

  // The window below sees only the leader's apply, but followers also deliver the timers. While
  // they are this far behind, the rate has a lower minimum, or admission would delay sends.
  private static final long MAX_FOLLOWER_DELAY_MS = 20;
  private static final long LAGGING_MIN_TIMERS_PER_MS = 250;

  // The window of proposed, unapplied timers rises with the eighth power of the first timer's
  // lateness. At its minimum, firing slows down once commits take 12 ms; at its maximum, once they
  // take 80 ms.
  private static final long MIN_WINDOW_TIMERS = 12_000;
  private static final long MAX_WINDOW_TIMERS = 240_000;
  private static final int MIN_COMMANDS_PER_WINDOW = 8;

  /**
   * The window always allows the required rate if commits take this long. A burst that starts too
   * slowly would end at a rate that followers cannot deliver.
   */
  private static final long TOLERATED_COMMIT_MS = 32;

  private static final long MAX_FIRE_TIME_AGE_MS = 30_000;

  private static final long SPLIT_LEAD_MS = Duration.ofMinutes(30).toMillis();
  private static final long URGENT_SPLIT_LEAD_MS = Duration.ofMinutes(2).toMillis();
  private static final long SPLIT_INTERVAL_MS = 10;

  private final BrokerContext context;
  private final ScheduleStore store;
  private final HeldTimers heldTimers;
  private final TimerMoves moves;
  private long lastFireMs;
  private long lastSplitMs;
  private long unappliedTimerCount;

  private final TokenBucket firingRate;

  /** Whether the latest applied command has left due timers behind. */
  private boolean isBurst;

  private boolean hasUnappliedSplit;

  /**
   * The latest time at which no timer that is still unfired was due, as far as the leader knows.
   */
  private long caughtUpMs;

  TimerProposer(
      BrokerContext context,
      ScheduleStore store,
      HeldTimers heldTimers,
      TimerMoves moves,
      long monotonicMs) {
    this.moves = moves;
    this.heldTimers = heldTimers;
    this.context = context;
    this.store = store;
    lastFireMs = monotonicMs - FIRE_INTERVAL_MS;
    firingRate = new TokenBucket(1000 * MIN_TIMERS_PER_MS, MAX_CREDITED_MS, monotonicMs);
    caughtUpMs = monotonicMs;
    lastSplitMs = monotonicMs - SPLIT_INTERVAL_MS;
  }

  void proposeDueCommands(long monotonicMs) {
    long majorityTimeMs = context.log().getMajorityWallTimeMs();
    if (majorityTimeMs != Long.MIN_VALUE) {
      if (!moves.isFiringPaused(monotonicMs)) {
        proposeFire(monotonicMs, moves.limitFiringTime(majorityTimeMs));
      }
      proposeSplit(monotonicMs, majorityTimeMs);
    }
    if (!isBurst) {
      caughtUpMs = monotonicMs;
    }
  }

  /**
   * Returns for how long every applied fire command has left due timers behind, or the lateness of
   * the first timer if that is less.
   */
  long getFiringLagMs(long monotonicMs) {
    return isBurst ? monotonicMs - caughtUpMs : 0;
  }

  void onFireApplied(FireCommand command) {
    unappliedTimerCount -= command.maxCount();
    isBurst = store.findEarliestDueMs(command.throughMs()).isPresent();
  }

  void onSplitApplied() {
    hasUnappliedSplit = false;
  }

  private void proposeFire(long monotonicMs, long majorityTimeMs) {
    if (!isBurst && monotonicMs - lastFireMs < FIRE_INTERVAL_MS) {
      return;
    }
    OptionalLong earliestDueMs = store.findEarliestDueMs(majorityTimeMs);
    isBurst &= earliestDueMs.isPresent();
    if (earliestDueMs.isEmpty() && (unappliedTimerCount > 0 || !needsEmptyFire(majorityTimeMs))) {
      return;
    }
    long latenessMs = majorityTimeMs - earliestDueMs.orElse(majorityTimeMs);
    caughtUpMs = Math.max(caughtUpMs, monotonicMs - latenessMs);
    long requiredTimersPerMs = computeRequiredTimersPerMs(majorityTimeMs, latenessMs);
    long windowTimers = computeWindowTimers(requiredTimersPerMs, latenessMs);
    long minTimersPerMs =
        context.log().getFollowerBacklogDelayMs() > MAX_FOLLOWER_DELAY_MS
            ? LAGGING_MIN_TIMERS_PER_MS
            : MIN_TIMERS_PER_MS;
    firingRate.setRate(1000 * Math.max(minTimersPerMs, requiredTimersPerMs));
    int maxCount =
        (int)
            Math.min(firingRate.refillTokens(monotonicMs), windowTimers / MIN_COMMANDS_PER_WINDOW);
    if (maxCount > 0 && unappliedTimerCount + maxCount <= windowTimers) {
      context
          .proposer()
          .proposeCommand(CommandType.FIRE_TIMERS, new FireCommand(majorityTimeMs, maxCount));
      unappliedTimerCount += maxCount;
      firingRate.removeTokens(maxCount);
      lastFireMs = monotonicMs;
    }
  }

  /**
   * A fire command also deletes expired history, and replicates the majority's time. Open
   * transactions need that time, or their commit could create a bucket for each overdue second. So
   * could the split of a past bucket.
   */
  private boolean needsEmptyFire(long majorityTimeMs) {
    int formatVersion = context.log().getFormatVersion();
    boolean needsTime =
        (!heldTimers.isEmpty() && formatVersion >= FormatVersion.V2)
            || (formatVersion >= FormatVersion.V3
                && store.getFirstCoarseStartMs() <= majorityTimeMs - ScheduleStore.COARSE_WIDTH_MS);
    return store.hasExpiredHistory(majorityTimeMs)
        || (needsTime && majorityTimeMs - store.getLatestFireMs() > MAX_FIRE_TIME_AGE_MS);
  }

  private long computeRequiredTimersPerMs(long majorityTimeMs, long latenessMs) {
    if (latenessMs >= TARGET_LATENESS_MS) {
      return MAX_TIMERS_PER_MS;
    }
    long dueCount = 0;
    for (long second = (majorityTimeMs - latenessMs) / 1000;
        second <= majorityTimeMs / 1000;
        second++) {
      dueCount += store.countTimersInSecond(1000 * second);
    }
    return Math.min(dueCount / (TARGET_LATENESS_MS - latenessMs), MAX_TIMERS_PER_MS);
  }

  private static long computeWindowTimers(long requiredTimersPerMs, long latenessMs) {
    double urgency = StrictMath.pow(Math.min((double) latenessMs / TARGET_LATENESS_MS, 1), 8);
    return Math.max(
        requiredTimersPerMs * TOLERATED_COMMIT_MS,
        MIN_WINDOW_TIMERS + (long) ((double) (MAX_WINDOW_TIMERS - MIN_WINDOW_TIMERS) * urgency));
  }

  private void proposeSplit(long monotonicMs, long majorityTimeMs) {
    long startMs = store.getFirstCoarseStartMs();
    boolean isUrgent = startMs - URGENT_SPLIT_LEAD_MS <= majorityTimeMs;
    if (startMs - SPLIT_LEAD_MS > majorityTimeMs) {
      // Until that split is complete, the limit of timers per second is not enforced.
      startMs = store.getFirstDenseStartMs();
      isUrgent = true;
    }
    if (hasUnappliedSplit || startMs == Long.MAX_VALUE) {
      return;
    }
    boolean isPostponed = moves.isRewritingPaused(monotonicMs) && !store.isSplitting(startMs);
    if (isUrgent || (!isPostponed && monotonicMs - lastSplitMs >= SPLIT_INTERVAL_MS)) {
      context.proposer().proposeCommand(CommandType.SPLIT_BUCKET, new SplitCommand(startMs));
      hasUnappliedSplit = true;
      lastSplitMs = monotonicMs;
    }
  }
}
