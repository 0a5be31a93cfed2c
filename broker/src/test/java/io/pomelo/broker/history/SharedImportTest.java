package io.pomelo.broker.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.queue.QueueReads;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.index.ArchivedRows;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.StoredRows;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The children of a split share their parent's index entries in the group to which they move. */
class SharedImportTest {
  private static final String TOPIC = "orders";
  private static final int GROUP_COUNT = 3;
  private static final int MESSAGE_COUNT = 20_000;

  @AutoClose private final BrokerCluster cluster = new BrokerCluster(GROUP_COUNT);
  private final QueueReads reads = new QueueReads(cluster);
  private final TopicMetadata topic = cluster.createTopic(TOPIC, TopicConfig.DEFAULT);
  private int sentCount;

  @Test
  void historyTakesAtMostTwoEntriesForEachMessage() {
    sendMessages(MESSAGE_COUNT);
    cluster.splitEvenly(TOPIC, 32);

    assertMoveIsLinear(1, 2);
  }

  @Test
  void backlogTakesAtMostTwoEntriesForEachMessage() {
    resetProgress(topic.listQueues().getFirst(), 0);
    sendMessages(MESSAGE_COUNT);
    cluster.splitEvenly(TOPIC, 32);

    assertMoveIsLinear(1, 2);
  }

  @Test
  void siblingsWithDifferentProgressShareTheirHistoryAndTheirBacklog() {
    sendMessages(MESSAGE_COUNT);
    List<QueueMetadata> queues = cluster.splitEvenly(TOPIC, 32).listQueues();
    queues.forEach(queue -> resetProgress(queue, MESSAGE_COUNT - 600L * queue.index()));

    assertMoveIsLinear(1, 3);
  }

  @Test
  void repeatedSplitsAndMovesAddNoEntries() {
    for (int queueCount = 4; queueCount <= 64; queueCount *= 4) {
      sendMessages(6000);
      cluster.splitEvenly(TOPIC, queueCount);
    }

    assertMoveIsLinear(1, 2);
    cluster.getGroup(1).publishCheckpoint();
    cluster.getGroup(1).restart();
    assertMoveIsLinear(2, 2);
  }

  @Test
  void childrenOfAMovedQueueShareTheCopyOfItsHistory() {
    sendMessages(MESSAGE_COUNT);
    setCopyPaused(1, true);
    cluster.moveQueues(TOPIC, HashRange.ALL, 1);
    cluster.splitEvenly(TOPIC, 32);
    List<List<String>> expected = fetchMessages();

    setCopyPaused(1, false);
    awaitHistory(1);

    assertThat(countImportedEntries(1)).isBetween((long) sentCount, 2L * sentCount);
    assertThat(fetchMessages()).isEqualTo(expected);
  }

  @Test
  @ExpectedFailure(bug = "move-after-split-multiplies-index", message = "imported entries")
  void historyThatIsReadThroughAFormerOwnerIsSharedToo() {
    sendMessages(2000);
    cluster.splitEvenly(TOPIC, 8);
    setCopyPaused(1, true);
    cluster.moveQueues(TOPIC, HashRange.ALL, 1);

    assertMoveIsLinear(2, 2);
  }

  @Test
  void targetBelowFormatVersion5CopiesEachQueueAlone() {
    cluster.getGroup(1).log.setFormatVersion(FormatVersion.V4);
    sendMessages(2000);
    cluster.splitEvenly(TOPIC, 8).listQueues().forEach(queue -> resetProgress(queue, 1000));

    assertMoveIsLinear(1, 8);

    assertThat(countImportedEntries(1)).isGreaterThan(7L * sentCount);
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("history.seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void onlySendsChangeTheMessagesAndEachScanAgreesWithTheCursors(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> expected = List.of();
    for (int step = 0; step < 40; step++) {
      List<QueueMetadata> queues = cluster.getTopic(TOPIC).listQueues();
      QueueMetadata queue = queues.get(random.nextInt(queues.size()));
      int groupId = random.nextInt(GROUP_COUNT);
      switch (step == 0 ? 0 : random.nextInt(9)) {
        case 0, 1 -> {
          sendToQueue(queue, random);
          assertThat(listAllMessages()).containsAll(expected);
          expected = listAllMessages();
        }
        case 2, 3 -> {
          int childCount = random.nextInt(2, 6);
          cluster.splitQueues(
              TOPIC,
              IntStream.range(1, childCount)
                  .mapToObj(index -> queue.hashRange().getPartStart(index, childCount))
                  .toArray(Long[]::new));
        }
        case 4, 5 -> moveNeighbors(queue, random);
        case 6 -> queues.forEach(other -> resetProgress(other, random.nextLong(getEnd(other) + 1)));
        case 7 -> setCopyPaused(groupId, random.nextBoolean());
        default -> {
          cluster.getGroup(groupId).publishCheckpoint();
          cluster.getGroup(groupId).restart();
        }
      }
      cluster.advanceMs(random.nextInt(700));
      assertThat(listAllMessages()).as("step %d", step).isEqualTo(expected);
      ScanComparison.assertScanAgreesWithCursors(cluster, groupId, random);
    }
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      setCopyPaused(groupId, false);
    }
    IntStream.range(0, GROUP_COUNT).forEach(this::awaitHistory);
    assertThat(listAllMessages()).isEqualTo(expected);
  }

