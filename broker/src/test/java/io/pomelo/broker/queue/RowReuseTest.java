package io.pomelo.broker.queue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.protocol.producer.ProduceResponse;
import io.pomelo.storage.index.IndexReads;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowReuseTest {
  private static final int REUSED_QUEUE_ID = QueueIds.of(700, 0);

  /** The small budget moves index entries into files. */
  @AutoClose
  private final BrokerFixture fixture = new BrokerFixture(new BrokerOptions(4L << 20, 1L << 40));

  private final TestProducer producer = fixture.newProducer("checkout");
  private final TopicMetadata deleted = fixture.createTopic("deleted", 1);

  @ParameterizedTest
  @ValueSource(ints = {3, 40_000})
  void queueInAReusedRowStartsEmptyAtOffsetZero(int messageCount) {
    sendNumbers(deleted, "old", messageCount);
    fixture.publishCheckpoint();
    TopicMetadata created = replaceTopic();
    List<String> expected = sendNumbers(created, "new", messageCount);

    for (int round = 0; round < 2; round++) {
      fixture.restart();
      QueueIndexStore index = fixture.getBroker().getQueues().getIndexStore();
      assertThat(fixture.readBodies("created")).isEqualTo(expected);
      assertThat(index.getStartOffset(REUSED_QUEUE_ID)).isZero();
      assertThat(index.getEndOffset(REUSED_QUEUE_ID)).isEqualTo(messageCount);
      assertThat(IndexReads.startRead(index, 0, 0, 10))
          .satisfies(
              read -> {
                fixture.runUntilIdle();
                assertThat(read.resultNow().getCount()).isZero();
              });
      assertThat(fixture.getBroker().getQueues().getRowLimit()).isEqualTo(1);
      fixture.publishCheckpoint();
    }
  }

  @Test
  void nothingOfADeletedQueueReachesTheQueueInItsRow() {
    TestMember oldMember = TestMember.joinGroup(fixture, "stock", 1, deleted);
    producer.send(
        TestMessage.of(deleted, "a", "timer").withDeliverAtMs(fixture.getWallTimeMs() + 500));
    long transaction = producer.prepare(TestMessage.of(deleted, "a", "half"));
    producer.send(TestMessage.of(deleted, "a", "waiting"));
    TopicMetadata created = replaceTopic();
    TestMember member = TestMember.joinGroup(fixture, "stock", 1, created);
    producer.send(TestMessage.of(created, "a", "new"));

    assertThat(producer.sendBatch(TestMessage.of(deleted, "b", "stale")).rejections())
        .extracting(ProduceResponse.Rejection::errorCode)
        .containsExactly(ErrorCode.QUEUE_SEALED);
    producer.commit(transaction);
    fixture.advanceMs(1000);

    assertThat(fixture.readBodies("created")).containsExactly("new");
    assertThat(oldMember.commitProgress(0, 0)).containsExactly(0);
    assertThat(member.commitProgress(REUSED_QUEUE_ID, 1)).isEmpty();
  }

  @Test
  void messageOfADeletedQueueIsNotLocatedInALaterQueueWithItsId() {
    long recordId = producer.send(TestMessage.of(deleted, "a", "old"));
    fixture.deleteTopic("deleted");
    fixture.setNextQueueId(0);
    fixture.createTopic("created", 1);

    assertThat(
            fixture
                .executeRequest(
                    new RecordingConnection(),
                    FrameType.LOCATE_MESSAGE,
                    new LocateMessageRequest(recordId))
                .errorCode())
        .isEqualTo(ErrorCode.MESSAGE_NOT_FOUND);
  }

  @Test
  void oneUpdateMayRemoveASealedQueueAndGiveItsRowToAnotherTopic() {
    TestMember.joinGroup(fixture, "stock", 1, deleted);
    fixture.setNextQueueId(2);
    TopicMetadata another = fixture.createTopic("another", 1);
    TestMember.joinGroup(fixture, "stock", 1, another);
    fixture.updateMetadata(replaceQueue(fixture.getBroker().getMetadata(), deleted, 1));

    fixture.updateMetadata(
        replaceQueue(
            fixture.getBroker().getMetadata().removeSealedRanges(_ -> true),
            another,
            REUSED_QUEUE_ID));

    producer.send(
        TestMessage.of(fixture.getBroker().getMetadata().getTopic("another"), "a", "new"));
    assertThat(fixture.readBodies("another")).containsExactly("new");
    assertThat(fixture.getBroker().getConsumers().getLowestUnacknowledgedOffset(REUSED_QUEUE_ID))
        .isZero();
    assertThat(fixture.getBroker().getQueues().findTopic(0)).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingOfADeletedQueueReachesALaterQueueWithItsId(boolean restoresCheckpoint) {
    producer.send(TestMessage.of(deleted, "b", "old"));
    producer.send(
        TestMessage.of(deleted, "a", "timer").withDeliverAtMs(fixture.getWallTimeMs() + 5000));
    long transaction = producer.prepare(TestMessage.of(deleted, "a", "half"));
    producer.send(TestMessage.of(deleted, "a", "waiting"));
    fixture.updateMetadata(replaceQueue(fixture.getBroker().getMetadata(), deleted, 1));
    fixture.deleteTopic("deleted");
    fixture.setNextQueueId(0);
    TopicMetadata created = fixture.createTopic("created", 1);
    if (restoresCheckpoint) {
      fixture.publishCheckpoint();
    }
    fixture.restart();

    producer.setRequiredMetadataVersion(deleted.layoutVersion());
    assertThat(producer.sendBatch(TestMessage.of(deleted, "c", "stale")).rejections())
        .extracting(ProduceResponse.Rejection::errorCode)
        .containsExactly(ErrorCode.QUEUE_SEALED);
    producer.setRequiredMetadataVersion(created.layoutVersion());
    producer.send(TestMessage.of(created, "b", "new"));
    producer.send(
        TestMessage.of(created, "b", "new timer").withDeliverAtMs(fixture.getWallTimeMs() + 500));
    producer.commit(transaction);
    fixture.advanceMs(6000);

    assertThat(fixture.readBodies("created")).containsExactly("new", "new timer");
    assertThat(fixture.getBroker().getQueues().getIndexStore().getEndOffset(0)).isEqualTo(2);
  }

  /** A restored group skips the versions between a queue's seal and the reuse of its id. */
  @Test
  void oneUpdateMayReplaceAQueueByOneOfItsTopicWithTheSameId() {
    // From format version 4 no queue is sealed, and the same update is a split.
    fixture.log.setFormatVersion(FormatVersion.V3);
    TopicMetadata stock =
        fixture.createTopic(
            "stock",
            1,
            new TopicConfig(TopicConfig.DEFAULT.retentionMs(), TransactionOrder.COMMIT));
    int queueId = stock.queueRanges().getFirst().firstQueueId();
    String key =
        IntStream.range(0, 100)
            .mapToObj(number -> "key-" + number)
            .filter(
                candidate ->
                    HashRange.ALL
                        .getPart(1, 2)
                        .contains(
                            KeyHash.getRoutingHash(KeyHash.hashKey(candidate.getBytes(UTF_8)))))
            .findFirst()
            .orElseThrow();
    TestMember member = TestMember.joinGroup(fixture, "stock", 1, stock);
    sendNumbers(stock, "old", 3);
    assertThat(member.commitProgress(queueId, 3)).isEmpty();
    long transaction = producer.prepare(TestMessage.of(stock, key, "half"));
    ClusterMetadata metadata =
        replaceQueue(fixture.getBroker().getMetadata(), stock, 9).removeSealedRanges(_ -> true);
    TopicMetadata replaced = metadata.getTopic("stock");
    QueueRange successors = new QueueRange(BrokerFixture.GROUP_ID, queueId, 2, HashRange.ALL);

    fixture.updateMetadata(
        metadata
            .changeLayouts(
                List.of(
                    replaced.createLayoutChange(
                        metadata.getVersion() + 1, replaced.queueRanges(), List.of(successors))))
            .removeSealedRanges(_ -> true));
    producer.commit(transaction);

    assertThat(fixture.getBroker().getQueues().getIndexStore().getEndOffset(queueId + 1))
        .as("end offset of the key's queue")
        .isEqualTo(1);
    assertThat(fixture.readBodies("stock")).containsExactly("half");
    assertThat(fixture.getBroker().getConsumers().getLowestUnacknowledgedOffset(queueId))
        .as("progress in the new queue")
        .isZero();
  }

  @Test
  void subscriptionKeepsItsProgressWhenATopicHasDescendingIds() {
    TopicMetadata created = replaceTopic();
    TestMember member = TestMember.joinGroup(fixture, "stock", 1, created);
    sendNumbers(created, "first", 3);
    assertThat(member.commitProgress(REUSED_QUEUE_ID, 2)).isEmpty();

    for (int queueId = 1; queueId <= 3; queueId++) {
      ClusterMetadata metadata = fixture.getBroker().getMetadata();
      fixture.updateMetadata(replaceQueue(metadata, metadata.getTopic("created"), queueId));
    }

    assertThat(fixture.getBroker().getConsumers().getLowestUnacknowledgedOffset(REUSED_QUEUE_ID))
        .isEqualTo(2);
  }

  private static ClusterMetadata replaceQueue(
      ClusterMetadata metadata, TopicMetadata topic, int queueId) {
    QueueRange successor = new QueueRange(BrokerFixture.GROUP_ID, queueId, 1, HashRange.ALL);
    return metadata.changeLayouts(
        List.of(
            topic.createLayoutChange(
                metadata.getVersion() + 1, topic.queueRanges(), List.of(successor))));
  }

  private TopicMetadata replaceTopic() {
    fixture.deleteTopic("deleted");
    fixture.setNextQueueId(REUSED_QUEUE_ID);
    return fixture.createTopic("created", 1);
  }

  private List<String> sendNumbers(TopicMetadata topic, String prefix, int count) {
    List<String> bodies = IntStream.range(0, count).mapToObj(number -> prefix + number).toList();
    bodies.stream()
        .map(body -> TestMessage.of(topic, "", body))
        .gather(Gatherers.windowFixed(1000))
        .forEach(batch -> producer.send(batch.toArray(TestMessage[]::new)));
    return bodies;
  }

  @Test
  void deletionShortensTheArraysWithoutDisturbingTheRemainingQueues() {
    TopicMetadata large = fixture.createTopic("large", 5000);
    producer.send(TestMessage.of(large, "", "last").withQueueId(5000));
    List<String> expected = new ArrayList<>(sendNumbers(deleted, "before", 20_000));

    fixture.deleteTopic("large");

    assertThat(fixture.getBroker().getQueues().getRowLimit()).isEqualTo(1);
    assertThat(fixture.getBroker().getQueues().hasRetainedMessages(5000)).isFalse();
    expected.addAll(sendNumbers(deleted, "after", 20_000));
    fixture.publishCheckpoint();
    fixture.restart();
    assertThat(fixture.readBodies("deleted")).isEqualTo(expected);
  }
}
