package io.pomelo.broker.timer;

import static io.pomelo.protocol.ErrorCode.NONE;
import static io.pomelo.protocol.ErrorCode.TIMER_ALREADY_FIRED;
import static io.pomelo.protocol.ErrorCode.TIMER_NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.transaction.HeldMessageScan;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.timer.CancelTimersRequest;
import io.pomelo.protocol.timer.CancelTimersRequest.Timer;
import io.pomelo.protocol.timer.CancelTimersResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TimerCancellationTest {
  @AutoClose private final TimerFixture timers = new TimerFixture();
  private final BrokerFixture node = timers.node;
  private final RecordingConnection connection = new RecordingConnection();

  @Test
  void outcomesRepeatAfterTheDueTimeAndARestart() {
    Timer paid = timers.sendDelayed("paid", 1000);
    Timer unpaid = timers.sendDelayed("unpaid", 1000);
    assertThat(cancelTimers(paid, paid)).containsExactly(NONE, NONE);

    node.advanceMs(1000);
    assertThat(cancelTimers(unpaid, paid)).containsExactly(TIMER_ALREADY_FIRED, NONE);

    node.publishCheckpoint();
    node.restart();
    assertThat(cancelTimers(unpaid, paid)).containsExactly(TIMER_ALREADY_FIRED, NONE);
    assertThat(timers.readBodies()).containsExactly("unpaid");
  }

  /** Otherwise the history could fill the disk budget, and no send could start a later timer. */
  @Test
  void historyExpiresWithoutALaterTimer() {
    Timer fired = timers.sendDelayed("fired", 1000);
    node.advanceMs(1000);
    assertThat(cancelTimers(fired)).containsExactly(TIMER_ALREADY_FIRED);

    node.advanceMs(Duration.ofMinutes(61).toMillis());

    assertThat(cancelTimers(fired)).containsExactly(TIMER_NOT_FOUND);
  }

  @Test
  void logOrderDecidesARaceWithFiring() {
    Timer cancelledFirst = timers.sendDelayed("cancelled first", 1000);
    Timer firedFirst = timers.sendDelayed("fired first", 1000);
    node.clock.advanceMs(1500);

    Request beforeFiring = sendCancellation(cancelledFirst);
    node.getBroker().poll();
    Request afterFiring = sendCancellation(firedFirst);

    assertThat(awaitResults(beforeFiring)).containsExactly(NONE);
    assertThat(awaitResults(afterFiring)).containsExactly(TIMER_ALREADY_FIRED);
    assertThat(timers.readBodies()).containsExactly("fired first");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2000})
  void cancellationMayPrecedeTheCommitOfItsTransaction(long cancelAfterMs) {
    Timer held = prepareDelayed(1000);
    timers.sendDelayed("other", 1000);
    node.advanceMs(cancelAfterMs);
    assertThat(cancelTimers(held)).containsExactly(NONE);
    node.advanceMs(2000);
    node.publishCheckpoint();
    node.restart();

    assertThat(timers.producer.commit(held.position())).isEqualTo(NONE);
    assertThat(cancelTimers(held)).containsExactly(NONE);
    assertThat(timers.readBodies()).containsExactly("other");
  }

  @Test
  void rolledBackTimerIsNotReportedAsFired() {
    Timer held = prepareDelayed(1000);
    timers.sendDelayed("other", 1000);
    timers.producer.rollback(held.position());
    node.advanceMs(1000);

    assertThat(cancelTimers(held)).containsExactly(TIMER_NOT_FOUND);
  }

  @Test
  void rolledBackTimerIsNotReportedAsCancelled() {
    Timer rolledBack = prepareDelayed(1000);
    Timer committed = prepareDelayed(1000);
    Timer plain = timers.sendDelayed("other", 1000);
    timers.producer.rollback(rolledBack.position());
    timers.producer.commit(committed.position());

    assertThat(cancelTimers(rolledBack, committed, plain))
        .containsExactly(TIMER_NOT_FOUND, NONE, NONE);
    node.publishCheckpoint();
    node.restart();
    assertThat(cancelTimers(rolledBack, committed, plain))
        .containsExactly(TIMER_NOT_FOUND, NONE, NONE);
  }

  @Test
  void laterTimerOfARolledBackTransactionIsNotReportedAsCancelled() {
    TestMessage message = timers.newDelayedMessage("held", 1000);
    long position = timers.producer.prepare(message, message);
    HeldMessageScan scan = node.getBroker().getTransactions().scanHeldMessages(0);
    List<Timer> handles = new ArrayList<>();
    while (scan.nextMessage()) {
      handles.add(new Timer(scan.getPosition(), timers.startMs + 1000));
    }
    timers.sendDelayed("other", 1000);
    timers.producer.rollback(position);

    assertThat(cancelTimers(handles.toArray(Timer[]::new)))
        .containsExactly(TIMER_NOT_FOUND, TIMER_NOT_FOUND);
  }

  @Test
  void cancellationSurvivesTheSplitOfItsBucket() {
    long delayMs = Duration.ofDays(2).toMillis();
    assertThat(cancelTimers(timers.sendDelayed("paid", delayMs))).containsExactly(NONE);
    timers.sendDelayed("unpaid", delayMs);

    node.clock.advanceMs(delayMs);
    node.runUntilIdle();
    assertThat(timers.readBodies()).containsExactly("unpaid");
  }

  @Test
  void handlesThatNameNoTimerChangeNothing() {
    timers.sendDelayed("timeout", 1000);

    assertThat(
            cancelTimers(
                new Timer(-1, Long.MIN_VALUE),
                new Timer(Long.MIN_VALUE, -1),
                new Timer(Long.MAX_VALUE, Long.MAX_VALUE)))
        .containsOnly(TIMER_NOT_FOUND);
    assertThat(cancelTimers(new Timer(-1, timers.startMs + 1000))).containsExactly(TIMER_NOT_FOUND);
    assertThat(cancelTimers()).isEmpty();
    node.advanceMs(1000);
    assertThat(timers.readBodies()).containsExactly("timeout");
  }

  @Test
  void handleWithAnInventedPositionIsNotFound() {
    Timer timer = timers.sendDelayed("timeout", 1000);

    assertThat(cancelTimers(new Timer(timer.position() + 1, timer.deliverAtMs())))
        .containsExactly(TIMER_NOT_FOUND);
  }

  /** The longer delay puts both timers into one coarse bucket. */
  @ParameterizedTest
  @ValueSource(longs = {1000, 172_800_000})
  void handleWithTheDueTimeOfAnotherTimerIsNotFound(long delayMs) {
    Timer first = timers.sendDelayed("first", delayMs);
    Timer second = timers.sendDelayed("second", delayMs + 1000);

    assertThat(cancelTimers(new Timer(first.position(), second.deliverAtMs())))
        .containsExactly(TIMER_NOT_FOUND);
    timers.advanceTo(delayMs + 2000);
    assertThat(timers.readBodies()).containsExactly("first", "second");
  }

  @Test
  void inventedHandleIsNotFoundWhileManyHeadersAreRead() {
    Timer later = timers.sendDelayed("later", 5000);
    cancelWhileReadsArePaused(2);
    Request request = sendCancellation(new Timer(later.position(), timers.startMs + 1000));
    node.runUntilIdle();
    node.executors.coldRead.setPaused(false);

    assertThat(awaitResults(request))
        .as("result of the invented handle")
        .containsExactly(TIMER_NOT_FOUND);
  }

  @Test
  void slowDiskRefusesNoCancellation() {
    Timer later = timers.sendDelayed("later", 5000);
    cancelWhileReadsArePaused(64);
    Request request = sendCancellation(later);
    node.runUntilIdle();
    node.executors.coldRead.setPaused(false);

    assertThat(awaitResults(request)).containsExactly(CancelTimersResponse.UNVERIFIED);
    timers.advanceTo(6000);
    assertThat(timers.readBodies()).isEmpty();
  }

  @Test
  void bucketVerifiesCancellationsWhileManyHeadersAreRead() {
    Timer later = timers.sendDelayed("later", 5000);
    cancelWhileReadsArePaused(2);

    assertThat(cancelTimers(later)).containsExactly(NONE);
    node.executors.coldRead.setPaused(false);
  }

  @Test
  void unreadableRecordConfirmsOnlyAHandleThatItsBucketHas() {
    Timer first = timers.sendDelayed("first", 1000);
    Timer second = timers.sendDelayed("second", 2000);
    node.storage.evictCache();
    node.storage.damageStoredRecords();

    assertThat(cancelTimers(new Timer(first.position(), second.deliverAtMs()), second))
        .containsExactly(CancelTimersResponse.UNVERIFIED, NONE);
    timers.advanceTo(3000);
    assertThat(timers.readBodies()).containsExactly("first");
  }

  @Test
  void handleAheadOfTheLogDoesNotCancelALaterTimer() {
    timers.sendDelayed("earlier", 1000);
    long probeStart = node.log.getEndPosition();
    cancelTimers(new Timer(-1, 0));
    long distanceToNextRecord = timers.sendDelayed("probe", 1000).position() - probeStart;
    Timer invented =
        new Timer(node.log.getEndPosition() + distanceToNextRecord, timers.startMs + 1000);

    List<ErrorCode> results = cancelTimers(invented);
    assertThat(timers.sendDelayed("later", 1000)).isEqualTo(invented);
    node.advanceMs(1000);

    assertThat(timers.readBodies()).containsExactly("earlier", "probe", "later");
    assertThat(results).containsExactly(TIMER_NOT_FOUND);
  }

  @Test
  void oversizedRequestIsRefusedBeforeItReachesTheLog() {
    Timer[] handles = new Timer[CancelTimersRequest.MAX_TIMERS + 1];
    Arrays.fill(handles, timers.sendDelayed("timeout", 1000));
    long endPosition = node.log.getEndPosition();

    assertThatThrownBy(() -> cancelTimers(handles)).hasMessageContaining("above the limit of 4096");
    assertThat(node.log.getEndPosition()).isEqualTo(endPosition);
  }

  @Test
  void followerRefusesCancellations() {
    Timer timer = timers.sendDelayed("timeout", 1000);
    node.setLeader(false);

    assertThatThrownBy(() -> cancelTimers(timer))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.NOT_LEADER);
  }

  /** Sends full requests for timers that are due in 1 s, and whose records have left memory. */
  private void cancelWhileReadsArePaused(int requestCount) {
    Timer[] handles =
        timers.sendDelayed(CancelTimersRequest.MAX_TIMERS, _ -> 1000).toArray(Timer[]::new);
    node.storage.evictCache();
    node.executors.coldRead.setPaused(true);
    for (int count = 0; count < requestCount; count++) {
      sendCancellation(handles);
      node.runUntilIdle();
    }
  }

  private Timer prepareDelayed(long delayMs) {
    return new Timer(
        timers.producer.prepare(timers.newDelayedMessage("held", delayMs)),
        timers.startMs + delayMs);
  }

  private List<ErrorCode> cancelTimers(Timer... handles) {
    return awaitResults(sendCancellation(handles));
  }

  private Request sendCancellation(Timer... handles) {
    return node.sendRequest(
        connection, FrameType.CANCEL_TIMERS, new CancelTimersRequest(List.of(handles)));
  }

  private List<ErrorCode> awaitResults(Request request) {
    node.advanceMs(50);
    return connection
        .takeResponse(request)
        .orElseThrow()
        .decodeBody(CancelTimersResponse::decode)
        .results();
  }
}
