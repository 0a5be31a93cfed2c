package io.pomelo.raft.state;

import io.pomelo.protocol.Clock;

/**
 * Chooses the timestamps of new entries. Ages start at a timestamp, and apply uses it as the
 * current time, so one wrong wall clock must make it neither early nor late. Where the voters'
 * clocks cannot outvote a wrong one, the previous timestamp and the monotonic time since then
 * decide.
 */
public final class LogClock {
  public static final long UNKNOWN_TIME = Long.MIN_VALUE;

  /** Readings this close differ by their age, or by an error that is not reported as skew. */
  private static final long TOLERANCE_MS = 1000;

  private final Clock clock;
  private long lastTimestampMs = UNKNOWN_TIME;
  private long lastMonotonicMs;

  LogClock(Clock clock) {
    this.clock = clock;
  }

  /** Records the timestamp of the log's last entry, or a later one. */
  public void recordTimestamp(long timestampMs) {
    lastTimestampMs = timestampMs;
    lastMonotonicMs = clock.getMonotonicMs();
  }

  /**
   * Returns the timestamp for an entry that is sealed now.
   *
   * @param lowerBoundMs the latest time that a majority of the clocks have passed, or {@link
   *     #UNKNOWN_TIME}
   * @param upperBoundMs the earliest time that a majority of the clocks have not passed
   */
  public long chooseTimestampMs(long lowerBoundMs, long upperBoundMs) {
    if (lastTimestampMs == UNKNOWN_TIME) {
      return lowerBoundMs == UNKNOWN_TIME ? clock.getWallTimeMs() : lowerBoundMs;
    }
    long estimateMs = lastTimestampMs + clock.getMonotonicMs() - lastMonotonicMs;
    if (lowerBoundMs == UNKNOWN_TIME) {
      return estimateMs;
    }
    boolean isUpperBoundNearer = upperBoundMs - estimateMs < estimateMs - lowerBoundMs;
    return isUpperBoundNearer && upperBoundMs - lowerBoundMs > TOLERANCE_MS
        ? upperBoundMs
        : lowerBoundMs;
  }
}
