package io.pomelo.connector.producer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.ManualClock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SendAgeTest {
  private final ManualClock clock = new ManualClock();
  private final PauseDetector pauses = new PauseDetector(clock);
  private final SendAge age = new SendAge(clock, pauses);

  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 0, 3_600_000})
  void ageDoesNotDependOnTheClientsClockError(long errorMs) {
    assertThat(age.measureAgeMs(clock.getWallTimeMs() + errorMs)).isZero();
    long bornAtMs = clock.getWallTimeMs() + errorMs;
    runFor(4000);

    assertThat(age.measureAgeMs(bornAtMs)).isEqualTo(4000);
    assertThat(age.measureAgeMs(clock.getWallTimeMs() + errorMs)).isZero();
  }

  @Test
  void firstSendAfterAPauseIsComparedWithTheNodesClock() {
    long bornAtMs = clock.getWallTimeMs();
    clock.advanceMs(4000);

    assertThat(age.measureAgeMs(bornAtMs)).isEqualTo(4000);
    assertThat(age.measureAgeMs(clock.getWallTimeMs())).isZero();
    runFor(2000);
    assertThat(age.measureAgeMs(bornAtMs)).isZero();
  }

  @Test
  void backlogOfAPauseStaysOldWhileItIsRead() {
    long bornAtMs = clock.getWallTimeMs();
    age.measureAgeMs(bornAtMs);
    clock.advanceMs(4000);
    pauses.recordProgress();
    age.measureAgeMs(bornAtMs);
    runFor(1000);

    assertThat(age.measureAgeMs(bornAtMs)).isEqualTo(5000);
  }

  @Test
  void clientRecoversFromSettingItsClockBack() {
    age.measureAgeMs(clock.getWallTimeMs());
    assertThat(age.measureAgeMs(clock.getWallTimeMs() - 60_000)).isEqualTo(60_000);
    runFor(500);

    assertThat(age.measureAgeMs(clock.getWallTimeMs() - 60_000)).isZero();
  }

  @Test
  void smallStepBackOfTheClientsClockIsForgotten() {
    age.measureAgeMs(clock.getWallTimeMs());
    for (int second = 0; second < 70; second++) {
      age.measureAgeMs(clock.getWallTimeMs() - 1400);
      runFor(1000);
    }

    assertThat(age.measureAgeMs(clock.getWallTimeMs() - 1400)).isZero();
  }

  @Test
  void slowClientClockCausesNoRefusal() {
    for (long driftMs = 0; driftMs < 2000; driftMs++) {
      assertThat(age.measureAgeMs(clock.getWallTimeMs() - driftMs)).isLessThan(SendAge.MAX_AGE_MS);
      runFor(10_000);
    }
  }

  @Test
  void backlogThatCausesRefusalsStaysOld() {
    age.measureAgeMs(clock.getWallTimeMs());
    for (int second = 0; second < 100; second++) {
      for (long ageMs : new long[] {1600, 1400}) {
        assertThat(age.measureAgeMs(clock.getWallTimeMs() - ageMs)).isEqualTo(ageMs);
      }
      runFor(1000);
    }
  }

  private void runFor(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 250) {
      clock.advanceMs(250);
      pauses.recordProgress();
    }
  }
}
