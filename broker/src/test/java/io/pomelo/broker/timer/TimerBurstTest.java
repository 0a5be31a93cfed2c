package io.pomelo.broker.timer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.pomelo.broker.TestMessage;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the pacing of firing at full size. Time is virtual, so this is no measure of speed. */
final class TimerBurstTest {
  private static final int BATCH_SIZE = 25_000;
  private static final long BURST_DELAY_MS = 1000;
  private static final long MAX_LATENESS_MS = 5000;
  private static final long POLL_INTERVAL_MS = 10;
  private static final long FOLLOWER_DELAY_MS = 30;

  @AutoClose private final TimerFixture timers = new TimerFixture();

  /**
   * 125,000 timers fall due in one second, among 250,000. On one broker: among 2.5 million, and 3
   * million due. Expected: all within 5 s; sends continue, in the simulation within twice their
   * limit.
   */
  @ParameterizedTest
  @CsvSource({"2375000, 125000", "0, 3000000"})
  void f22BurstIsVisibleWithinFiveSecondsWhileSendsContinue(int laterCount, int burstCount) {
    sendTimers(laterCount, 60_000, 1_800_000);
    sendTimers(burstCount, BURST_DELAY_MS, 1000);
    timers.node.advanceMs(BURST_DELAY_MS - 1);
    assertThat(timers.countVisibleMessages()).isZero();

    long liveCount = MAX_LATENESS_MS / POLL_INTERVAL_MS;
    for (long i = 0; i < liveCount; i++) {
      timers.node.advanceMs(POLL_INTERVAL_MS);
      timers.producer.send(timers.newPlainMessage("live"));
    }

    assertThat(timers.countVisibleMessages()).isEqualTo(burstCount + liveCount);
    assertThat(timers.node.getBroker().getTimers().getPendingCount()).isEqualTo(laterCount);
  }

  @Test
  void longBurstThatIsBarelyLateDoesNotDelaySends() {
    // Firing has 250,000 a second beside these followers, so it is behind for over 4 s.
    sendTimers(1_200_000, BURST_DELAY_MS, 4000);
    timers.node.log.setFollowerBacklogDelayMs(FOLLOWER_DELAY_MS);
    timers.node.advanceMs(BURST_DELAY_MS + 4000);

    assertThat(timers.countVisibleMessages()).isLessThan(1_100_000);
    assertThat(timers.node.getBroker().getTimers().getFiringLagMs()).isBetween(400L, 1000L);
  }

  @ParameterizedTest
  @CsvSource({"500000, 250000", "1500000, 500000", "3600000, 1200000"})
  void burstBesideLaggingFollowersFiresEvenlyAndWithinThreeSeconds(int count, long ratePerSecond) {
    sendTimers(count, BURST_DELAY_MS, 1);
    timers.node.log.setFollowerBacklogDelayMs(FOLLOWER_DELAY_MS);

    timers.node.advanceMs(BURST_DELAY_MS + 1000);
    assertThat(timers.countVisibleMessages()).isCloseTo(ratePerSecond, withinPercentage(5));
    timers.node.advanceMs(2000 + 2 * POLL_INTERVAL_MS);
    assertThat(timers.countVisibleMessages()).isEqualTo(count);
  }

  @Test
  void burstThatWillEndInTimeDoesNotSpeedUp() {
    sendTimers(2_500_000, BURST_DELAY_MS, 1);

    timers.node.advanceMs(BURST_DELAY_MS + 2400);
    assertThat(timers.countVisibleMessages()).isCloseTo(2_400_000L, withinPercentage(2));
  }

  @Test
  void burstStartsAtItsRequiredRateWhenCommitsTake30Ms() {
    sendTimers(3_000_000, BURST_DELAY_MS, 1);
    timers.node.advanceMs(BURST_DELAY_MS);

    for (int elapsedMs = 1; elapsedMs <= 990; elapsedMs++) {
      timers.node.clock.advanceMs(1);
      timers.node.getBroker().poll();
      if (elapsedMs % 30 == 0) {
        timers.node.runUntilIdle();
      }
    }

    assertThat(timers.countVisibleMessages()).isGreaterThan(900_000);
  }

  @Test
  void onePollAppliesOnlySomeOfTheWaitingFireCommands() {
    sendTimers(BATCH_SIZE, BURST_DELAY_MS, 1);
    timers.node.advanceMs(BURST_DELAY_MS - 1);
    for (int poll = 0; poll < 8; poll++) {
      timers.node.clock.advanceMs(POLL_INTERVAL_MS);
      timers.node.getBroker().poll();
    }

    timers.node.log.applyCommands(timers.node.getBroker());
    assertThat(timers.countVisibleMessages()).isBetween(4000L, 6000L);
    timers.node.runUntilIdle();
    assertThat(timers.countVisibleMessages()).isGreaterThanOrEqualTo(12_000);
  }

  private void sendTimers(int count, long firstDelayMs, long spanMs) {
    for (long start = 0; start < count; start += BATCH_SIZE) {
      timers.producer.send(
          LongStream.range(start, start + BATCH_SIZE)
              .mapToObj(
                  index -> timers.newDelayedMessage("", firstDelayMs + index * spanMs / count))
              .toArray(TestMessage[]::new));
    }
  }
}
