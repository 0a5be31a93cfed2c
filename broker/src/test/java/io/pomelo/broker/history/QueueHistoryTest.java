package io.pomelo.broker.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestStream;
import io.pomelo.broker.queue.QueueReads;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.StreamQueue;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.FoundMessage;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageLocation;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.LayoutEditor;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.raft.machine.LocalReplicatedLog;
import io.pomelo.storage.index.IndexPart;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test moves messages of one topic from group 0. A group whose followers lag copies none. */
class QueueHistoryTest {
  private static final String TOPIC = "orders";
  private static final long HALF = KeyHash.ROUTING_HASH_COUNT / 2;
  private static final long HOUR_MS = 3_600_000;

  /** The fixture's log has no entry headers, so only a span of the timeline has an exact time. */
  private static final int SPAN_BYTES = 16 << 10;

  private BrokerCluster cluster = new BrokerCluster(3);
  private QueueReads reads = new QueueReads(cluster);
  private final List<TestMessage> sent = new ArrayList<>();
  private TopicConfig config = new TopicConfig(10 * HOUR_MS, TransactionOrder.PREPARE);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.V3, FormatVersion.V4})
  void historyIsReadableAtEachStepOfTwoMovesAndASplit(int firstVersion) {
    cluster.close();
    cluster = new BrokerCluster(3, BrokerFixture.DEFAULT_OPTIONS, firstVersion);
    reads = new QueueReads(cluster);
    cluster.createTopic(TOPIC, config);
    sendMessages(3000, 200);
    if (firstVersion < FormatVersion.V4) {
      cluster.listGroups().forEach(group -> group.log.raiseFormatVersion(group.getBroker()));
      cluster.changeLayout(LayoutEditor::enableShards);
      cluster.listGroups().forEach(BrokerFixture::publishCheckpoint);
    }
    resetProgress(getQueue(0), 2500);

    moveWithoutCopy(getQueue(0), 1);
    assertThat(findRemotePart(getQueue(0))).extracting(IndexPart::endOffset).isEqualTo(2500L);
    assertAllReadableAcrossRestarts();

    cluster.splitQueues(TOPIC, HALF);
    assertAllReadableAcrossRestarts();

    resetProgress(getQueue(1), 3000);
    moveWithoutCopy(getQueue(1), 2);
    assertAllReadableAcrossRestarts();

    setCopyPaused(1, false);
    setCopyPaused(2, false);
    cluster.advanceMs(600);
    sendMessages(100, 200);
    assertAllReadableAcrossRestarts();

    awaitRelease();
    cluster.setReachable(0, false);
    cluster.setReachable(1, false);
    assertAllReadableAcrossRestarts();
    assertThat(getQueues(0).getLowestRecordPosition()).isEqualTo(Long.MAX_VALUE);
    assertThat(getQueues(0).getIndexStore().countLayoutElements()).isZero();
  }

  @Test
  void queueReturnsToAGroupThatStillHoldsItsHistory() {
    createTopicWithHistory(500);
    moveWithoutCopy(getQueue(0), 1);
    moveWithoutCopy(getQueue(0), 0);
    assertAllReadableAcrossRestarts();

    setCopyPaused(0, false);
    awaitRelease();

    assertAllReadableAcrossRestarts();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releaseWaitsForTheOwnersStandbyUnlessTheSourceIsShortOfSpace(boolean isShortOfSpace) {
    createTopicWithHistory(500);
    QueueMetadata queue = moveWithoutCopy(getQueue(0), 1);
    LocalReplicatedLog ownerLog = cluster.getGroup(1).log;
    ownerLog.setStandbyPosition(ownerLog.getAppliedPosition());
    setCopyPaused(1, false);
    cluster.advanceUntil(() -> findRemotePart(queue) == null);

    cluster.advanceMs(10_000);

    assertThat(getQueues(0).getMoves().getGivenUpQueues().listQueues())
        .singleElement()
        .satisfies(givenUp -> assertThat(givenUp.releasedOffset()).isZero());
    if (isShortOfSpace) {
      cluster.getGroup(0).storage.setUsableDiskBytes(0);
    } else {
      ownerLog.setStandbyPosition(ownerLog.getAppliedPosition());
    }
    awaitRelease();
    assertThat(reads.fetchBodies(queue)).isEqualTo(selectBodies(queue));
  }

  @Test
  void sourceThatIsShortOfSpaceWaitsForALaggingStandby() {
    createTopicWithHistory(500);
    QueueMetadata queue = moveWithoutCopy(getQueue(0), 1);
    LocalReplicatedLog ownerLog = cluster.getGroup(1).log;
    ownerLog.setStandbyPosition(ownerLog.getAppliedPosition());
    cluster.getGroup(0).storage.setUsableDiskBytes(0);
    setCopyPaused(1, false);
    cluster.advanceUntil(() -> findRemotePart(queue) == null);

    cluster.advanceMs(10_000);

    assertThat(getQueues(0).getMoves().getGivenUpQueues().listQueues())
        .singleElement()
        .satisfies(givenUp -> assertThat(givenUp.releasedOffset()).isZero());
    ownerLog.setStandbyPosition(ownerLog.getAppliedPosition());
    awaitRelease();
  }

  @Test
  void siblingKeepsTheSharedIndexAfterItsRowIsReused() {
    createTopicWithHistory(500);
    cluster.splitQueues(TOPIC, HALF);
    cluster.moveQueue(TOPIC, getQueue(0), 1);
    cluster.setNextQueueId(0, 1 << 21);
    TopicMetadata other = cluster.createTopic("refunds", config);
    cluster.getGroup(0).newProducer("").send(TestMessage.of(other, "a", "refund"));

    awaitRelease();

    assertAllReadableAcrossRestarts();
    assertThat(reads.fetchBodies(other.listQueues().getFirst())).containsExactly("refund");
    cluster.publishMetadata(cluster.getMetadata().deleteTopic("refunds"));
    assertAllReadableAcrossRestarts();
  }

  @Test
  void readWaitsForAnUnavailableSourceWhileOtherQueuesAreServed() {
    createTopicWithHistory(500);
    TopicMetadata other = cluster.createTopic("refunds", config);
    QueueMetadata live = cluster.moveQueue("refunds", other.listQueues().getFirst(), 1);
    BrokerFixture target = cluster.getGroup(1);
    target.newProducer("").send(TestMessage.of(cluster.getTopic("refunds"), "a", "refund"));
    QueueMetadata queue = moveWithoutCopy(getQueue(0), 1);
    target.storage.evictCache();
    cluster.setReachable(0, false);

    TestStream stream = new TestStream(target, FetchRequest.NO_MEMBERSHIP, 1 << 30);
    stream.addQueues(new StreamQueue(queue.queueId(), 0, 0), new StreamQueue(live.queueId(), 0, 0));
    cluster.advanceMs(100);
    assertThat(stream.takeBodies()).containsExactly("refund");
    assertThat(fetchOnce(queue).errorCode()).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);
    cluster.advanceMs(20_000);
    assertThat(stream.takeEntries()).isEmpty();
    assertThat(stream.takeCloseCodes()).isEmpty();

    cluster.setReachable(0, true);
    cluster.advanceMs(6000);
    assertThat(stream.takeBodies()).isEqualTo(selectBodies(queue));
  }

  @Test
  void sourceKeepsHistoryPastItsRetentionUntilTheOwnerExpiresIt() {
    createTopicWithHistory(500);
    QueueMetadata queue = moveWithoutCopy(getQueue(0), 1);
    resetProgress(queue, 100);

    advanceHours(11);

    assertThat(reads.fetchBodies(queue)).isEqualTo(selectBodies(queue).subList(100, 500));
    assertThat(reads.getLag(1, "billing")).isEqualTo(400);
    resetProgress(queue, 500);
    awaitRelease();
    assertThat(reads.fetchBodies(queue)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void historyExpiresByItsOriginalAge(boolean isCopied) {
    cluster.createTopic(TOPIC, config);
    // The target's own messages are older than all of the history.
    TopicMetadata other = cluster.createTopic("refunds", config);
    cluster.moveQueue("refunds", other.listQueues().getFirst(), 1);
    cluster.getGroup(1).newProducer("").send(TestMessage.of(cluster.getTopic("refunds"), "a", "x"));
    for (int hour = 0; hour < 3; hour++) {
      advanceHours(2);
      sendMessages(100, SPAN_BYTES);
    }
    resetProgress(getQueue(0), 300);
    advanceHours(3);
    QueueMetadata queue = moveWithoutCopy(getQueue(0), 1);
    if (isCopied) {
      setCopyPaused(1, false);
      awaitRelease();
    }

    advanceHours(2);
    assertThat(reads.fetchBodies(queue)).hasSize(300);
    advanceHours(2);
    assertThat(reads.fetchBodies(queue)).isEqualTo(selectBodies(queue).subList(100, 300));
    cluster.getGroup(1).publishCheckpoint();
    cluster.getGroup(1).restart();
    advanceHours(2);
    assertThat(reads.fetchBodies(queue)).isEqualTo(selectBodies(queue).subList(200, 300));
    advanceHours(2);
    assertThat(reads.fetchBodies(queue)).isEmpty();
    awaitRelease();
    assertThat(getQueues(1).getIndexStore().getLayout(queue.queueId()).parts()).isEmpty();
  }

  @Test
  void sizeLimitExpiresTheOldestCopiedHistory() {
    createTopicWithHistory(1000);
    QueueMetadata queue = cluster.moveQueue(TOPIC, getQueue(0), 1);
    awaitRelease();

    cluster.publishMetadata(
        cluster.getMetadata().alterTopic(TOPIC, config.withRetentionBytes(1 << 20)));
    sendMessages(1000, 900);
    cluster.advanceMs(15_000);

    List<String> bodies = reads.fetchBodies(queue);
    assertThat(bodies).hasSizeBetween(1100, 1500);
    assertThat(selectBodies(queue)).endsWith(bodies.toArray(String[]::new));
  }

  @Test
  void searchesByTimeAndKeyGiveTheSameResultsWhereverTheHistoryIs() {
    cluster.createTopic(TOPIC, config);
    List<Long> timesMs = new ArrayList<>();
    for (int step = 0; step < 4; step++) {
      advanceHours(1);
      timesMs.add(cluster.getGroup(0).getWallTimeMs() - 5000);
      sendMessages(100, SPAN_BYTES);
    }
    resetProgress(getQueue(0), 250);
    Runnable check =
        () -> {
          QueueMetadata queue = getQueue(0);
          assertThat(timesMs.stream().map(timeMs -> reads.findOffsetByTime(queue, timeMs)))
              .containsExactly(0L, 100L, 200L, 300L);
          assertThat(reads.findOffsetByTime(queue, timesMs.getLast() + 10_000)).isEqualTo(-1);
          assertThat(reads.searchBodies(queue, "", timesMs.get(1), timesMs.get(3)))
              .isEqualTo(selectBodies(queue).subList(100, 300));
          assertThat(reads.searchBodies(queue, "key-5", 0, Long.MAX_VALUE))
              .isEqualTo(
                  sent.stream()
                      .filter(message -> message.key().equals("key-5"))
                      .map(TestMessage::body)
                      .toList());
        };
    check.run();
    advanceHours(1);

    moveWithoutCopy(getQueue(0), 1);
    check.run();
    moveWithoutCopy(getQueue(0), 2);
    check.run();
    setCopyPaused(2, false);
    awaitRelease();
    check.run();
  }

  @Test
  void originalIdFindsItsMessageWhereverTheHistoryIs() {
    TopicMetadata topic = cluster.createTopic(TOPIC, config);
    long recordId = cluster.getGroup(0).newProducer("").send(TestMessage.of(topic, "a", "first"));
    resetProgress(getQueue(0), 1);
    long keyHash = KeyHash.hashKey("a".getBytes(UTF_8));
    MessageLocation.HandedOver handedOver =
        new MessageLocation.HandedOver(topic.topicId(), 0, keyHash, 0);

    moveWithoutCopy(getQueue(0), 1);
    assertThat(locateMessage(0, recordId).decodeBody(MessageLocation::decode).move())
        .isEqualTo(handedOver);
    assertThat(locateMessage(1, recordId).errorCode()).isEqualTo(ErrorCode.MESSAGE_NOT_FOUND);

    setCopyPaused(1, false);
    awaitRelease();
    cluster.getGroup(1).publishCheckpoint();
    cluster.getGroup(1).restart();
    assertThat(locateMessage(0, recordId).errorCode()).isEqualTo(ErrorCode.MESSAGE_NOT_FOUND);
    assertImportedCopy(1, recordId);

    moveWithoutCopy(getQueue(0), 2);
    assertThat(locateMessage(1, recordId).decodeBody(MessageLocation::decode).move())
        .isEqualTo(handedOver);
    setCopyPaused(2, false);
    awaitRelease();
    cluster.splitQueues(TOPIC, 1L);
    assertImportedCopy(2, recordId);
  }

  @Test
  void groupThatStaysBusyCopiesAfterItHasYielded() {
    createTopicWithHistory(0);
    sendMessages(400, 1000);
    resetProgress(getQueue(0), 400);
    QueueMetadata queue = moveWithoutCopy(getQueue(0), 1);
    long startMs = cluster.getGroup(1).getWallTimeMs();

    cluster.advanceUntil(() -> findRemotePart(queue) == null);

    assertThat(cluster.getGroup(1).getWallTimeMs() - startMs).isBetween(25_000L, 40_000L);
    awaitRelease();
  }

  @Test
  void copyKeepsToItsRateLimit() {
    createTopicWithHistory(0);
    sendMessages(400, 50_000);
    resetProgress(getQueue(0), 400);
    QueueMetadata queue = moveWithoutCopy(getQueue(0), 1);
    setCopyPaused(1, false);
    long startMs = cluster.getGroup(1).getWallTimeMs();

    cluster.advanceUntil(() -> findRemotePart(queue) == null);

    assertThat(cluster.getGroup(1).getWallTimeMs() - startMs)
        .isGreaterThan(1000L * 19_000_000 / HistoryCopier.MAX_BYTES_PER_SECOND);
  }

  @Test
  void deletionFreesTheHistoryInBothGroups() {
    createTopicWithHistory(500);
    moveWithoutCopy(getQueue(0), 1);

    cluster.publishMetadata(cluster.getMetadata().deleteTopic(TOPIC));

    for (int groupId = 0; groupId < 2; groupId++) {
      assertThat(getQueues(groupId).getIndexStore().countLayoutElements()).isZero();
      assertThat(getQueues(groupId).getLowestRecordPosition()).isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  void ownerLogsTheLossOfHistoryThatItsSourceNoLongerHas() {
    cluster.createTopic(TOPIC, config);
    sendMessages(300, 200);
    resetProgress(getQueue(0), 200);
    QueueMetadata queue = moveWithoutCopy(getQueue(0), 1);

    // As after a restore of the owner from an older backup.
    getQueues(0)
        .getMoves()
        .releaseHistory(
            getQueues(0).getMoves().getGivenUpQueues().listQueues().getFirst().id(), 50, 0);
    getQueues(0).getMoves().finishReleases();
    cluster.advanceUntil(() -> fetchOnce(queue).errorCode() == ErrorCode.NONE);

    assertThat(reads.fetchBodies(queue)).isEqualTo(selectBodies(queue).subList(50, 300));
  }

  @Test
  void sourceServesItsMessagesAgainIfTheMoveIsUndone() {
    createTopicWithHistory(200);
    sendMessages(100, 200);
    long moveId = cluster.beginMove(TOPIC, getQueue(0), 1);
    cluster.advanceUntil(() -> getQueues(0).getMetadata().getAppliedMoveIds().contains(moveId));
    cluster.advanceMs(3000);

    // As when the controller abandons the target.
    cluster.changeLayout(editor -> editor.endMove(moveId));
    sendMessages(100, 200);

    assertThat(getQueue(0).groupId()).isZero();
    assertAllReadableAcrossRestarts();
    awaitRelease();
    assertAllReadableAcrossRestarts();
  }

  private void assertImportedCopy(int groupId, long recordId) {
    MessageLocation location = locateMessage(groupId, recordId).decodeBody(MessageLocation::decode);
    assertThat(location.queueId()).isEqualTo(cluster.routeKey(TOPIC, "a").queueId());
    long copyId = ((MessageLocation.Imported) location.move()).recordId();
    MessageFilter filter =
        new MessageFilter(MessageFilter.ANY, KeyHash.NO_KEY, copyId, 0, Long.MAX_VALUE);
    FoundMessage found =
        reads
            .findMessages(
                groupId,
                new FindMessagesRequest(
                    FindMessagesRequest.Source.QUEUE,
                    location.queueId(),
                    filter,
                    Cursor.START,
                    1,
                    100),
                1)
            .getFirst();
    assertThat(MessageRecord.getBody(Unpooled.wrappedBuffer(found.recordPrefix()), 0))
        .asString(UTF_8)
        .isEqualTo("first");
    assertThat(RecordOrigin.findOrigin(Unpooled.wrappedBuffer(found.recordPrefix()), 0))
        .extracting(RecordOrigin::groupId, RecordOrigin::recordId)
        .containsExactly(0, recordId);
  }

  private RecordingConnection.Frame locateMessage(int groupId, long recordId) {
    return cluster.executeRequest(
        groupId, FrameType.LOCATE_MESSAGE, new LocateMessageRequest(recordId, 0));
  }

  private RecordingConnection.Frame fetchOnce(QueueMetadata queue) {
    return cluster.executeRequest(
        queue.groupId(), FrameType.FETCH, FetchRequest.withoutGroup(queue.queueId(), 0, 1000));
  }

  private void assertAllReadableAcrossRestarts() {
    for (int round = 0; round < 3; round++) {
      for (QueueMetadata queue : cluster.getTopic(TOPIC).listQueues()) {
        BrokerFixture group = cluster.getGroup(queue.groupId());
        assertThat(reads.fetchBodies(queue)).isEqualTo(selectBodies(queue));
        TestStream stream = new TestStream(group, FetchRequest.NO_MEMBERSHIP, 1 << 30);
        stream.addQueues(new StreamQueue(queue.queueId(), 0, 0));
        cluster.advanceMs(300);
        assertThat(stream.takeBodies()).isEqualTo(selectBodies(queue));
        group.closeConnection(stream.connection);
      }
      for (BrokerFixture group : cluster.listGroups()) {
        if (round == 1) {
          group.publishCheckpoint();
        }
        group.restart();
        group.storage.evictCache();
      }
    }
  }

  private void createTopicWithHistory(int messageCount) {
    cluster.createTopic(TOPIC, config);
    sendMessages(messageCount, 200);
    resetProgress(getQueue(0), messageCount);
  }

  private void sendMessages(int count, int bodyBytes) {
    List<TestProducer> producers =
        cluster.listGroups().stream().map(group -> group.newProducer("")).toList();
    for (int i = 0; i < count; i++) {
      String key = "key-" + sent.size() % 31;
      TestMessage message =
          TestMessage.of(cluster.getTopic(TOPIC), key, sent.size() + " ".repeat(bodyBytes));
      producers.get(cluster.routeKey(TOPIC, key).groupId()).send(message);
      sent.add(message);
    }
  }

  private QueueMetadata moveWithoutCopy(QueueMetadata queue, int targetGroupId) {
    long moveId = cluster.beginMove(TOPIC, queue, targetGroupId);
    setCopyPaused(targetGroupId, true);
    cluster.finishMove(moveId);
    return getQueue(queue.index());
  }

  private void setCopyPaused(int groupId, boolean isPaused) {
    cluster.getGroup(groupId).log.setFollowerBacklogDelayMs(isPaused ? 101 : 0);
  }

  private void awaitRelease() {
    cluster.advanceUntil(
        () ->
            cluster.listGroups().stream()
                .allMatch(group -> group.getBroker().createReport().givenUpQueueCount() == 0));
  }

  private void advanceHours(int hourCount) {
    cluster.jumpMs(hourCount * HOUR_MS);
    for (int count = 0; count < 120; count++) {
      cluster.jumpMs(100);
    }
  }

  private void resetProgress(QueueMetadata queue, long offset) {
    reads.resetProgress(
        new SubscriptionId("billing", cluster.getTopic(TOPIC).topicId()), queue, offset);
  }

  private QueueMetadata getQueue(int index) {
    return cluster.getTopic(TOPIC).listQueues().get(index);
  }

  private QueueTable getQueues(int groupId) {
    return cluster.getGroup(groupId).getBroker().getQueues();
  }

  private IndexPart.@Nullable Remote findRemotePart(QueueMetadata queue) {
    return getQueues(queue.groupId()).getIndexStore().getLayout(queue.queueId()).findRemotePart();
  }

  private List<String> selectBodies(QueueMetadata queue) {
    return sent.stream()
        .filter(message -> cluster.routeKey(TOPIC, message.key()).index() == queue.index())
        .map(TestMessage::body)
        .toList();
  }
}
