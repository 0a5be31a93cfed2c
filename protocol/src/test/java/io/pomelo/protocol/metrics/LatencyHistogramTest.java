package io.pomelo.protocol.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatencyHistogramTest {
  private final LatencyHistogram histogram = new LatencyHistogram();

  @ParameterizedTest
  @CsvSource({"0, 0.0001", "1000000, 0.001", "1000001, 0.0015", "60000000000, Infinity"})
  void durationGoesToTheFirstBucketWhoseBoundIsNotBelowIt(long durationNanos, double bound) {
    histogram.recordDuration(durationNanos, 3);

    MetricSample sample = histogram.toSample(Metric.FSYNC_LATENCY_SECONDS);
    assertThat(sample.bucketCounts()).containsOnlyOnce(3L).containsOnly(0L, 3L);
    assertThat(LatencyHistogram.getBoundsSeconds()[sample.bucketCounts().indexOf(3L)])
        .isEqualTo(bound);
    assertThat(sample.value()).isEqualTo(3 * durationNanos / 1e9);
  }

  @Test
  void sampleSurvivesEncoding() {
    histogram.recordDuration(5_000_000, 1000);
    MetricSample sample = histogram.toSample(Metric.FSYNC_LATENCY_SECONDS);
    ByteBuf buffer = Unpooled.buffer();

    sample.encode(buffer);

    assertThat(MetricSample.decode(buffer)).isEqualTo(sample);
  }
}
