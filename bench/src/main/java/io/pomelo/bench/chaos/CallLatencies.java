package io.pomelo.bench.chaos;

import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * The longest latency of the client calls that started in each short interval. Start times are
 * {@link System#nanoTime}. Thread-safe.
 */
final class CallLatencies {
  private static final long BUCKET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final ConcurrentNavigableMap<Long, LongAccumulator> buckets =
      new ConcurrentSkipListMap<>();

  void recordCall(long startNanos, long endNanos) {
    buckets
        .computeIfAbsent(roundDown(startNanos), _ -> new LongAccumulator(Math::max, 0))
        .accumulate(endNanos - startNanos);
  }

  /** Returns the longest latency of a call that started in the interval, or 0 without one. */
  long findMaxLatencyNanos(long fromNanos, long toNanos) {
    return buckets.subMap(roundDown(fromNanos), true, toNanos, true).values().stream()
        .mapToLong(LongAccumulator::get)
        .max()
        .orElse(0);
  }

  /**
   * Returns the start of the last bucket up to {@code toNanos}, unless that is before {@code
   * fromNanos}.
   */
  OptionalLong findLastStart(long fromNanos, long toNanos) {
    Long startNanos = buckets.floorKey(toNanos);
    return startNanos == null || startNanos < roundDown(fromNanos)
        ? OptionalLong.empty()
        : OptionalLong.of(startNanos);
  }

  /** Returns when the first calls that started after {@code timeNanos} had completed. */
  OptionalLong findCompletionAfter(long timeNanos) {
    Map.Entry<Long, LongAccumulator> bucket = buckets.higherEntry(timeNanos);
    return bucket == null
        ? OptionalLong.empty()
        : OptionalLong.of(bucket.getKey() + bucket.getValue().get());
  }

  private static long roundDown(long timeNanos) {
    return timeNanos - Math.floorMod(timeNanos, BUCKET_NANOS);
  }
}
