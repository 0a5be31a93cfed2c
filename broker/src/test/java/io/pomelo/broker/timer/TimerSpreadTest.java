package io.pomelo.broker.timer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.timer.CancelTimersRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Due times in many distinct seconds must not cost a bucket each. */
final class TimerSpreadTest {
  private static final long YEAR_MS = Duration.ofDays(365).toMillis();

  @AutoClose
  private final TimerFixture timers = new TimerFixture(new BrokerOptions(256L << 20, 256L << 20));

  private final BrokerFixture node = timers.node;

  @Test
  void committedOverdueTimersShareBucketsAndFireInOrderBeforeAPunctualOneIsLate() {
    List<Long> transactions = new ArrayList<>();
    for (int first = 0; first < 40_000; first += 1000) {
      transactions.add(
          timers.producer.prepare(
              IntStream.range(first, first + 1000)
                  .mapToObj(age -> timers.newDelayedMessage("" + age, -1000L * age))
                  .toArray(TestMessage[]::new)));
    }
    timers.sendDelayed("punctual", 100);
    node.advanceMs(10);

    transactions.forEach(timers.producer::commit);
    assertThat(getService().getPendingSecondCount()).isLessThan(100);
    for (int poll = 0; poll < 20; poll++) {
      node.advanceMs(5);
    }

    List<String> bodies = timers.readBodies();
    assertThat(bodies).hasSize(40_001).doesNotHaveDuplicates().endsWith("punctual");
    assertThat(bodies.stream().filter(body -> body.matches("39...")).map(Integer::valueOf).toList())
        .isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(getService().getFiringLagMs()).isZero();
  }

  @Test
  void firingLagCountsFromWhenFiringFellBehind() {
    timers.sendDelayed("first", 0);
    node.advanceMs(5);
    for (int batch = 0; batch < 10; batch++) {
      timers.sendDelayed(20_000, _ -> -YEAR_MS);
    }

    node.advanceMs(5);
    node.advanceMs(5);

    assertThat(getService().getFiringLagMs()).isBetween(1L, 15L);
  }

  @Test
  void sparseDistantTimersTakeLittleDiskSpace() {
    RandomGenerator random = new SplittableRandom(1);
    for (int batch = 0; batch < 100; batch++) {
      timers.sendDelayed(1000, _ -> random.nextLong(YEAR_MS));
    }

    // An entry has 32 bytes, and a copy in the journal.
    assertThat(getService().getDiskBytes()).isLessThan(100_000 * 100);
  }

  @Test
  void timersInWideBucketsFireInOrderAndNotEarly() {
    long stepMs = YEAR_MS / 400;
    timers.sendDelayed(400, index -> (index * 7 % 400 + 1) * stepMs);
    node.publishCheckpoint();
    node.restart();

    for (int step = 1; step <= 400; step++) {
      timers.advanceTo(step * stepMs - 100);
      assertThat(timers.countVisibleMessages()).isEqualTo(step - 1);
    }
    node.advanceMs(1000);

    assertThat(timers.readBodies().stream().map(Long::valueOf).toList()).hasSize(400).isSorted();
  }

  @Test
  void denseWideBucketIsSplitLongBeforeItsTime() {
    timers.sendDelayed(200, index -> (index + 10) * 1_000_000L);
    long burstDelayMs = YEAR_MS / 2;
    for (int batch = 0; batch < 13; batch++) {
      timers.sendDelayed(20_000, _ -> burstDelayMs);
    }
    timers.advanceTo(1000);

    assertThat(getService().countTimers(timers.startMs + burstDelayMs, Long.MAX_VALUE, 9))
        .singleElement()
        .matches(range -> range.endMs() - range.startMs() == 1_000_000 && range.count() == 260_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1000, 300_000})
  @Timeout(120)
  void sparseTimersShareBucketsAfterLongOutage(long intervalMs) {
    long firstDelayMs = Duration.ofHours(2).toMillis();
    for (long first = 0; first < 80_000; first += 20_000) {
      long firstIndex = first;
      timers.sendDelayed(20_000, index -> firstDelayMs + (firstIndex + index) * intervalMs);
    }
    node.executeRequest(
        timers.producer.connection,
        FrameType.CANCEL_TIMERS,
        new CancelTimersRequest(
            List.of(timers.sendDelayed("cancelled", firstDelayMs + 70_000 * intervalMs))));
    node.clock.advanceMs(YEAR_MS);

    for (int poll = 0; poll < 500; poll++) {
      node.advanceMs(10);
      assertThat(getService().getPendingSecondCount())
          .as("buckets after the outage")
          .isLessThan(300);
    }

    assertThat(timers.readBodies().stream().map(Long::valueOf).toList()).hasSize(80_000).isSorted();
  }

  private TimerService getService() {
    return node.getBroker().getTimers();
  }
}
