package io.pomelo.broker.timer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.record.MessageRecord;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TimerFiringTest {
  private static final long MINUTE_MS = Duration.ofMinutes(1).toMillis();
  private static final long DAY_MS = Duration.ofDays(1).toMillis();
  private static final int BURST_COUNT = 125_000;
  private static final long BURST_DELAY_MS = 10_000;

  @AutoClose private final TimerFixture timers = new TimerFixture();
  private final BrokerFixture node = timers.node;

  @Test
  void burstFiresInBoundedCommandsBetweenLiveSends() {
    scheduleBurst();
    node.advanceMs(BURST_DELAY_MS);
    timers.producer.send(timers.newPlainMessage("live"));
    node.advanceMs(200);

    assertThat(timers.readBodies()).hasSize(BURST_COUNT + 1);
    assertThat(timers.readBodies().indexOf("live")).isBetween(1, 10_000);
  }

  @Test
  void firingRateTriplesAsTheDeadlineNears() {
    scheduleBurst();
    node.advanceMs(BURST_DELAY_MS);
    long punctualCount = timers.countVisibleMessages();

    node.clock.advanceMs(3000);
    node.runUntilIdle();
    assertThat(timers.countVisibleMessages() - punctualCount)
        .isPositive()
        .isEqualTo(3 * punctualCount);
  }

  @Test
  void noTimerAcrossABucketBoundaryIsEarly() {
    IntStream.range(500, 2500).forEach(delayMs -> timers.sendDelayed("due " + delayMs, delayMs));

    for (long elapsedMs = 1; elapsedMs <= 2505; elapsedMs++) {
      node.advanceMs(1);
      long dueCount = Math.clamp(elapsedMs - 499, 0, 2000);
      assertThat(timers.countVisibleMessages()).isBetween(dueCount - 5, dueCount);
    }
    assertThat(timers.readBodies())
        .isEqualTo(IntStream.range(500, 2500).mapToObj(delayMs -> "due " + delayMs).toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void leaderCrashHalfwayThroughABurstFiresEachTimerOnce(boolean isLastCommandTruncated) {
    List<String> bodies = scheduleBurst();
    node.advanceMs(BURST_DELAY_MS + 20);
    node.publishCheckpoint();
    node.advanceMs(20);
    node.clock.advanceMs(10);
    node.getBroker().poll();
    assertThat(node.log.getUnappliedBytes()).isPositive();
    if (isLastCommandTruncated) {
      node.log.truncateUnapplied();
    }

    node.restart();
    node.advanceMs(200);
    assertThat(timers.readBodies()).isEqualTo(bodies);
  }

  @Test
  void timersFireLateButIntactAfterAnOutage() {
    timers.sendDelayed("second", 70_000);
    timers.sendDelayed("first", 1000);
    node.setLeader(false);
    node.advanceMs(2 * MINUTE_MS);
    assertThat(timers.readBodies()).isEmpty();

    node.setLeader(true);
    node.runUntilIdle();
    assertThat(timers.readBodies()).containsExactly("first", "second");
  }

  @Test
  void truncatedTimerDoesNotFire() {
    node.sendRequest(
        timers.producer.connection,
        FrameType.PRODUCE,
        timers.producer.encodeBatch(0, 1, 0, timers.newDelayedMessage("truncated", 1000)));
    node.setLeader(false);
    node.log.truncateUnapplied();
    node.setLeader(true);
    timers.sendDelayed("replacement", 2000);

    node.advanceMs(1990);
    assertThat(timers.readBodies()).isEmpty();
    node.advanceMs(10);
    assertThat(timers.readBodies()).containsExactly("replacement");
  }

  @Test
  void timerBeyondTheRetentionPeriodKeepsItsRecord() {
    timers.producer.send(timers.newPlainMessage("expired"));
    long position = node.toPosition(timers.sendDelayed("renewal", 30 * DAY_MS).position());
    node.clock.advanceMs(30 * DAY_MS - MINUTE_MS);
    node.advanceMs(MINUTE_MS - 1);
    node.publishCheckpoint();
    node.restart();
    assertThat(timers.readBodies()).isEmpty();
    assertThat(node.getBroker().getRetainedPosition()).isEqualTo(position);

    node.advanceMs(1);
    node.publishCheckpoint();
    assertThat(timers.readBodies()).containsExactly("renewal");
  }

  @ParameterizedTest
  @ValueSource(longs = {600_000, -600_000, -86_400_000})
  void wrongLeaderClockDoesNotChangeTheFiringTime(long clockErrorMs) {
    node.clock.stepWallTimeMs(clockErrorMs);
    node.log.setMajorityClockOffsetMs(-clockErrorMs);
    timers.sendDelayed("timeout", 5000);

    node.advanceMs(4999);
    assertThat(timers.readBodies()).isEmpty();
    node.advanceMs(1);
    assertThat(timers.readBodies()).containsExactly("timeout");
  }

  @Test
  void correctedForwardStepOfAllClocksMakesNoLaterTimerEarly() {
    timers.sendDelayed("before", 5500);
    node.clock.stepWallTimeMs(10 * MINUTE_MS);
    node.advanceMs(10);
    node.clock.stepWallTimeMs(-10 * MINUTE_MS);
    node.newProducer("").send(timers.newDelayedMessage("after", 5000));

    node.advanceMs(4989);
    assertThat(timers.readBodies()).containsExactly("before");
    node.advanceMs(1);
    assertThat(timers.readBodies()).containsExactly("before", "after");
  }

  @Test
  void timerThatCommitsAfterItsDueTimeFiresAtOnce() {
    long transaction = timers.producer.prepare(timers.newDelayedMessage("overdue", 1000));
    timers.sendDelayed("punctual", 1001);
    node.advanceMs(2000);

    timers.producer.commit(transaction);
    assertThat(timers.readBodies()).containsExactly("punctual", "overdue");
  }

  @Test
  void nothingIsProposedWhileNoTimerIsDue() {
    timers.sendDelayed("near", 10_000);
    timers.sendDelayed("far", DAY_MS);
    long endPosition = node.log.getEndPosition();

    node.advanceMs(9999);
    assertThat(node.log.getEndPosition()).isEqualTo(endPosition);
  }

  @Test
  void leaderWhoseCommandsDoNotCommitStopsProposing() {
    timers.sendDelayed("timeout", 10);
    pollWithoutApplying(20);
    long unappliedBytes = node.log.getUnappliedBytes();

    pollWithoutApplying(20);
    assertThat(node.log.getUnappliedBytes()).isPositive().isEqualTo(unappliedBytes);
    node.runUntilIdle();
    assertThat(timers.readBodies()).containsExactly("timeout");
  }

  @ParameterizedTest
  @ValueSource(longs = {10_000, 100_000})
  void followerHasBodiesInMemoryBeforeTheyAreDue(long delayMs) {
    long position = node.toPosition(timers.sendDelayed("timeout", delayMs).position());
    node.setLeader(false);
    node.storage.evictCache();

    node.advanceMs(delayMs - 2000);
    int size = MessageRecord.getSize(node.log.readBytes(position, MessageRecord.HEADER_SIZE), 0);
    ByteBuf record = Unpooled.buffer();
    assertThat(node.getBroker().getRecordReader().copyCached(position, size, record)).isTrue();
    assertThat(record).isEqualTo(node.log.readBytes(position, size));
  }

  @Test
  void timerOfADeletedTopicIsDropped() {
    timers.sendDelayed("timeout", 1000);
    node.deleteTopic(TimerFixture.TOPIC);

    node.advanceMs(1000);
    assertThat(timers.countVisibleMessages()).isZero();
    assertThat(node.getBroker().getTimers().getPendingCount()).isZero();
  }

  private List<String> scheduleBurst() {
    List<String> bodies = IntStream.range(0, BURST_COUNT).mapToObj(Integer::toString).toList();
    for (int i = 0; i < BURST_COUNT; i += 1000) {
      timers.producer.send(
          bodies.subList(i, i + 1000).stream()
              .map(body -> timers.newDelayedMessage(body, BURST_DELAY_MS))
              .toArray(TestMessage[]::new));
    }
    return bodies;
  }

  private void pollWithoutApplying(int pollCount) {
    for (int i = 0; i < pollCount; i++) {
      node.clock.advanceMs(10);
      node.getBroker().poll();
    }
  }
}
