package io.pomelo.broker.retention.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogGrowthMeterTest {
  private final LogGrowthMeter meter = new LogGrowthMeter(1_000_000, 0);

  @Test
  void followsASteadyRateAndDecaysAfterIt() {
    for (long nowMs = 0; nowMs <= 60_000; nowMs += 10) {
      meter.recordEndPosition(1_000_000 + nowMs, nowMs);
    }
    assertThat(meter.getBytesPerSecond()).isBetween(990.0, 1000.0);

    meter.recordEndPosition(1_060_000, 120_000);

    assertThat(meter.getBytesPerSecond()).isBetween(0.0, 10.0);
  }

  @Test
  void truncationIsNoGrowth() {
    meter.recordEndPosition(0, 1000);

    assertThat(meter.getBytesPerSecond()).isZero();
  }
}
