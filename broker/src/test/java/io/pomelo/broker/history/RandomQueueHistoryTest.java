package io.pomelo.broker.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.broker.queue.QueueReads;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TransactionOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the queues of one topic with a model, through random splits, moves and expiry. */
class RandomQueueHistoryTest {
  private static final String TOPIC = "orders";
  private static final int GROUP_COUNT = 3;
  private static final long RETENTION_MS = 3_600_000;

  /** A message that the subscription has not acknowledged must stay. */
  private static final class SentMessage {
    final String key;
    final long offset;
    final long timeMs;
    final String body;
    boolean isAcknowledged;
    boolean hasExpired;

    SentMessage(String key, long offset, long timeMs, String body) {
      this.key = key;
      this.offset = offset;
      this.timeMs = timeMs;
      this.body = body;
    }
  }

  private final BrokerCluster cluster = new BrokerCluster(GROUP_COUNT);
  private final QueueReads reads = new QueueReads(cluster);
  private final List<SentMessage> messages = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("history.seeds", 10));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void queuesHaveTheirUnexpiredMessagesAfterEachStep(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    cluster.createTopic(TOPIC, new TopicConfig(RETENTION_MS, TransactionOrder.PREPARE));
    resetProgress(listQueues().getFirst(), 0);
    for (int step = 0; step < 50; step++) {
      QueueMetadata queue = listQueues().get(random.nextInt(listQueues().size()));
      BrokerFixture group = cluster.getGroup(random.nextInt(GROUP_COUNT));
      int otherGroupId = (queue.groupId() + 1 + random.nextInt(GROUP_COUNT - 1)) % GROUP_COUNT;
      switch (random.nextInt(10)) {
        case 0, 1 -> sendMessages(random);
        case 2 ->
            cluster.splitQueues(
                TOPIC, queue.hashRange().start() + queue.hashRange().getWidth() / 2);
        case 3, 4 -> cluster.moveQueue(TOPIC, queue, otherGroupId);
        case 5 ->
            resetProgress(
                queue, Math.min(getEndOffset(queue), random.nextLong(2 * getEndOffset(queue) + 1)));
        case 6 -> advanceTime(RETENTION_MS * 2 / 5);
        case 7 -> group.log.setFollowerBacklogDelayMs(random.nextInt(4) == 0 ? 0 : 101);
        case 8 -> group.publishCheckpoint();
        default -> group.restart();
      }
      listQueues().forEach(this::checkQueue);
      ScanComparison.assertScanAgreesWithCursors(
          cluster, queue.groupId(), new SplittableRandom(step));
    }

    cluster.listGroups().forEach(group -> group.log.setFollowerBacklogDelayMs(0));
    cluster.advanceUntil(
        () ->
            cluster.listGroups().stream()
                .allMatch(group -> group.getBroker().createReport().givenUpQueueCount() == 0));
    listQueues().forEach(this::checkQueue);
    listQueues().forEach(queue -> resetProgress(queue, getEndOffset(queue)));
    advanceTime(2 * RETENTION_MS);
    for (BrokerFixture group : cluster.listGroups()) {
      QueueTable queues = group.getBroker().getQueues();
      assertThat(queues.getLowestRecordPosition()).isEqualTo(Long.MAX_VALUE);
      assertThat(queues.getIndexStore().getMemoryBytes()).isZero();
    }
  }

  private void checkQueue(QueueMetadata queue) {
    List<TestEntry> records = reads.fetchRecords(queue);
    long firstOffset = records.isEmpty() ? Long.MAX_VALUE : records.getFirst().startOffset();
    long nowMs = cluster.getGroup(0).getWallTimeMs();
    List<TestEntry> expected = new ArrayList<>();
    for (SentMessage message : listMessages(queue)) {
      if (message.offset >= firstOffset) {
        assertThat(message.hasExpired).as("offset %d had expired", message.offset).isFalse();
        expected.add(TestEntry.ofRecord(queue.queueId(), message.offset, message.body));
      } else if (!message.hasExpired) {
        assertThat(message.isAcknowledged).as("offset %d is acknowledged", message.offset).isTrue();
        assertThat(nowMs - message.timeMs).isGreaterThan(RETENTION_MS);
        message.hasExpired = true;
      }
    }
    assertThat(records).isEqualTo(expected);
    assertThat(reads.getLag(queue.groupId(), "billing"))
        .isEqualTo(
            listQueues().stream()
                .filter(other -> other.groupId() == queue.groupId())
                .flatMap(other -> listMessages(other).stream())
                .filter(message -> !message.isAcknowledged && !message.hasExpired)
                .count());
  }

  private void sendMessages(SplittableRandom random) {
    List<Long> delaysMs = new ArrayList<>();
    for (BrokerFixture group : cluster.listGroups()) {
      delaysMs.add(group.log.getFollowerBacklogDelayMs());
      group.log.setFollowerBacklogDelayMs(0);
    }
    List<TestProducer> producers =
        cluster.listGroups().stream().map(group -> group.newProducer("")).toList();
    for (int count = random.nextInt(1, 40); count > 0; count--) {
      String key = "key-" + random.nextInt(12);
      QueueMetadata queue = cluster.routeKey(TOPIC, key);
      String body = messages.size() + " ".repeat(random.nextInt(3000));
      messages.add(
          new SentMessage(key, getEndOffset(queue), cluster.getGroup(0).getWallTimeMs(), body));
      producers.get(queue.groupId()).send(TestMessage.of(cluster.getTopic(TOPIC), key, body));
    }
    cluster
        .listGroups()
        .forEach(group -> group.log.setFollowerBacklogDelayMs(delaysMs.removeFirst()));
  }

  private void advanceTime(long durationMs) {
    cluster.jumpMs(durationMs);
    for (int count = 0; count < 120; count++) {
      cluster.jumpMs(100);
    }
  }

  private void resetProgress(QueueMetadata queue, long offset) {
    reads.resetProgress(
        new SubscriptionId("billing", cluster.getTopic(TOPIC).topicId()), queue, offset);
    listMessages(queue).forEach(message -> message.isAcknowledged = message.offset < offset);
  }

  private List<SentMessage> listMessages(QueueMetadata queue) {
    return messages.stream()
        .filter(message -> cluster.routeKey(TOPIC, message.key).index() == queue.index())
        .toList();
  }

  private List<QueueMetadata> listQueues() {
    return cluster.getTopic(TOPIC).listQueues();
  }

  private long getEndOffset(QueueMetadata queue) {
    return cluster
        .getGroup(queue.groupId())
        .getBroker()
        .getQueues()
        .getIndexStore()
        .getEndOffset(queue.queueId());
  }
}
