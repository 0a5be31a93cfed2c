package io.pomelo.broker.timer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.TimerCount;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.timer.CancelTimersRequest;
import io.pomelo.protocol.timer.CancelTimersRequest.Timer;
import io.pomelo.protocol.timer.CancelTimersResponse;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers that are cancelled, or whose topic is deleted, neither count nor keep disk space. */
final class DeadTimerTest {
  private static final long MONTH_MS = Duration.ofDays(30).toMillis();

  @AutoClose private final TimerFixture timers = new TimerFixture();
  private final BrokerFixture node = timers.node;

  @ParameterizedTest
  @ValueSource(longs = {600_000, 86_400_000})
  void countsOmitCancelledTimersOnceHoweverOftenTheyAreCancelled(long delayMs) {
    List<Timer> handles = timers.sendDelayed(10, _ -> delayMs);
    cancelTimers(handles.subList(0, 4));
    assertCount(6);

    cancelTimers(handles.subList(0, 4));
    node.publishCheckpoint();
    node.restart();
    node.advanceMs(1000);
    assertCount(6);

    node.deleteTopic(TimerFixture.TOPIC);
    node.advanceMs(200);
    assertCount(0);
  }

  @Test
  void referencesOmitDeadTimersBeyondTheMemoryOfOneScan() throws IOException {
    List<Long> livePositions = new ArrayList<>();
    for (int batch = 0; batch < 30; batch++) {
      List<Timer> handles = timers.sendDelayed(4000, _ -> MONTH_MS);
      livePositions.add(handles.removeLast().position());
      cancelTimers(handles);
    }

    assertThat(scanReferences()).containsExactlyInAnyOrderElementsOf(livePositions);
  }

  @Test
  void cancellationWithAnotherDueSecondKeepsTheTimerAndHidesNoLaterOne() throws IOException {
    List<Timer> handles = timers.sendDelayed(2, _ -> MONTH_MS);
    for (Timer handle : handles) {
      RecordingConnection connection = new RecordingConnection();
      Request request =
          node.sendRequest(
              connection,
              FrameType.CANCEL_TIMERS,
              new CancelTimersRequest(
                  List.of(new Timer(handle.position(), handle.deliverAtMs() + 1000))));
      node.advanceMs(20);
      assertThat(
              connection
                  .takeResponse(request)
                  .orElseThrow()
                  .decodeBody(CancelTimersResponse::decode)
                  .results())
          .containsExactly(ErrorCode.TIMER_NOT_FOUND);
    }
    cancelTimers(handles.subList(1, 2));
    node.advanceMs(15_000);

    assertThat(scanReferences()).containsExactly(handles.getFirst().position());
    timers.advanceTo(MONTH_MS + 2000);
    assertThat(timers.readBodies()).hasSize(1);
  }

  @Test
  void purgeReleasesTheLogAndKeepsTheOutcome() {
    List<Timer> handles = timers.sendDelayed(3000, index -> MONTH_MS + index * 10_000L);
    cancelTimers(handles);
    node.advanceMs(20_000);

    assertThat(getService().getPendingCount()).isZero();
    assertThat(getService().getLowestPendingPosition()).isEqualTo(Long.MAX_VALUE);
    cancelTimers(handles);
  }

  @Test
  void deletedTopicsTimersArePurged() {
    timers.sendDelayed(10_000, _ -> MONTH_MS);
    node.deleteTopic(TimerFixture.TOPIC);
    node.advanceMs(15_000);

    assertThat(getService().getPendingCount()).isZero();
  }

  @Test
  void deletedTopicsNearAndFiredTimersReleaseTheJournal() {
    timers.sendDelayed(4000, index -> 1 + index * 1000L);
    timers.advanceTo(3000);
    for (int batch = 0; batch < 50; batch++) {
      timers.sendDelayed(4000, _ -> MONTH_MS);
    }
    node.publishCheckpoint();
    long fullBytes = getService().getDiskBytes();

    node.deleteTopic(TimerFixture.TOPIC);
    advanceInSteps(15_000);

    assertThat(getService().getPendingCount()).isZero();
    assertThat(node.getBroker().needsCheckpoint()).isTrue();
    node.publishCheckpoint();
    assertThat(getService().getDiskBytes()).isLessThan(fullBytes / 4);
  }

  @Test
  void sweepKeepsBucketsThatHaveOneTimerOfAnotherTopic() {
    TopicMetadata keptTopic = node.createTopic("kept", 1);
    timers.sendDelayed(4000, index -> 600_000 + index % 2 * 1000L);
    timers.producer.send(
        TestMessage.of(keptTopic, "order", "live").withDeliverAtMs(timers.startMs + 600_000));
    node.deleteTopic(TimerFixture.TOPIC);
    advanceInSteps(15_000);
    assertThat(getService().getPendingCount()).isEqualTo(2001);

    timers.producer.send(
        TestMessage.of(keptTopic, "order", "later").withDeliverAtMs(timers.startMs + 601_000));
    node.publishCheckpoint();
    node.restart();
    timers.advanceTo(602_000);
    assertThat(node.readBodies("kept")).containsExactly("live", "later");
  }

  @Test
  void version1KeepsDeadTimersButDoesNotCountThem() throws IOException {
    node.log.setFormatVersion(FormatVersion.V1);
    cancelTimers(timers.sendDelayed(10, _ -> MONTH_MS));
    node.advanceMs(15_000);

    assertThat(scanReferences()).hasSize(10);
    assertCount(0);
  }

  private void advanceInSteps(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      node.advanceMs(10);
    }
  }

  private void cancelTimers(List<Timer> handles) {
    assertThat(
            node.executeRequest(
                    new RecordingConnection(),
                    FrameType.CANCEL_TIMERS,
                    new CancelTimersRequest(handles))
                .decodeBody(CancelTimersResponse::decode)
                .results())
        .containsOnly(ErrorCode.NONE);
  }

  private List<Long> scanReferences() throws IOException {
    List<Long> positions = new ArrayList<>();
    ReferenceScan scan = getService().scanReferences(0, Long.MAX_VALUE);
    while (scan.advanceScan(
            (position, _, _) -> positions.add(node.getBroker().getRecordIds().toId(position)))
        != ScanStatus.COMPLETE) {
      node.runUntilIdle();
    }
    return positions;
  }

  private void assertCount(long expectedCount) {
    List<MetricSample> samples = new ArrayList<>();
    getService().collectMetrics(samples);
    assertThat(samples).contains(MetricSample.ofCount(Metric.PENDING_TIMERS, expectedCount));
    assertThat(
            getService().countTimers(0, Long.MAX_VALUE, 9).stream()
                .mapToLong(TimerCount::count)
                .sum())
        .isEqualTo(expectedCount);
  }

  private TimerService getService() {
    return node.getBroker().getTimers();
  }
}
