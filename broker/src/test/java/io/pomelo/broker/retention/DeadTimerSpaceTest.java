package io.pomelo.broker.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.timer.CancelTimersRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three replicas whose disk budget is full of timers. */
class DeadTimerSpaceTest {
  private final BrokerGroup brokers = new BrokerGroup();
  private final TopicMetadata reminders =
      brokers.createTopic(
          "reminders", TopicConfig.DEFAULT.withBacklogQuota(Long.MAX_VALUE, BacklogPolicy.REFUSE));
  private final String body = "x".repeat(8 << 10);

  @Test
  void cancellationsFreeTheDiskAndTheOtherTimersStillFire() {
    Duration delay = Duration.ofMinutes(20);
    List<CancelTimersRequest.Timer> timers = fillDiskWithTimers(delay);
    int keptCount = 0;
    for (int index = 0; index < timers.size(); index += 10) {
      keptCount++;
      brokers.executeRequest(
          new RecordingConnection(),
          FrameType.CANCEL_TIMERS,
          new CancelTimersRequest(timers.subList(index + 1, Math.min(index + 10, timers.size()))));
    }
    brokers.group.runFor(5000);

    brokers.sendTraffic(1);
    brokers.advanceWallClocks(delay);
    brokers.assertBodies(reminders, Collections.nCopies(keptCount, body));
  }

  @Test
  void deletingTheTopicFreesTheDisk() {
    fillDiskWithTimers(Duration.ofDays(30));
    ClusterMetadata metadata = brokers.getBroker().getMetadata();
    brokers
        .getBroker()
        .proposeMetadataUpdate(
            metadata.deleteTopic(reminders.name()).getUpdateSince(metadata.getVersion()));
    brokers.group.runFor(5000);

    brokers.sendTraffic(1);
    assertThat(brokers.getBroker().getTimers().getPendingCount()).isZero();
  }

  private List<CancelTimersRequest.Timer> fillDiskWithTimers(Duration delay) {
    List<CancelTimersRequest.Timer> timers = new ArrayList<>();
    long dueMs = brokers.getWallTimeMs() + delay.toMillis();
    try {
      while (true) {
        long position =
            brokers.producer.send(TestMessage.of(reminders, "a", body).withDeliverAtMs(dueMs));
        timers.add(new CancelTimersRequest.Timer(position, dueMs));
        brokers.group.runFor(10);
      }
    } catch (PomeloException refusal) {
      assertThat(refusal).hasMessageContaining("disk-budget allows");
    }
    return timers;
  }

  @Test
  void deletingTheTopicFreesTheLogOfNearTimersWithoutAShortage() {
    long dueMs = brokers.getWallTimeMs() + Duration.ofMinutes(10).toMillis();
    long endPosition = 0;
    while (endPosition < BrokerGroup.DISK_BUDGET_BYTES / 3) {
      brokers.producer.send(TestMessage.of(reminders, "a", body).withDeliverAtMs(dueMs));
      brokers.group.runFor(10);
      endPosition = brokers.group.awaitLeader().getStatus().endPosition();
    }

    ClusterMetadata metadata = brokers.getBroker().getMetadata();
    brokers
        .getBroker()
        .proposeMetadataUpdate(
            metadata.deleteTopic(reminders.name()).getUpdateSince(metadata.getVersion()));
    brokers.group.runFor(20_000);

    assertThat(brokers.group.getNodes())
        .allSatisfy(
            node ->
                assertThat(node.getStatus().startPosition())
                    .isGreaterThan(BrokerGroup.DISK_BUDGET_BYTES / 4));
  }
}
