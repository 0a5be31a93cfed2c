package io.pomelo.broker.queue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.consumer.TestStream;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.inspection.MessageLocation;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.LayoutEditor;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueueSplitTest {
  private static final String TOPIC = "orders";
  private static final long QUARTER = KeyHash.ROUTING_HASH_COUNT / 4;
  private static final long RETENTION_MS = 60_000;
  private static final TopicConfig CONFIG = new TopicConfig(RETENTION_MS, TransactionOrder.PREPARE);

  /** The index then has 128 KiB of memory, so that a few thousand entries reach its files. */
  private static final BrokerOptions SMALL_OPTIONS = new BrokerOptions(1 << 20, 1L << 40);

  private static final String LOW_KEY = findKey(0);
  private static final String HIGH_KEY = findKey(3);

  private BrokerCluster cluster = new BrokerCluster(1);
  private BrokerFixture fixture = cluster.getGroup(0);
  private QueueReads reads = new QueueReads(cluster);
  private int messageCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V3, FormatVersion.V4})
  void eachChildHasItsKeysOfAllGenerationsAtTheirOffsets(int firstVersion) {
    replaceCluster(SMALL_OPTIONS, firstVersion);
    TopicMetadata original = cluster.createTopic(TOPIC, CONFIG);
    List<TestMessage> sent = sendMessages(original, 6000);
    upgradeGroup();
    long logEnd = fixture.log.getEndPosition();
    cluster.splitQueues(TOPIC, 2 * QUARTER);
    assertThat(fixture.log.getEndPosition() - logEnd).as("log bytes of the split").isLessThan(1000);
    // This producer does not know of the splits.
    sent.addAll(sendMessages(original, 500));
    fixture.publishCheckpoint();
    cluster.splitQueues(TOPIC, QUARTER, 3 * QUARTER);
    sent.addAll(sendMessages(cluster.getTopic(TOPIC), 500));

    for (int round = 0; round < 3; round++) {
      for (QueueMetadata queue : listQueues()) {
        List<String> expected = selectBodies(sent, queue);
        assertThat(reads.fetchBodies(queue)).isEqualTo(expected);
        assertThat(streamBodies(queue)).isEqualTo(expected);
        assertThat(reads.searchBodies(queue, "", 0, Long.MAX_VALUE)).isEqualTo(expected);
        assertThat(reads.fetchRecords(queue))
            .filteredOn(entry -> entry.startOffset() < 6000)
            .allSatisfy(entry -> assertThat(entry.body()).isEqualTo("m" + entry.startOffset()));
      }
      if (round == 1) {
        fixture.publishCheckpoint();
      }
      fixture.restart();
      fixture.storage.evictCache();
    }
  }

  @Test
  void groupThatSkipsVersionsFindsEachParent() {
    List<TestMessage> sent = sendMessages(cluster.createTopic(TOPIC, CONFIG), 100);
    ClusterMetadata metadata = cluster.getMetadata();
    for (int quarter = 1; quarter <= 3; quarter++) {
      int queueId = quarter;
      metadata =
          new LayoutEditor(metadata)
              .splitQueues(TOPIC, new TreeSet<>(List.of(quarter * QUARTER)), (_, _) -> queueId)
              .build();
    }

    cluster.publishMetadata(metadata);

    assertThat(listQueues())
        .hasSize(4)
        .allSatisfy(
            queue -> assertThat(reads.fetchBodies(queue)).isEqualTo(selectBodies(sent, queue)));
  }

  @Test
  void messagesThatASelectorHasPlacedStayInTheirQueue() {
    cluster.createTopic(TOPIC, CONFIG);
    TopicMetadata halves = cluster.splitQueues(TOPIC, 2 * QUARTER);
    TestProducer producer = fixture.newProducer("");
    producer.send(
        TestMessage.of(halves, "", "keyless in 0").withQueueId(0),
        TestMessage.of(halves, "", "keyless in 1").withQueueId(1),
        TestMessage.of(halves, LOW_KEY, "other key in 1").withQueueId(1));

    cluster.splitQueues(TOPIC, QUARTER, 3 * QUARTER);
    producer.send(TestMessage.of(halves, "", "later in 1").withQueueId(1));

    assertThat(listQueues().stream().map(reads::fetchBodies))
        .containsExactly(
            List.of("keyless in 0"),
            List.of("keyless in 1", "other key in 1", "later in 1"),
            List.of(),
            List.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V3, FormatVersion.V4})
  void timersFireIntoTheChildOfTheirKey(int firstVersion) {
    replaceCluster(BrokerFixture.DEFAULT_OPTIONS, firstVersion);
    TopicMetadata topic = cluster.createTopic(TOPIC, CONFIG);
    long dueMs = fixture.getWallTimeMs() + 10_000;
    List<TestMessage> timers =
        createMessages(topic, 5000).stream().map(timer -> timer.withDeliverAtMs(dueMs)).toList();
    sendAll(timers);
    upgradeGroup();
    cluster.splitQueues(TOPIC, QUARTER, 2 * QUARTER);
    fixture.publishCheckpoint();
    fixture.restart();
    fixture.storage.evictCache();

    cluster.advanceUntil(() -> fixture.getBroker().getTimers().getPendingCount() == 0);

    for (QueueMetadata queue : listQueues()) {
      assertThat(reads.fetchBodies(queue)).isEqualTo(selectBodies(timers, queue));
      assertThat(getIndexStore().getEndOffset(queue.queueId()))
          .isEqualTo(selectBodies(timers, queue).size());
    }
  }

  @Test
  void openTransactionHoldsOnlyItsKeyAcrossSplits() {
    TopicMetadata original = cluster.createTopic(TOPIC, CONFIG);
    TestProducer payments = fixture.newProducer("payments");
    TestProducer producer = fixture.newProducer("");
    long transaction = payments.prepare(TestMessage.of(original, HIGH_KEY, "created"));
    producer.send(TestMessage.of(original, HIGH_KEY, "before the split"));
    TopicMetadata halves = cluster.splitQueues(TOPIC, 2 * QUARTER);
    producer.send(
        TestMessage.of(halves, HIGH_KEY, "to the child"),
        TestMessage.of(halves, findKey(2), "other"));
    fixture.publishCheckpoint();
    fixture.restart();
    TopicMetadata thirds = cluster.splitQueues(TOPIC, 3 * QUARTER);
    fixture.newProducer("").send(TestMessage.of(thirds, HIGH_KEY, "to the grandchild"));
    assertThat(fixture.readBodies(TOPIC)).containsExactly("other");

    assertThat(fixture.newProducer("payments").commit(transaction)).isEqualTo(ErrorCode.NONE);

    assertThat(reads.fetchBodies(cluster.routeKey(TOPIC, HIGH_KEY)))
        .containsExactly("created", "before the split", "to the child", "to the grandchild");
  }

  @Test
  void heldMessagesOfASplitTopicAreDroppedAfterItsDeletion() {
    cluster.createTopic(TOPIC, CONFIG);
    TopicMetadata halves = cluster.splitQueues(TOPIC, 2 * QUARTER);
    long transaction =
        fixture.newProducer("payments").prepare(TestMessage.of(halves, HIGH_KEY, "created"));
    fixture.newProducer("").send(TestMessage.of(halves, HIGH_KEY, "paid"));
    cluster.publishMetadata(cluster.getMetadata().deleteTopic(TOPIC));
    cluster.setNextQueueId(0, 1);
    cluster.createTopic("refunds", CONFIG);
    fixture.publishCheckpoint();
    fixture.restart();

    assertThat(fixture.newProducer("payments").commit(transaction)).isEqualTo(ErrorCode.NONE);
    cluster.createTopic("returns", CONFIG);

    assertThat(fixture.readBodies("refunds")).isEmpty();
    assertThat(fixture.getBroker().getTransactions().getUsedBytes()).isZero();
    assertThat(fixture.getBroker().getQueues().getResolver().hasSplitQueues()).isFalse();
    assertThat(getIndexStore().countLayoutElements()).isZero();
  }

  @Test
  void refusedSendToTheParentStopsItsKeyInTheChild() {
    TopicMetadata original = cluster.createTopic(TOPIC, CONFIG);
    TopicMetadata halves = cluster.splitQueues(TOPIC, 2 * QUARTER);

    assertThat(
            fixture
                .newProducer("")
                .sendBatch(
                    TestMessage.of(original, HIGH_KEY, "refused").withDeliverAtMs(1L << 42),
                    TestMessage.of(halves, HIGH_KEY, "later"))
                .rejections())
        .extracting(rejection -> rejection.errorCode())
        .containsExactly(ErrorCode.LIMIT_EXCEEDED, ErrorCode.PREDECESSOR_REJECTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V3, FormatVersion.V4})
  void lagCountsEachInheritedMessageOnce(int firstVersion) {
    replaceCluster(SMALL_OPTIONS, firstVersion);
    TopicMetadata topic = cluster.createTopic(TOPIC, CONFIG);
    List<TestMessage> sent = sendMessages(topic, 9000);
    reads.resetProgress(
        new SubscriptionId("billing", topic.topicId()), listQueues().getFirst(), 1000);
    upgradeGroup();
    cluster.splitQueues(TOPIC, QUARTER, 2 * QUARTER);
    assertThat(reads.getLag(0, "billing")).isEqualTo(8000);

    QueueMetadata child = listQueues().getLast();
    reads.resetProgress(new SubscriptionId("billing", topic.topicId()), child, 9000);
    cluster.splitQueues(TOPIC, QUARTER / 2);
    sendMessages(topic, 10);

    assertThat(reads.getLag(0, "billing"))
        .isEqualTo(8010 - selectBodies(sent.subList(1000, 9000), child).size());
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V3, FormatVersion.V4})
  void quotaCountsEachInheritedMessageOnce(int firstVersion) {
    replaceCluster(BrokerFixture.DEFAULT_OPTIONS, firstVersion);
    TopicMetadata topic =
        cluster.createTopic(TOPIC, CONFIG.withBacklogQuota(1 << 20, BacklogPolicy.REFUSE));
    reads.resetProgress(new SubscriptionId("billing", topic.topicId()), listQueues().getFirst(), 0);
    // 60 bytes each, so two thirds of the quota.
    sendMessages(topic, 11_500);
    cluster.advanceMs(3000);
    upgradeGroup();

    cluster.splitQueues(TOPIC, QUARTER, 2 * QUARTER, 3 * QUARTER);
    cluster.advanceMs(12_000);
    sendMessages(topic, 1);

    fixture.newProducer("").send(TestMessage.of(topic, LOW_KEY, "x".repeat(400_000)));
    cluster.advanceMs(12_000);
    assertThat(fixture.newProducer("").sendBatch(TestMessage.of(topic, LOW_KEY, "x")).rejections())
        .extracting(rejection -> rejection.errorCode())
        .containsExactly(ErrorCode.BACKLOG_QUOTA_EXCEEDED);
  }

  @Test
  void sharedIndexLivesUntilEveryChildHasExpiredItAndKeepsNoLaterFile() {
    replaceCluster(SMALL_OPTIONS, FormatVersion.V4);
    TopicMetadata topic = cluster.createTopic(TOPIC, CONFIG);
    SubscriptionId subscription = new SubscriptionId("billing", topic.topicId());
    reads.resetProgress(subscription, listQueues().getFirst(), 0);
    List<TestMessage> sent = sendMessages(topic, 8000);
    cluster.splitQueues(TOPIC, 2 * QUARTER);
    QueueMetadata first = listQueues().getFirst();
    QueueMetadata second = listQueues().getLast();
    sendAll(Stream.generate(() -> TestMessage.of(topic, LOW_KEY, "later")).limit(40_000).toList());
    long fullBytes = getIndexStore().getDiskBytes();

    reads.resetProgress(subscription, first, 48_000);
    expireOldMessages();

    assertThat(reads.fetchBodies(first)).isEmpty();
    assertThat(reads.fetchBodies(second)).isEqualTo(selectBodies(sent, second));
    assertThat(getIndexStore().getDiskBytes()).isLessThan(fullBytes - 30_000 * 40);
    fixture.restart();
    assertThat(reads.fetchBodies(second)).isEqualTo(selectBodies(sent, second));

    reads.resetProgress(subscription, second, 8000);
    expireOldMessages();

    assertThat(reads.fetchBodies(second)).isEmpty();
    assertThat(getIndexStore().getLayout(second.queueId()).parts()).isEmpty();
    assertThat(getIndexStore().getStoredRows().locateEntry(0, 0).getFileName())
        .hasToString("index");
    assertThat(fixture.getBroker().getQueues().getLowestRecordPosition()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void childPassesALongRunOfItsSiblingInFewEntries() {
    TopicMetadata topic = cluster.createTopic(TOPIC, CONFIG);
    sendAll(Stream.generate(() -> TestMessage.of(topic, LOW_KEY, "")).limit(200_000).toList());
    sendAll(List.of(TestMessage.of(topic, HIGH_KEY, "only")));
    cluster.splitQueues(TOPIC, 2 * QUARTER);

    TestMember member = TestMember.joinGroup(fixture, "billing", 1, cluster.getTopic(TOPIC));
    TestStream stream = new TestStream(fixture, member.getMembershipId(), 1000);
    stream.addQueues(new StreamQueue(1, member.getAssignment(1).epoch(), 0));
    cluster.advanceMs(500);

    assertThat(stream.takeEntries())
        .hasSizeLessThan(200_000 / 500)
        .endsWith(TestEntry.ofRecord(1, 200_000, "only"));
  }

  @Test
  void readsThatASplitOvertakesFail() {
    sendMessages(cluster.createTopic(TOPIC, CONFIG), 10);
    TestStream stream = new TestStream(fixture, FetchRequest.NO_MEMBERSHIP, 1 << 20);
    stream.addQueues(new StreamQueue(0, 0, 0));
    RecordingConnection connection = new RecordingConnection();
    Request fetch =
        fixture.sendRequest(connection, FrameType.FETCH, FetchRequest.withoutGroup(0, 0, 1 << 20));

    cluster.splitQueues(TOPIC, 2 * QUARTER);

    assertThat(connection.takeResponse(fetch).orElseThrow().errorCode())
        .isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);
    assertThat(stream.takeCloseCodes()).containsExactly(ErrorCode.REPLICA_UNAVAILABLE);
  }

  @Test
  void lookupAndKeySearchNameTheChild() {
    TopicMetadata topic = cluster.createTopic(TOPIC, CONFIG);
    long recordId = fixture.newProducer("").send(TestMessage.of(topic, HIGH_KEY, "created"));
    cluster.splitQueues(TOPIC, 2 * QUARTER);

    assertThat(
            cluster
                .executeRequest(0, FrameType.LOCATE_MESSAGE, new LocateMessageRequest(recordId))
                .decodeBody(MessageLocation::decode))
        .isEqualTo(new MessageLocation(1, 0));
    assertThat(
            listQueues().stream()
                .map(queue -> reads.searchBodies(queue, HIGH_KEY, 0, Long.MAX_VALUE)))
        .containsExactly(List.of(), List.of("created"));
  }

  /** Returns a key in a quarter of the routing hashes. */
  private static String findKey(int quarter) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "order-" + number)
        .filter(key -> getRoutingHash(key) / QUARTER == quarter)
        .findFirst()
        .orElseThrow();
  }

  private static long getRoutingHash(String key) {
    return KeyHash.getRoutingHash(KeyHash.hashKey(key.getBytes(UTF_8)));
  }

  private static List<String> selectBodies(List<TestMessage> messages, QueueMetadata queue) {
    return messages.stream()
        .filter(message -> queue.hashRange().contains(getRoutingHash(message.key())))
        .map(TestMessage::body)
        .toList();
  }

  private void replaceCluster(BrokerOptions options, int formatVersion) {
    cluster.close();
    cluster = new BrokerCluster(1, options, formatVersion);
    fixture = cluster.getGroup(0);
    reads = new QueueReads(cluster);
  }

  /** The fixture's log does not replay the change of version, so a checkpoint follows it. */
  private void upgradeGroup() {
    if (fixture.log.getFormatVersion() < FormatVersion.V4) {
      fixture.log.raiseFormatVersion(fixture.getBroker());
      cluster.changeLayout(LayoutEditor::enableShards);
      fixture.publishCheckpoint();
    }
  }

  private void expireOldMessages() {
    cluster.jumpMs(2 * RETENTION_MS);
    cluster.advanceMs(12_000);
    fixture.publishCheckpoint();
  }

  private List<QueueMetadata> listQueues() {
    return cluster.getTopic(TOPIC).listQueues();
  }

  private QueueIndexStore getIndexStore() {
    return fixture.getBroker().getQueues().getIndexStore();
  }

  private List<TestMessage> createMessages(TopicMetadata topic, int count) {
    List<TestMessage> messages = new ArrayList<>();
    for (int i = 0; i < count; i++, messageCount++) {
      messages.add(TestMessage.of(topic, "key-" + messageCount % 97, "m" + messageCount));
    }
    return messages;
  }

  private List<TestMessage> sendMessages(TopicMetadata topic, int count) {
    List<TestMessage> messages = createMessages(topic, count);
    sendAll(messages);
    return messages;
  }

  private void sendAll(List<TestMessage> messages) {
    TestProducer producer = fixture.newProducer("");
    for (int start = 0; start < messages.size(); start += 200) {
      producer.send(
          messages
              .subList(start, Math.min(start + 200, messages.size()))
              .toArray(TestMessage[]::new));
    }
  }

  private List<String> streamBodies(QueueMetadata queue) {
    TestStream stream = new TestStream(fixture, FetchRequest.NO_MEMBERSHIP, 1 << 30);
    stream.addQueues(new StreamQueue(queue.queueId(), 0, 0));
    cluster.advanceMs(200);
    List<String> bodies = stream.takeBodies();
    fixture.closeConnection(stream.connection);
    return bodies;
  }
}
