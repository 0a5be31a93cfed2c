package io.pomelo.bench.report;

import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Samples that await their histograms. Appending one word touches one cache line, where a histogram
 * for each thread, metric and second would take megabytes. Not thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals never leave the process.
final class SampleBuffer {
  private static final CountMetric[] COUNT_METRICS = CountMetric.values();
  private static final LatencyMetric[] LATENCY_METRICS = LatencyMetric.values();

  // An entry is: i26 second index | u6 metric code | u32 value. Count metrics have the lowest
  // codes.
  private static final int VALUE_BITS = 32;
  private static final int CODE_BITS = 6;
  private static final long MAX_VALUE = (1L << VALUE_BITS) - 1;

  private long[] entries = new long[64];
  private int size;

  /** For each count metric, the index of an entry that the next count may be added to. */
  private final int[] countIndexes = new int[COUNT_METRICS.length];

  /** Adds a latency; one above 71 minutes is clamped. */
  void addLatency(int secondIndex, LatencyMetric metric, long nanos) {
    appendEntry(
        encodeHeader(secondIndex, COUNT_METRICS.length + metric.ordinal())
            | Math.clamp(nanos / 1_000, 0, MAX_VALUE));
  }

  void addCount(int secondIndex, CountMetric metric, long count) {
    long header = encodeHeader(secondIndex, metric.ordinal());
    int index = countIndexes[metric.ordinal()];
    if (index < size
        && (entries[index] & ~MAX_VALUE) == header
        && (entries[index] & MAX_VALUE) + count <= MAX_VALUE) {
      entries[index] += count;
      return;
    }
    for (long remaining = count; remaining > 0; remaining -= MAX_VALUE) {
      countIndexes[metric.ordinal()] = size;
      appendEntry(header | Math.min(remaining, MAX_VALUE));
    }
  }

  /** Adds each sample to the target of its second, and empties the buffer. */
  void drainSamples(IntFunction<Samples> targetBySecond) {
    for (int index = 0; index < size; index++) {
      long entry = entries[index];
      Samples target = targetBySecond.apply((int) (entry >> (CODE_BITS + VALUE_BITS)));
      int code = (int) (entry >> VALUE_BITS) & ((1 << CODE_BITS) - 1);
      if (code < COUNT_METRICS.length) {
        target.addCount(COUNT_METRICS[code], entry & MAX_VALUE);
      } else {
        target.addLatency(LATENCY_METRICS[code - COUNT_METRICS.length], entry & MAX_VALUE);
      }
    }
    size = 0;
  }

  private void appendEntry(long entry) {
    if (size == entries.length) {
      entries = Arrays.copyOf(entries, 2 * size);
    }
    entries[size++] = entry;
  }

  private static long encodeHeader(int secondIndex, int code) {
    return (((long) secondIndex << CODE_BITS) | code) << VALUE_BITS;
  }
}
