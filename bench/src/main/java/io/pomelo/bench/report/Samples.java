package io.pomelo.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Counts and latency histograms of one period. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // A map of counts would box a value for each message.
public final class Samples {
  static final int DEFAULT_DIGITS = 3;

  /** Keeps the samples of one second at a few KiB. */
  static final int SECOND_DIGITS = 1;

  /** An error below 1%, at a sixth of the encoded size. */
  private static final int MAX_ENCODED_DIGITS = 2;

  /** The JSON form; each histogram is in HdrHistogram's compressed encoding, in Base64. */
  record Encoded(
      int digits, Map<CountMetric, Long> counts, Map<LatencyMetric, String> histograms) {}

  private final int significantDigits;
  private final long[] counts = new long[CountMetric.values().length];

  /** Values are in microseconds. */
  private final Map<LatencyMetric, Histogram> histograms = new EnumMap<>(LatencyMetric.class);

  Samples(int significantDigits) {
    this.significantDigits = significantDigits;
  }

  /** Returns the sum of {@code parts}, with the precision of the least precise one. */
  static Samples sumSamples(Collection<Samples> parts) {
    Samples sum =
        new Samples(
            parts.stream().mapToInt(part -> part.significantDigits).min().orElse(DEFAULT_DIGITS));
    parts.forEach(sum::addSamples);
    return sum;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Samples decode(Encoded encoded) throws DataFormatException {
    Samples samples = new Samples(encoded.digits());
    encoded.counts().forEach(samples::addCount);
    for (Map.Entry<LatencyMetric, String> entry : encoded.histograms().entrySet()) {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(entry.getValue()));
      samples.getHistogram(entry.getKey()).add(Histogram.decodeFromCompressedByteBuffer(bytes, 0));
    }
    return samples;
  }

  @JsonValue
  Encoded encode() {
    int digits = Math.min(significantDigits, MAX_ENCODED_DIGITS);
    Encoded encoded =
        new Encoded(digits, new EnumMap<>(CountMetric.class), new EnumMap<>(LatencyMetric.class));
    Arrays.stream(CountMetric.values())
        .filter(metric -> getCount(metric) != 0)
        .forEach(metric -> encoded.counts().put(metric, getCount(metric)));
    histograms.forEach(
        (metric, histogram) ->
            encoded.histograms().put(metric, encodeHistogram(histogram, digits)));
    return encoded;
  }

  void addCount(CountMetric metric, long count) {
    counts[metric.ordinal()] += count;
  }

  void addLatency(LatencyMetric metric, long micros) {
    getHistogram(metric).recordValue(micros);
  }

  void addSamples(Samples other) {
    addSamples(other, _ -> true);
  }

  /** Adds all counts of {@code other}, and the histograms that match {@code filter}. */
  void addSamples(Samples other, Predicate<LatencyMetric> filter) {
    Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
    other.histograms.keySet().stream()
        .filter(filter)
        .forEach(metric -> getHistogram(metric).add(other.getHistogram(metric)));
  }

  public long getCount(CountMetric metric) {
    return counts[metric.ordinal()];
  }

  public long getFailedSendCount() {
    return CountMetric.FAILED_SENDS.stream().mapToLong(this::getCount).sum();
  }

  /** Returns the distribution of {@code metric}, with the samples of its event metric. */
  public Percentiles getPercentiles(LatencyMetric metric) {
    Histogram histogram = new Histogram(significantDigits);
    EnumSet.of(metric, metric.getEventMetric()).stream()
        .map(histograms::get)
        .filter(Objects::nonNull)
        .forEach(histogram::add);
    return new Percentiles(
        histogram.getTotalCount(),
        histogram.getValueAtPercentile(50) / 1e3,
        histogram.getValueAtPercentile(99) / 1e3,
        histogram.getValueAtPercentile(99.9) / 1e3,
        histogram.getMaxValue() / 1e3);
  }

  private Histogram getHistogram(LatencyMetric metric) {
    Histogram histogram = histograms.get(metric);
    if (histogram == null) {
      histogram = new Histogram(significantDigits);
      histograms.put(metric, histogram);
    }
    return histogram;
  }

  private static String encodeHistogram(Histogram histogram, int digits) {
    Histogram rounded = new Histogram(digits);
    rounded.add(histogram);
    ByteBuffer buffer = ByteBuffer.allocate(rounded.getNeededByteBufferCapacity());
    int length = rounded.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }
}
