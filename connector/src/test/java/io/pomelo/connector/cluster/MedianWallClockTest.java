package io.pomelo.connector.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.ManualClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MedianWallClockTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "3600000, 0", "-5700, 0", "0, 3600000", "0, -3600000"})
  void oneWrongClockDoesNotAffectTheTime(long localErrorMs, long peerErrorMs) {
    ManualClock local = new ManualClock();
    MedianWallClock clock = new MedianWallClock(local);
    long requestedAtMs = local.getMonotonicMs();
    local.advanceMs(10);
    long correctMs = local.getWallTimeMs() - localErrorMs;
    local.advanceMs(10);
    clock.recordReading(1, correctMs, requestedAtMs);
    clock.recordReading(2, correctMs + peerErrorMs, requestedAtMs);
    local.advanceMs(990);

    assertThat(clock.getWallTimeMs() - correctMs).isBetween(1000L, 1020L);
  }

  @ParameterizedTest
  @CsvSource({"0, 3600000", "3600000, 0"})
  void fastClockOfTwoDoesNotAffectTheEarliestTime(long localErrorMs, long peerErrorMs) {
    ManualClock local = new ManualClock();
    MedianWallClock clock = new MedianWallClock(local);
    long correctMs = local.getWallTimeMs() - localErrorMs;
    clock.recordReading(1, correctMs + peerErrorMs, local.getMonotonicMs());

    assertThat(clock.getEarliestTimeMs() - correctMs).isBetween(0L, 1L);
  }

  @Test
  void slowProbeDoesNotAdvanceTheTime() {
    ManualClock local = new ManualClock();
    MedianWallClock clock = new MedianWallClock(local);
    for (long latencyMs : new long[] {0, 400}) {
      long requestedAtMs = local.getMonotonicMs();
      local.advanceMs(latencyMs);
      clock.recordReading(1, local.getWallTimeMs() + 5000, requestedAtMs);
    }

    assertThat(clock.getWallTimeMs() - local.getWallTimeMs()).isBetween(5000L, 5005L);
  }

  @ParameterizedTest
  @CsvSource({"400, 0", "2000, 0", "3600000, 3600000"})
  void timeStepsBackOnlyForALargeCorrection(long correctionMs, long expectedStepMs) {
    ManualClock local = new ManualClock();
    MedianWallClock clock = new MedianWallClock(local);
    long earlierMs = clock.getWallTimeMs();
    local.stepWallTimeMs(-correctionMs);

    assertThat(earlierMs - clock.getWallTimeMs()).isEqualTo(expectedStepMs);
  }

  @Test
  void twoEquallyWrongClocksOfFiveDoNotAffectTheTime() {
    ManualClock local = new ManualClock();
    MedianWallClock clock = new MedianWallClock(local);
    long correctMs = local.getWallTimeMs() + 3_600_000;
    clock.recordReading(1, local.getWallTimeMs(), local.getMonotonicMs());
    for (int nodeId = 2; nodeId <= 4; nodeId++) {
      clock.recordReading(nodeId, correctMs, local.getMonotonicMs());
    }

    assertThat(clock.getWallTimeMs() - correctMs).isBetween(0L, 1L);
  }
}
