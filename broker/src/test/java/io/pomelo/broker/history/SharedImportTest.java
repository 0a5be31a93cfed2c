package io.pomelo.broker.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.queue.QueueReads;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.index.ArchivedRows;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.StoredRows;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The children of a split share their parent's index entries in the group to which they move. */
class SharedImportTest {
  private static final String TOPIC = "orders";
  private static final int MESSAGE_COUNT = 20_000;

  @AutoClose private final BrokerCluster cluster = new BrokerCluster(3);
  private final QueueReads reads = new QueueReads(cluster);
  private final TopicMetadata topic = cluster.createTopic(TOPIC, TopicConfig.DEFAULT);
  private int sentCount;

  @Test
  @ExpectedFailure(bug = "move-after-split-multiplies-index", message = "imported entries")
  void historyTakesAtMostTwoEntriesForEachMessage() {
    sendMessages(MESSAGE_COUNT);
    cluster.splitEvenly(TOPIC, 32);

    assertMoveIsLinear(1);
  }

  @Test
  @ExpectedFailure(bug = "move-after-split-multiplies-index", message = "imported entries")
  void backlogTakesAtMostTwoEntriesForEachMessage() {
    subscribeAt(0);
    sendMessages(MESSAGE_COUNT);
    cluster.splitEvenly(TOPIC, 32);

    assertMoveIsLinear(1);
  }

  private void assertMoveIsLinear(int targetGroupId) {
    List<List<String>> expected = fetchMessages();

    cluster.moveQueues(TOPIC, HashRange.ALL, targetGroupId);
    awaitHistory(targetGroupId);

    assertThat(countImportedEntries(targetGroupId))
        .as("imported entries")
        .isBetween((long) sentCount, 2L * sentCount);
    assertThat(fetchMessages()).isEqualTo(expected);
  }

  private void subscribeAt(long offset) {
    cluster
        .getTopic(TOPIC)
        .listQueues()
        .forEach(
            queue ->
                reads.resetProgress(new SubscriptionId("billing", topic.topicId()), queue, offset));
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
