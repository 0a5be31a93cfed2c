package io.pomelo.broker.retention.policy;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks both sides of each row of the decision table, for a capacity of 1,000 bytes. */
class DiskPolicyTest {
  private static final long CAPACITY_BYTES = 1000;

  @ParameterizedTest
  @CsvSource({"900, false, false", "901, false, true", "930, true, false", "931, true, true"})
  void refusesSends(long usedBytes, boolean isFreeingSpace, boolean expected) {
    assertThat(DiskPolicy.refusesSends(usedBytes, CAPACITY_BYTES, isFreeingSpace))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "890, true, IDLE, false",
    "891, true, IDLE, true",
    "999, false, IDLE, false",
    "920, true, COPYING, false",
    "921, false, COPYING, true",
    "700, false, BEHIND_SENDS, true"
  })
  void delaysBulkSends(
      long usedBytes, boolean isFreeingSpace, DiskPolicy.CopyState copy, boolean expected) {
    assertThat(DiskPolicy.delaysBulkSends(usedBytes, CAPACITY_BYTES, isFreeingSpace, copy))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"920, false, false", "921, true, false", "950, true, false", "951, true, true"})
  void limitsAFollower(long usedBytes, boolean isNear, boolean isAt) {
    assertThat(DiskPolicy.isNearBudget(usedBytes, CAPACITY_BYTES)).isEqualTo(isNear);
    assertThat(DiskPolicy.isAtBudget(usedBytes, CAPACITY_BYTES)).isEqualTo(isAt);
  }

  @ParameterizedTest
  @CsvSource({"870, 11, false", "871, 10, false", "871, 11, true"})
  void checkpointsInAShortage(long usedBytes, long protectedBytes, boolean expected) {
    assertThat(DiskPolicy.needsCheckpoint(usedBytes, CAPACITY_BYTES, protectedBytes))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "0.730, false,", "0.731, false, 1", "0.750, false, 1", "0.751, false, 0.125",
    "0.810, false, 0.125", "0.811, false, 0.015625", "0.800, true,", "0.801, true, 1",
    "0.870, true, 1", "0.871, true, 0.125", "0.920, true, 0.125", "0.921, true, 0.015625"
  })
  void selectsTheCopyCost(double retainedShare, boolean isAdvancing, @Nullable Double expected) {
    DiskPolicy.CompactionLevel level = DiskPolicy.findCompactionLevel(retainedShare, isAdvancing);

    assertThat(level == null ? null : level.copyCost()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"700, 0", "705, 5", "720, 80", "750, 750"})
  void searchesAPrefixThatGrowsWithTheExcess(long retainedBytes, long expectedBytes) {
    assertThat(DiskPolicy.computeSearchedBytes(retainedBytes, CAPACITY_BYTES))
        .isBetween(expectedBytes - 1, expectedBytes);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 20000, 70, 0",
    "44000000, 20000, 0, 0",
    "44000000, 20000, 70, 15400",
    "44000000, 4000, 70, 4000"
  })
  void growthDuringACopyFollowsTheTimersUpToTheRetainedLog(
      long timerCount, long logBytes, double bytesPerSecond, long expectedBytes) {
    assertThat(DiskPolicy.estimateGrowthDuringCopy(timerCount, logBytes, bytesPerSecond))
        .isEqualTo(expectedBytes);
  }

  @Test
  void remainingSpaceEndsAtItsShare() {
    assertThat(DiskPolicy.computeExcessBytes(701, CAPACITY_BYTES)).isOne();
    assertThat(DiskPolicy.computeNormalExcessBytes(CAPACITY_BYTES)).isEqualTo(10);
    assertThat(DiskPolicy.computeOutageSpaceBytes(819, CAPACITY_BYTES)).isOne();
    assertThat(DiskPolicy.computeCompactionSlack(0.85)).isZero();
    assertThat(DiskPolicy.computeHeadroomBytes(869, CAPACITY_BYTES)).isOne();
    assertThat(DiskPolicy.computeCopyHeadroomBytes(879, CAPACITY_BYTES)).isOne();
    assertThat(DiskPolicy.computeCompactionSpaceBytes(939, CAPACITY_BYTES)).isOne();
  }
}
