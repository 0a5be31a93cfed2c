package io.pomelo.connector.cluster;

import io.pomelo.protocol.Clock;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Estimates the median wall time of a broker group's nodes. Timers fire by that time, so a delay
 * that counted from one wrong clock would end early or late.
 */
final class MedianWallClock implements Clock {
  /**
   * The time stands still instead of stepping back by up to this much, so that equal delays keep
   * their order. Holding it after a larger correction would make timers late.
   */
  private static final long MAX_HOLD_MS = 2000;

  /** Two clocks diverge by at most 1 ms in this time, since NTP slews each by up to 500 ppm. */
  private static final long DRIFT_INTERVAL_MS = 1000;

  private static final long AGREEMENT_TOLERANCE_MS = 1000;

  /** The bounds of a peer's wall time minus the local monotonic time, as of {@code readAtMs}. */
  private record Offset(long minMs, long maxMs, long readAtMs) {
    /** Keeps the tighter bounds of {@code earlier}, unless the peer's clock has stepped. */
    Offset intersectWith(Offset earlier) {
      long driftMs = 1 + (readAtMs - earlier.readAtMs) / DRIFT_INTERVAL_MS;
      long lowerMs = Math.max(minMs, earlier.minMs - driftMs);
      long upperMs = Math.min(maxMs, earlier.maxMs + driftMs);
      return lowerMs <= upperMs ? new Offset(lowerMs, upperMs, readAtMs) : this;
    }
  }

  private final Clock clock;

  /** An unreachable peer keeps its last reading, which still outvotes one wrong clock. */
  private final Map<Integer, Offset> offsetsByNodeId = new HashMap<>();

  private long lastTimeMs = Long.MIN_VALUE;

  MedianWallClock(Clock clock) {
    this.clock = clock;
  }

  /** Records the answer to a query that was sent at the monotonic time {@code requestedAtMs}. */
  void recordReading(int nodeId, long wallTimeMs, long requestedAtMs) {
    long nowMs = clock.getMonotonicMs();
    // Both clocks are truncated to milliseconds.
    offsetsByNodeId.merge(
        nodeId,
        new Offset(wallTimeMs - nowMs - 1, wallTimeMs - requestedAtMs + 1, nowMs),
        (earlier, latest) -> latest.intersectWith(earlier));
  }

  void retainNodes(Collection<Integer> nodeIds) {
    offsetsByNodeId.keySet().retainAll(nodeIds);
  }

  long countReadings(Collection<Integer> nodeIds) {
    return nodeIds.stream().filter(offsetsByNodeId::containsKey).count();
  }

  /** Returns whether an even number of clocks is known, and the middle two disagree. */
  boolean isTied() {
    long[] timesMs = listSortedTimesMs();
    return timesMs[timesMs.length / 2] - timesMs[(timesMs.length - 1) / 2] > AGREEMENT_TOLERANCE_MS;
  }

  @Override
  public long getMonotonicNanos() {
    return clock.getMonotonicNanos();
  }

  /**
   * Returns the local time if a majority with it agrees, and otherwise the median. Of two clocks,
   * the later one counts.
   */
  @Override
  public long getWallTimeMs() {
    long timeMs = estimateMedianMs();
    if (timeMs > lastTimeMs || lastTimeMs - timeMs > MAX_HOLD_MS) {
      lastTimeMs = timeMs;
    }
    return lastTimeMs;
  }

  /** Returns the median, or the earlier of two clocks, so that nothing expires early. */
  long getEarliestTimeMs() {
    long[] timesMs = listSortedTimesMs();
    return timesMs[(timesMs.length - 1) / 2];
  }

  private long estimateMedianMs() {
    long localMs = clock.getWallTimeMs();
    long monotonicMs = clock.getMonotonicMs();
    int confirmationCount = 0;
    for (Offset offset : offsetsByNodeId.values()) {
      if (localMs >= monotonicMs + offset.minMs() && localMs <= monotonicMs + offset.maxMs()) {
        confirmationCount++;
      }
    }
    if (2 * confirmationCount >= offsetsByNodeId.size()) {
      return localMs;
    }
    long[] timesMs = listSortedTimesMs();
    return timesMs[timesMs.length / 2];
  }

  private long[] listSortedTimesMs() {
    long monotonicMs = clock.getMonotonicMs();
    return LongStream.concat(
            LongStream.of(clock.getWallTimeMs()),
            offsetsByNodeId.values().stream().mapToLong(offset -> monotonicMs + offset.maxMs()))
        .sorted()
        .toArray();
  }
}