  /** A few messages have no key, or that of another queue, as from a queue selector. */
  private void sendToQueue(QueueMetadata queue, SplittableRandom random) {
    setCopyPaused(queue.groupId(), false);
    TopicMetadata current = cluster.getTopic(TOPIC);
    List<TestMessage> messages = new ArrayList<>();
    for (int count = 0; count < 2000 && messages.size() < 150; count++) {
      String key = random.nextInt(100) == 0 ? "" : "key-" + random.nextInt();
      long routingHash = KeyHash.getRoutingHash(KeyHash.hashKey(key.getBytes(UTF_8)));
      if (key.isEmpty() || queue.hashRange().contains(routingHash) || random.nextInt(200) == 0) {
        messages.add(TestMessage.of(current, key, "m" + sentCount++).withQueueId(queue.queueId()));
      }
    }
    // A key that has left the queue for another group is rejected.
    var _ =
        cluster
            .getGroup(queue.groupId())
            .newProducer("")
            .sendBatch(messages.toArray(TestMessage[]::new));
  }

  /** Moves {@code queue} with the next queues of its shard. */
  private void moveNeighbors(QueueMetadata queue, SplittableRandom random) {
    HashRange hashes = queue.hashRange();
    for (int count = random.nextInt(12); count > 0 && hashes.end() < HashRange.ALL.end(); count--) {
      QueueMetadata next =
          cluster
              .getTopic(TOPIC)
              .listOpenQueues(new HashRange(hashes.end(), hashes.end() + 1))
              .getFirst();
      hashes = next.shardId() == queue.shardId() ? hashes.extendTo(next.hashRange()) : hashes;
    }
    cluster.moveQueues(TOPIC, hashes, (queue.groupId() + random.nextInt(1, 3)) % GROUP_COUNT);
  }

  private List<String> listAllMessages() {
    return fetchMessages().stream().flatMap(List::stream).sorted().toList();
  }

  private long getEnd(QueueMetadata queue) {
    return getIndexStore(queue.groupId()).getEndOffset(queue.queueId());
  }

  private void setCopyPaused(int groupId, boolean isPaused) {
    cluster.getGroup(groupId).log.setFollowerBacklogDelayMs(isPaused ? 101 : 0);
  }

  private void assertMoveIsLinear(int targetGroupId, long maxFactor) {
    List<List<String>> expected = fetchMessages();

    cluster.moveQueues(TOPIC, HashRange.ALL, targetGroupId);
    awaitHistory(targetGroupId);

    assertThat(countImportedEntries(targetGroupId))
        .as("imported entries")
        .isBetween((long) sentCount, maxFactor * sentCount);
    assertThat(fetchMessages()).isEqualTo(expected);
  }

  private void resetProgress(QueueMetadata queue, long offset) {
    reads.resetProgress(new SubscriptionId("billing", topic.topicId()), queue, offset);
  }

  private void sendMessages(int count) {
    TopicMetadata current = cluster.getTopic(TOPIC);
    TestProducer producer =
        cluster.getGroup(current.queueRanges().getFirst().groupId()).newProducer("");
    for (int endCount = sentCount + count; sentCount < endCount; sentCount += 500) {
      producer.send(
          IntStream.range(sentCount, sentCount + 500)
              .mapToObj(number -> TestMessage.of(current, "key-" + number, "m" + number))
              .toArray(TestMessage[]::new));
    }
  }

  /** Returns the offset and the body of each message, by queue. */
  private List<List<String>> fetchMessages() {
    return cluster.getTopic(TOPIC).listQueues().stream()
        .map(
            queue ->
                reads.fetchRecords(queue).stream()
                    .map(entry -> entry.startOffset() + ":" + entry.body())
                    .toList())
        .toList();
  }

  private void awaitHistory(int groupId) {
    cluster.advanceUntil(() -> getIndexStore(groupId).listRemoteQueueIds().isEmpty());
  }

  private long countImportedEntries(int groupId) {
    StoredRows rows = getIndexStore(groupId).getStoredRows();
    return IntStream.range(0, rows.getStreamLimit())
        .filter(ArchivedRows::isImported)
        .mapToLong(rows::getEndOffset)
        .sum();
  }

  private QueueIndexStore getIndexStore(int groupId) {
    return cluster.getGroup(groupId).getBroker().getQueues().getIndexStore();
  }
}
