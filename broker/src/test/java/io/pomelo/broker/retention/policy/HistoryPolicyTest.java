package io.pomelo.broker.retention.policy;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.retention.measurement.HistorySize;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The capacity is 1,600 bytes, so the tolerance is at most 100. */
class HistoryPolicyTest {
  @Test
  void nothingExpiresWhileLiveBytesFillHalfTheCapacity() {
    assertThat(computeFloor(100, createHistory(700))).isEqualTo(HistoryPolicy.NO_EXPIRY);
    assertThat(computeFloor(110, createHistory(700))).isEqualTo(690);
  }

  @Test
  void largestHistoryYieldsTheExcessAndTheTolerance() {
    assertThat(computeFloor(140, createHistory(700), createHistory(300))).isEqualTo(580);
  }

  @Test
  void similarHistoriesShareTheTolerance() {
    assertThat(computeFloor(100, createHistory(520), createHistory(480))).isEqualTo(450);
  }

  @Test
  void smallestHistoriesSurviveAnyBacklog() {
    assertThat(computeFloor(1400, createHistory(2), createHistory(100))).isEqualTo(30);
  }

  @Test
  void guaranteedHistoryYieldsNothing() {
    assertThat(computeFloor(0, new HistorySize(700, 700, 0), createHistory(400))).isEqualTo(350);
  }

  private static HistorySize createHistory(long byteCount) {
    return new HistorySize(byteCount, byteCount, byteCount);
  }

  private static long computeFloor(long otherLiveBytes, HistorySize... topics) {
    return HistoryPolicy.computeFloorBytes(List.of(topics), otherLiveBytes, 1600);
  }
}
