package io.pomelo.broker.admission;

import java.util.Arrays;

/** The values that a non-decreasing counter has had in the last ten seconds. */
final class CounterHistory {
  private static final int TICK_MS = 5;
  private static final int TICK_COUNT = 2048;

  /** The highest age that the history can report. */
  static final long SPAN_MS = (long) TICK_MS * (TICK_COUNT - 1);

  /** A ring with the counter's value at the end of each tick. */
  private final long[] values = new long[TICK_COUNT];

  private long currentTick;

  /** Makes {@code value} the counter's value at all times up to {@code nowMs}. */
  void reset(long nowMs, long value) {
    currentTick = Math.floorDiv(nowMs, TICK_MS);
    Arrays.fill(values, value);
  }

  /** Advances the history to {@code nowMs}. A value below the previous one is ignored. */
  void recordValue(long nowMs, long value) {
    long previousValue = getValue(0);
    long tick = Math.floorDiv(nowMs, TICK_MS);
    for (long skipped = Math.max(currentTick, tick - TICK_COUNT) + 1; skipped < tick; skipped++) {
      values[Math.floorMod(skipped, TICK_COUNT)] = previousValue;
    }
    currentTick = tick;
    values[Math.floorMod(tick, TICK_COUNT)] = Math.max(previousValue, value);
  }

  /** Returns the value {@code ageMs} before the latest record. */
  long getValue(long ageMs) {
    return values[Math.floorMod(currentTick - Math.min(ageMs, SPAN_MS) / TICK_MS, TICK_COUNT)];
  }

  /** Returns the counter's mean increase in {@code durationMs}, over the last {@code periodMs}. */
  long computeMeanIncrease(long durationMs, long periodMs) {
    return (getValue(0) - getValue(periodMs)) * durationMs / periodMs;
  }

  /** Returns for how long the counter has been above {@code value}; 0 if it is not. */
  long computeAgeMs(long value) {
    int low = 0;
    int high = TICK_COUNT - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (getValue((long) middle * TICK_MS) > value) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return (long) low * TICK_MS;
  }
}
