package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MajorityClockTest extends ThreeNodeTestBase {
  private static final long STEP_MS = 600_000;

  @ParameterizedTest
  @CsvSource({"true, 1", "true, -1", "false, 1", "false, -1"})
  void oneWrongClockMakesMajorityTimeNeitherEarlyNorLate(boolean isLeaderWrong, int direction) {
    (isLeaderWrong ? leader : follower).setClockOffsetMs(direction * STEP_MS);
    assertMajorityTimeIsAccurate();
    assertThat(group.getClock().getWallTimeMs() - fixture.history.getLast().timestampMs())
        .isBetween(0L, 500L);
  }

  @Test
  void fastClockIsIgnoredWhileThirdNodeIsDown() {
    otherFollower.cutPower();
    leader.setClockOffsetMs(STEP_MS);
    assertMajorityTimeIsAccurate();
  }

  @Test
  void correctedStepLeavesNothingBehind() {
    follower.setClockOffsetMs(STEP_MS);
    group.runFor(500);
    follower.setClockOffsetMs(0);
    group.runFor(100);
    leader.setClockOffsetMs(STEP_MS);
    assertMajorityTimeIsAccurate();
  }

  @Test
  void readingOfSilentNodeExpires() {
    follower.setClockOffsetMs(STEP_MS);
    group.runFor(500);
    follower.cutPower();
    group.runFor(1100);
    leader.setClockOffsetMs(STEP_MS);
    assertMajorityTimeIsAccurate();
  }

  @Test
  void majorityTimeIsUnknownWithoutRecentReadings() {
    leader.setPaused(true);
    group.runFor(1100);
    assertThat(leader.getReplica().getLog().getMajorityWallTimeMs()).isEqualTo(Long.MIN_VALUE);
  }

  private void assertMajorityTimeIsAccurate() {
    group.runWhileChecking(
        "the majority time is 0 to 100 ms behind the true time",
        3000,
        () -> {
          long lagMs =
              group.getClock().getWallTimeMs()
                  - leader.getReplica().getLog().getMajorityWallTimeMs();
          return lagMs >= 0 && lagMs <= 100;
        });
  }
}
