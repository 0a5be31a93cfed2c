package io.pomelo.connector.producer;

import io.pomelo.protocol.Clock;

/**
 * Estimates how long the sends of one connection have been in transit. A client that has given up
 * on a send repeats it through another node and continues, so storing it late would reorder its
 * key.
 *
 * <p>A send carries the client's time. The lowest difference to the node's monotonic clock stands
 * for an age of 0, so the two clocks need not agree.
 */
public final class SendAge {
  /** Half of the clients' default timeout. An older send is refused. */
  public static final long MAX_AGE_MS = 1500;

  /**
   * The three attempts of a Remoting call share its timeout, by default 3 s, but each has its own
   * born time. This much is left to the last one, since no keyed send is told to retry later.
   */
  public static final int ATTEMPT_TIMEOUT_MS = 2500;

  /** The born time of a request that has none. */
  public static final long NO_BORN_TIME = 0;

  /** Refusals empty a backlog sooner. If sends stay old, the client's clock was set back. */
  private static final long CLOCK_STEP_CONFIRMATION_MS = 500;

  // A backlog ends or causes refusals. If this many sends stay old for this long without either,
  // the client's clock has drifted or was set back by less than MAX_AGE_MS.
  private static final long PERIOD_DURATION_MS = 30_000;
  private static final int PERIOD_SEND_COUNT = 8;

  private static final long UNKNOWN = Long.MAX_VALUE;

  private final Clock clock;
  private final PauseDetector pauses;
  private long minDifferenceMs = UNKNOWN;

  /** The arrival of the first of the consecutive sends that were too old. */
  private long firstRefusalMs = UNKNOWN;

  private long periodStartMs;
  private long periodSendCount;
  private long periodMinDifferenceMs;

  public SendAge(Clock clock, PauseDetector pauses) {
    this.clock = clock;
    this.pauses = pauses;
  }

  /** Returns the age of a send that arrives now, and left its client at {@code bornAtMs}. */
  public long measureAgeMs(long bornAtMs) {
    if (bornAtMs <= NO_BORN_TIME) {
      return 0;
    }
    long nowMs = clock.getMonotonicMs();
    long differenceMs = nowMs - bornAtMs;
    if (minDifferenceMs == UNKNOWN && pauses.isRecovering()) {
      // A connection that was opened during the pause has no earlier send to compare with.
      return Math.abs(clock.getWallTimeMs() - bornAtMs);
    }
    minDifferenceMs = Math.min(minDifferenceMs, differenceMs);
    if (differenceMs - minDifferenceMs > MAX_AGE_MS) {
      periodSendCount = 0;
      firstRefusalMs = Math.min(firstRefusalMs, nowMs);
      if (nowMs - firstRefusalMs < CLOCK_STEP_CONFIRMATION_MS || pauses.isRecovering()) {
        return differenceMs - minDifferenceMs;
      }
      minDifferenceMs = differenceMs;
    }
    firstRefusalMs = UNKNOWN;
    addToPeriod(nowMs, differenceMs);
    return differenceMs - minDifferenceMs;
  }

  private void addToPeriod(long nowMs, long differenceMs) {
    if (periodSendCount++ == 0) {
      periodStartMs = nowMs;
      periodMinDifferenceMs = differenceMs;
    }
    periodMinDifferenceMs = Math.min(periodMinDifferenceMs, differenceMs);
    if (periodSendCount >= PERIOD_SEND_COUNT && nowMs - periodStartMs >= PERIOD_DURATION_MS) {
      minDifferenceMs = periodMinDifferenceMs;
      periodSendCount = 0;
    }
  }
}
