package io.pomelo.bench.report;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Counts and latency histograms of one period. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // A map of counts would box a value for each message.
public final class Samples {
  private static final int SIGNIFICANT_DIGITS = 3;

  private final long[] counts = new long[CountMetric.values().length];

  /** Values are in microseconds. */
  private final Map<LatencyMetric, Histogram> histograms = new EnumMap<>(LatencyMetric.class);

  Samples() {}

  void addCount(CountMetric metric, long count) {
    counts[metric.ordinal()] += count;
  }

  void addLatency(LatencyMetric metric, long nanos) {
    getHistogram(metric).recordValue(Math.max(0, nanos) / 1_000);
  }

  void addSamples(Samples other) {
    Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
    other.histograms.forEach((metric, histogram) -> getHistogram(metric).add(histogram));
  }

  public long getCount(CountMetric metric) {
    return counts[metric.ordinal()];
  }

  public long getFailedSendCount() {
    return CountMetric.FAILED_SENDS.stream().mapToLong(this::getCount).sum();
  }

  public Percentiles getPercentiles(LatencyMetric metric) {
    Histogram histogram = getHistogram(metric);
    return new Percentiles(
        histogram.getTotalCount(),
        histogram.getValueAtPercentile(50) / 1e3,
        histogram.getValueAtPercentile(99) / 1e3,
        histogram.getValueAtPercentile(99.9) / 1e3,
        histogram.getMaxValue() / 1e3);
  }

  private Histogram getHistogram(LatencyMetric metric) {
    return histograms.computeIfAbsent(metric, _ -> new Histogram(SIGNIFICANT_DIGITS));
  }
}
