package io.pomelo.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SamplesTest {
  @Test
  void bufferKeepsSecondsMetricsAndLargeCountsApart() {
    SampleBuffer buffer = new SampleBuffer();
    Map<Integer, Samples> seconds = new HashMap<>();
    for (int round = 0; round < 2; round++) {
      for (int index = 0; index < 300; index++) {
        buffer.addCount(index % 3 - 1, CountMetric.ACKNOWLEDGED, 1);
        buffer.addCount(1, CountMetric.BYTE_EVICTED, 10L << 30);
        buffer.addLatency(
            0, index < 100 ? LatencyMetric.EVENT_ACK : LatencyMetric.SEND_ACK, index * 1_000L);
      }
      buffer.drainSamples(
          second -> seconds.computeIfAbsent(second, _ -> new Samples(Samples.DEFAULT_DIGITS)));
    }
    assertThat(seconds).containsOnlyKeys(Timeline.NOT_MEASURED, 0, 1);
    assertThat(seconds.values())
        .allMatch(samples -> samples.getCount(CountMetric.ACKNOWLEDGED) == 200);
    assertThat(seconds.get(1).getCount(CountMetric.BYTE_EVICTED)).isEqualTo(6_000L << 30);
    assertThat(seconds.get(0).getPercentiles(LatencyMetric.EVENT_ACK).max()).isEqualTo(0.099);
    assertThat(seconds.get(0).getPercentiles(LatencyMetric.SEND_ACK).count()).isEqualTo(600);
  }

  @ParameterizedTest
  @CsvSource({"3,1.01", "1,1.07"})
  void encodingOnlyRoundsLatenciesUp(int digits, double maxRatio) throws Exception {
    for (long micros = 1; micros < 100_000_000; micros += micros / 3 + 1) {
      Samples samples = new Samples(digits);
      samples.addLatency(LatencyMetric.DELIVERY, micros);
      assertThat(Samples.decode(samples.encode()).getPercentiles(LatencyMetric.DELIVERY).p99())
          .isBetween(micros / 1e3, micros / 1e3 * maxRatio);
    }
  }
}
