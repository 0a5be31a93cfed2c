package io.pomelo.bench.checker;

import java.time.Instant;
import java.util.Locale;

/**
 * Timers with adjacent due times that one consumer group received more than 5 s late. Times are
 * Unix milliseconds. A timer that was stored or committed after its due time counts as due at that
 * later time.
 *
 * @param excused whether declared outages account for the lateness; if not, each is a violation
 */
public record LateTimers(
    String consumerGroup,
    boolean excused,
    long count,
    long firstDueAtMs,
    long lastDueAtMs,
    long firstReceivedAtMs,
    long lastReceivedAtMs,
    long maxLatenessMs) {
  LateTimers mergeWith(LateTimers other) {
    return new LateTimers(
        consumerGroup,
        excused,
        count + other.count,
        Math.min(firstDueAtMs, other.firstDueAtMs),
        Math.max(lastDueAtMs, other.lastDueAtMs),
        Math.min(firstReceivedAtMs, other.firstReceivedAtMs),
        Math.max(lastReceivedAtMs, other.lastReceivedAtMs),
        Math.max(maxLatenessMs, other.maxLatenessMs));
  }

  LateTimers toExcused() {
    return new LateTimers(
        consumerGroup,
        true,
        count,
        firstDueAtMs,
        lastDueAtMs,
        firstReceivedAtMs,
        lastReceivedAtMs,
        maxLatenessMs);
  }

  /** Returns the count and the times as a sentence without a final period. */
  public String formatDescription() {
    return String.format(
        Locale.ROOT,
        "group %s received %,d timers up to %,d ms late: due from %s to %s, received from %s to %s",
        consumerGroup,
        count,
        maxLatenessMs,
        Instant.ofEpochMilli(firstDueAtMs),
        Instant.ofEpochMilli(lastDueAtMs),
        Instant.ofEpochMilli(firstReceivedAtMs),
        Instant.ofEpochMilli(lastReceivedAtMs));
  }
}
