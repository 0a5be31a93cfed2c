package io.pomelo.bench.checker;

import java.util.SplittableRandom;

/**
 * The key and the due time of each preloaded timer as functions of its id, which is its position in
 * the send order. The burst's timers are evenly spaced among the ids, and so among the log's
 * records. Times are Unix milliseconds.
 */
public record PreloadPlan(long count, int burstCount, DueRange farRange, DueRange burstRange) {
  static final int NOT_IN_BURST = -1;

  /** The due times from {@code startMs}, over {@code spreadMs}. */
  public record DueRange(long startMs, long spreadMs) {
    long getDueAtMs(double fraction) {
      return startMs + (long) (fraction * spreadMs);
    }
  }

  public String getKey(long id) {
    return "timer-" + id;
  }

  /**
   * Far timers fall due in send order, as those with one fixed delay do. The burst's order is
   * unrelated to the send order, so that firing reads the log at random positions.
   */
  public long getDueAtMs(long id) {
    return isInBurst(id)
        ? burstRange.getDueAtMs(new SplittableRandom(id).nextDouble())
        : farRange.getDueAtMs((double) id / count);
  }

  public boolean isInBurst(long id) {
    return getBurstIndex(id) != NOT_IN_BURST;
  }

  /** Returns the timer's index among the burst's timers, or {@link #NOT_IN_BURST}. */
  int getBurstIndex(long id) {
    long product = id * burstCount;
    return product % count < burstCount ? (int) (product / count) : NOT_IN_BURST;
  }

  long getId(int burstIndex) {
    return Math.ceilDiv(burstIndex * count, burstCount);
  }
}
