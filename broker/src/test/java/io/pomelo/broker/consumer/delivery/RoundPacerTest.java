package io.pomelo.broker.consumer.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundPacerTest {
  private final RoundPacer pacer = new RoundPacer(0);

  @BeforeEach
  void startPacing() {
    pacer.setPacingShare(1);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 4, 8, 500",
    "1, 100, 8, 125",
    "1, 100, 100, 50",
    "1, 4, 100, 67",
    "0, 4, 100, 500",
    "0, 100, 4, 500",
    "0, 100, 16, 167",
    "0.5, 100, 8, 250",
    "0, 100, 100, 72"
  })
  void roundsOfAnOpenLoopDependOnItsRateAndStreams(
      double pacingShare, int recordsPerEntry, int streamCount, int expectedRoundsPerSecond) {
    pacer.setPacingShare(pacingShare);
    int roundCount = 0;
    boolean hasUnsentRecords = false;
    for (int timeMs = 0; timeMs < 3000; timeMs++) {
      if (timeMs % 2 == 0) {
        addRecords(recordsPerEntry);
        hasUnsentRecords = true;
      }
      if (tryStartRound(hasUnsentRecords ? streamCount : 0, timeMs) && hasUnsentRecords) {
        hasUnsentRecords = false;
        roundCount += timeMs >= 2000 ? 1 : 0;
      }
    }

    assertThat(roundCount).isBetween(expectedRoundsPerSecond - 1, expectedRoundsPerSecond);
  }

  @Test
  void occasionalStallsDoNotEndThePacingOfAFlow() {
    int roundCount = 0;
    boolean hasUnsentRecords = false;
    for (int timeMs = 0; timeMs < 3000; timeMs++) {
      if (timeMs % 200 < 160) {
        addRecords(100);
        hasUnsentRecords = true;
      }
      if (tryStartRound(hasUnsentRecords ? 1 : 0, timeMs) && hasUnsentRecords) {
        hasUnsentRecords = false;
        roundCount += timeMs >= 2000 ? 1 : 0;
      }
    }

    assertThat(roundCount).isBetween(5 * 160 / 7, 5 * (160 / 7 + 2));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "0, 32"})
  void sendersThatWaitForDeliveriesLoseUnderTwoPercent(double pacingShare, int streamCount) {
    pacer.setPacingShare(pacingShare);
    int roundTripMs = 2;
    int roundTripCount = 0;
    int publishTimeMs = 0;
    for (int timeMs = 0; timeMs < 10_000; timeMs++) {
      if (timeMs == publishTimeMs) {
        addRecords(100);
      }
      if (tryStartRound(streamCount, timeMs) && timeMs >= publishTimeMs) {
        publishTimeMs = timeMs + roundTripMs;
        roundTripCount++;
      }
    }

    assertThat(roundTripCount).isBetween(4900, 5000);
  }

  @Test
  void fullFrameEndsTheInterval() {
    assertThat(tryStartRound(100, 0)).isTrue();
    assertThat(tryStartRound(100, 1)).isFalse();

    pacer.onFrameFull();

    assertThat(tryStartRound(100, 1)).isTrue();
  }

  private void addRecords(int count) {
    for (int i = 0; i < count; i++) {
      pacer.onRecordAdded();
    }
  }

  private boolean tryStartRound(int streamCount, int timeMs) {
    return pacer.tryStartRound(streamCount, TimeUnit.MILLISECONDS.toNanos(timeMs));
  }
}
