package io.pomelo.broker.migration;

import static io.pomelo.broker.migration.SealedTopic.KEYS;
import static io.pomelo.broker.migration.SealedTopic.NAME;
import static io.pomelo.broker.migration.SealedTopic.assertSameOrderByKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.AssignmentId;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.CommitOffsetsResponse;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesResponse;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.UpdateKeyLeasesRequest.Report;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.growth.DescribeHandoverRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.Cursor;
import io.pomelo.protocol.inspection.FindMessagesRequest;
import io.pomelo.protocol.inspection.LocateMessageRequest;
import io.pomelo.protocol.inspection.MessageFilter;
import io.pomelo.protocol.inspection.MessageLocation;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.LayoutEditor;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.protocol.timer.CancelTimersRequest;
import io.pomelo.protocol.timer.CancelTimersResponse;
import io.pomelo.protocol.transaction.DecideTransactionsRequest;
import io.pomelo.protocol.transaction.DecideTransactionsResponse;
import io.pomelo.storage.compaction.PositionRange;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.compaction.ScanStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows of the interaction table in journal/seal-migration.md that concern one group. */
class SealedQueueMergeTest {
  private static final String GROUP = "stock";
  private static final long HOUR_MS = 3_600_000;

  @AutoClose private SealedTopic topic = new SealedTopic(TopicConfig.DEFAULT);

  @Test
  void mergedQueuesHaveAllGenerationsInKeyOrder() {
    fillGenerations(800);
    topic.convert();
    topic.sendToAllKeys(1);

    assertSameOrderByKey(topic.fetchBodies(), topic.sentBodies);
    topic.group.restart();
    assertSameOrderByKey(topic.fetchBodies(), topic.sentBodies);
    topic.restartFromCheckpoint();
    assertSameOrderByKey(topic.fetchBodies(), topic.sentBodies);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergeContinuesAfterACrashAtEachCommand(boolean hasCheckpoints) {
    long transaction = topic.prepareTransaction("k1");
    fillGenerations(3);
    topic.raiseFormatVersion();
    BrokerFixture group = topic.group;

    group
        .getBroker()
        .proposeMetadataUpdate(
            new LayoutEditor(topic.cluster.getMetadata())
                .enableShards()
                .build()
                .getUpdateSince(topic.cluster.getMetadata().getVersion()));
    int crashCount = 0;
    for (; !topic.isMerged(); crashCount++) {
      assertThat(crashCount).isLessThan(100);
      while (group.log.getUnappliedBytes() == 0) {
        group.clock.advanceMs(1);
        group.getBroker().poll();
        group.executors.runAll();
      }
      group.log.applyCommands(group.getBroker());
      group.setLeader(false);
      if (hasCheckpoints) {
        group.publishCheckpoint();
      }
      group.restartAsFollower();
      group.setLeader(true);
      group.log.applyCommands(group.getBroker());
    }
    assertThat(crashCount)
        .as("one page for each of 7 queues, and 3 other commands")
        .isGreaterThanOrEqualTo(10);
    topic.enableShards();
    topic.finishConversion();
    topic.producer.commit(transaction);

    assertSameOrderByKey(topic.fetchBodies(), topic.sentBodies);
  }

  @Test
  void queuesKeepTheirOffsetsIfTheSealedOnesHaveOnlyTimers() {
    topic.producer.send(topic.createMessage("k1").withDeliverAtMs(getNowMs() + HOUR_MS));
    topic.sealQueues(2);
    topic.sendToAllKeys(2);
    QueueMetadata queue = topic.findOpenQueue("k1");
    List<TestEntry> entries = topic.reads.fetchRecords(queue);
    topic.convert();

    assertThat(topic.reads.fetchRecords(queue)).isEqualTo(entries);
    advanceToTimers(HOUR_MS);
    assertThat(topic.reads.fetchBodies(queue)).endsWith("k1-0");
  }

  @Test
  void subscriptionGetsExactlyItsUnacknowledgedMessages() {
    fillGenerations(3);
    TestMember member = TestMember.joinGroup(topic.group, GROUP, 1, topic.getTopic());
    List<String> expected = new ArrayList<>(topic.sentBodies);
    for (QueueMetadata queue : topic.getTopic().listQueues()) {
      List<TestEntry> entries = topic.reads.fetchRecords(queue);
      if (entries.size() >= 3) {
        member.commitProgress(queue.queueId(), 1, new OffsetRange(2, entries.size()));
        entries.stream()
            .filter(entry -> entry.startOffset() != 1)
            .forEach(entry -> expected.remove(entry.body()));
      }
    }
    member.leaveGroup();
    topic.convert();

    assertThat(expected).isNotEmpty();
    assertSameOrderByKey(topic.fetchUnacknowledgedBodies(GROUP), expected);
    assertThat(topic.reads.getLag(0, GROUP)).isEqualTo(expected.size());
  }

  @Test
  void progressAboveTheRangeLimitLosesOnlyItsHighestRanges() {
    topic.sendToAllKeys(120);
    topic.sealQueues(1);
    topic.sendToAllKeys(120);
    TestMember member = TestMember.joinGroup(topic.group, GROUP, 1, topic.getTopic());
    OffsetRange[] oddOffsets =
        IntStream.range(0, 720)
            .mapToObj(index -> new OffsetRange(2L * index + 1, 2L * index + 2))
            .toArray(OffsetRange[]::new);
    member.commitProgress(0, 0, oddOffsets);
    member.commitProgress(1, 0, oddOffsets);
    member.leaveGroup();
    topic.convert();

    assertThat(topic.fetchUnacknowledgedBodies(GROUP))
        .isEqualTo(
            IntStream.range(0, topic.sentBodies.size())
                .filter(index -> index % 2 == 0 || index >= 2 * QueueProgress.MAX_RANGE_COUNT)
                .mapToObj(topic.sentBodies::get)
                .toList());
  }

  @Test
  void runningCallKeepsItsKeyAndItsLateCommitCounts() {
    topic.sendToAllKeys(1);
    topic.sealQueues(2);
    topic.sendToAllKeys(1);
    topic.raiseFormatVersion();
    TestMember member =
        TestMember.joinGroup(topic.group, GROUP, 1, topic.getTopic()).updateKeyLeases();
    List<AssignmentId> assignments =
        member.getQueueIds().stream().map(member::getAssignmentId).toList();
    topic.enableShards();
    topic.cluster.advanceUntil(topic::isMerged);
    topic.restartFromCheckpoint();
    TestMember.advanceWithHeartbeats(topic.group, 1000, member);
    assertThat(topic.createReport().finishedQueueIds())
        .as("before the member has stopped")
        .isEmpty();

    LeasedKeys runningKeys =
        new LeasedKeys(false, List.of(KeyHash.hashKey("k11".getBytes(UTF_8))), List.of());
    member.updateKeyLeases(
        createReport(assignments.get(0), runningKeys, 11),
        createReport(assignments.get(1), LeasedKeys.NONE, 0),
        createReport(assignments.get(2), LeasedKeys.NONE, 0));
    topic.finishConversion();
    int queueId = topic.findOpenQueue("k11").queueId();
    assertThat(member.readRestriction(queueId).keys()).isEqualTo(runningKeys);
    assertSameOrderByKey(topic.fetchUnacknowledgedBodies(GROUP), topic.sentBodies.subList(11, 24));

    member.updateKeyLeases(createReport(assignments.get(0), LeasedKeys.NONE, 12));
    assertThat(member.readRestriction(queueId).keys()).isEqualTo(LeasedKeys.NONE);
    assertSameOrderByKey(topic.fetchUnacknowledgedBodies(GROUP), topic.sentBodies.subList(12, 24));
  }

  @Test
  void memberOfRelease03ReleasesASealedQueueWithItsProgress() {
    topic.sendToAllKeys(1);
    TestMember member = TestMember.joinGroup(topic.group, GROUP, 1, topic.getTopic());
    topic.sealQueues(2);
    topic.raiseFormatVersion();
    topic.enableShards();
    topic.group.getBroker().getMigration().sendRequests((_, _, _, _) -> {});
    topic.cluster.advanceMs(1000);
    member.sendHeartbeat();
    assertThat(member.getRevokedQueueIds()).containsExactly(1, 2);
    assertThat(topic.isMerged()).as("while the member has the successors").isFalse();
    member.releaseRevokedQueues();
    topic.cluster.advanceUntil(topic::isMerged);
    member.sendHeartbeat();
    assertThat(member.getRevokedQueueIds()).containsExactly(0);

    assertThat(member.commitProgress(0, 5)).isEmpty();
    member.releaseRevokedQueues();
    topic.finishConversion();
    assertSameOrderByKey(topic.fetchUnacknowledgedBodies(GROUP), topic.sentBodies.subList(5, 12));
    member.sendHeartbeat();
    assertThat(member.getQueueIds()).contains(1, 2);
    assertThat(member.getAssignment(1).isHandoverComplete()).isTrue();
  }

  @Test
  void readerOfRelease03DelaysTheMergeWhileItWaitsForASealedQueue() {
    startOldReader();
    for (int count = 0; count < 120; count++) {
      pollPredecessor();
      topic.cluster.advanceMs(500);
    }

    assertThat(topic.isMerged()).as("while the reader polls").isFalse();
    assertThat(topic.createReport().waits().toString()).contains("a reader of release 0.3");
    topic.cluster.advanceMs(30_000);
    topic.finishConversion();
  }

  @Test
  @ExpectedFailure(bug = "upgrade-paused-old-reader-reorders-key", message = "after its pause")
  void pausedReaderOfRelease03FindsItsSealedQueue() {
    startOldReader();

    topic.cluster.advanceMs(60_000);

    assertThat(topic.isMerged()).as("the queue is merged after its pause").isFalse();
  }

  private void startOldReader() {
    fillGenerations(1);
    pollPredecessor();
    topic.raiseFormatVersion();
    topic.enableShards();
  }

  private void pollPredecessor() {
    execute(
        FrameType.DESCRIBE_HANDOVER,
        new DescribeHandoverRequest(topic.getTopic().layoutVersion(), "", List.of(0)));
  }

  @Test
  void orderlyConsumerDelaysTheMergeUntilItHasFinishedItsSealedQueue() {
    topic.sendToAllKeys(1);
    assertThat(
            execute(
                    FrameType.LOCK_QUEUES,
                    new LockQueuesRequest(
                        GROUP, 0, 1, 0, false, List.of(0), List.of(), 0, false, 0))
                .decodeBody(LockQueuesResponse::decode)
                .queueIds())
        .containsExactly(0);
    commitOffset(0, 0);
    topic.sealQueues(1);
    topic.sendToAllKeys(1);
    topic.raiseFormatVersion();
    topic.enableShards();
    topic.cluster.advanceMs(1000);
    assertThat(topic.isMerged()).isFalse();
    assertThat(topic.createReport().waits())
        .anyMatch(wait -> wait.description().contains("orderly consumer of group 'stock'"));

    commitOffset(0, 12);
    topic.finishConversion();
    long watermark = topic.getProgress(GROUP, topic.findOpenQueue("k0")).watermark();
    assertThat(commitOffset(1, 3).resetCommits())
        .as("the answer to an offset from before the merge")
        .extracting(OffsetCommit::offset)
        .containsExactly(watermark);
    assertThat(topic.fetchUnacknowledgedBodies(GROUP)).isEqualTo(topic.sentBodies.subList(12, 24));
  }

  @Test
  void openTransactionsPrecedeTheLaterMessagesOfTheirKeys() {
    topic.sendToAllKeys(1);
    long oldest = topic.prepareTransaction("k1", "k2", "k3");
    topic.sendToAllKeys(1);
    topic.sealQueues(2);
    topic.sendToAllKeys(1);
    long middle = topic.prepareTransaction("k1", "k4");
    topic.sendToAllKeys(1);
    topic.sealQueues(4);
    topic.sendToAllKeys(1);
    long newest = topic.prepareTransaction("k1", "k5");
    topic.convert();
    topic.sendToAllKeys(1);
    topic.restartFromCheckpoint();

    assertThat(topic.fetchBodies())
        .filteredOn(body -> body.startsWith("k1-"))
        .containsExactly("k1-1");
    for (long transaction : List.of(newest, middle, oldest)) {
      assertThat(topic.producer.commit(transaction)).isEqualTo(ErrorCode.NONE);
    }
    topic.restartFromCheckpoint();
    assertSameOrderByKey(topic.fetchBodies(), topic.sentBodies);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decisionAtAnyPageKeepsTheKeyOrder(boolean isCommit) {
    for (int pageCount = 0; pageCount < 8; pageCount++) {
      replaceTopic(TopicConfig.DEFAULT);
      long transaction = topic.prepareTransaction("k1");
      topic.sealQueues(2);
      topic.sendToAllKeys(2);
      topic.sealQueues(4);
      topic.sendToAllKeys(2);
      topic.beginSlowMerge();
      for (int page = 0; page < pageCount; page++) {
        topic.sendToAllKeys(1);
        topic.advanceOnePage();
      }
      if (isCommit) {
        topic.producer.commit(transaction);
      } else {
        topic.producer.rollback(transaction);
        topic.sentBodies.removeFirst();
      }
      topic.sendToAllKeys(1);
      topic.finishConversion();

      assertSameOrderByKey(topic.fetchBodies(), topic.sentBodies);
    }
  }

  @Test
  void mergeWaitsForADecisionIfTooManyMessagesWouldBeHeld() {
    long transaction = topic.prepareTransaction("k1");
    topic.sealQueues(1);
    topic.group.reportBudget(16 << 20);
    int count = topic.group.getBroker().getTransactions().getFifoMerger().getMaxDeferredCount() + 1;
    for (int index = 0; index < count; index++) {
      topic.sendMessage("k1");
    }
    topic.raiseFormatVersion();
    topic.enableShards();
    topic.cluster.advanceMs(1000);
    assertThat(topic.createReport().waits())
        .anyMatch(wait -> wait.description().contains("pomelo transaction list"));

    topic.producer.commit(transaction);
    topic.finishConversion();
    assertThat(topic.fetchBodies()).isEqualTo(topic.sentBodies);
  }

  @Test
  void timersFireIntoTheirKeysQueuesDuringAndAfterTheMerge() {
    topic.sendToAllKeys(1);
    long dueMs = getNowMs() + HOUR_MS;
    List<String> timerBodies = new ArrayList<>();
    for (long deliverAtMs : List.of(getNowMs() + 150, dueMs)) {
      for (String key : KEYS) {
        TestMessage timer = topic.createMessage(key).withDeliverAtMs(deliverAtMs);
        timerBodies.add(timer.body());
        topic.producer.send(timer);
      }
    }
    long cancelledId = topic.producer.send(topic.createMessage("k0").withDeliverAtMs(dueMs));
    topic.sealQueues(4);
    topic.sendToAllKeys(1);
    topic.beginSlowMerge();
    topic.finishConversion();
    topic.restartFromCheckpoint();

    assertThat(
            execute(
                    FrameType.CANCEL_TIMERS,
                    new CancelTimersRequest(
                        List.of(new CancelTimersRequest.Timer(cancelledId, dueMs))))
                .decodeBody(CancelTimersResponse::decode)
                .results())
        .containsExactly(ErrorCode.NONE);
    advanceToTimers(HOUR_MS);
    topic.sentBodies.addAll(timerBodies);
    assertSameOrderByKey(topic.fetchBodies(), topic.sentBodies);
    assertKeysAreInTheirQueues();
  }

  @Test
  void messagesWithoutAKeyOrFromASelectorGoToTheFirstSuccessor() {
    topic.sealQueues(2);
    String foreignKey =
        KEYS.stream()
            .filter(key -> topic.findOpenQueue(key).queueId() == 1)
            .findFirst()
            .orElseThrow();
    topic.producer.send(
        TestMessage.of(topic.getTopic(), "", "keyless").withQueueId(2),
        TestMessage.of(topic.getTopic(), foreignKey, "selected").withQueueId(2));
    topic.sealQueues(4);
    topic.convert();

    assertThat(topic.listOpenQueues())
        .map(topic.reads::fetchBodies)
        .containsExactly(List.of(), List.of(), List.of("keyless", "selected"), List.of());
  }

  @Test
  void idsAndTimesFindMergedMessages() {
    long startMs = getNowMs();
    long firstId = topic.sendMessage("k1");
    advanceToNextSpan(HOUR_MS);
    topic.sealQueues(2);
    topic.sendMessage("k1");
    advanceToNextSpan(HOUR_MS);
    topic.convert();
    topic.sendMessage("k1");
    QueueMetadata queue = topic.findOpenQueue("k1");

    assertThat(locateMessage(firstId).queueId()).isEqualTo(queue.queueId());
    MessageFilter filter =
        new MessageFilter(MessageFilter.ANY, KeyHash.NO_KEY, firstId, 0, Long.MAX_VALUE);
    assertThat(
            topic.reads.findMessages(
                0,
                new FindMessagesRequest(
                    FindMessagesRequest.Source.QUEUE,
                    queue.queueId(),
                    filter,
                    Cursor.START,
                    1,
                    100),
                1))
        .hasSize(1);
    assertThat(topic.reads.searchBodies(queue, "k1", startMs + 1, startMs + HOUR_MS + 1))
        .containsExactly("k1-1");
    assertThat(topic.reads.findOffsetByTime(queue, startMs + HOUR_MS / 2))
        .isEqualTo(topic.reads.fetchRecords(queue).get(1).startOffset());
  }

  @Test
  void idsFindTheTimersThatFireBeforeAndDuringTheCopy() {
    long earlyId = topic.producer.send(topic.createMessage("k1").withDeliverAtMs(getNowMs()));
    long lateId = topic.producer.send(topic.createMessage("k1").withDeliverAtMs(getNowMs() + 150));
    topic.cluster.advanceMs(50);
    fillGenerations(1);
    topic.beginSlowMerge();
    advanceToTimers(100);

    assertThat(topic.isMerged()).isFalse();
    assertThat(locateMessage(earlyId).queueId()).isZero();
    assertThat(locateMessage(lateId).queueId()).isEqualTo(topic.findOpenQueue("k1").queueId());
  }

  @Test
  void searchByTimeFindsAMessageThatFollowsALateTimer() {
    long startMs = getNowMs();
    topic.producer.send(topic.createMessage("k1").withDeliverAtMs(startMs + HOUR_MS));
    topic.sealQueues(1);
    topic.sendMessage("k2");
    advanceToNextSpan(0);
    topic.sendMessage("k1");
    advanceToNextSpan(0);
    advanceToTimers(HOUR_MS);
    advanceToNextSpan(0);
    topic.convert();

    assertThat(topic.reads.searchBodies(topic.findOpenQueue("k1"), "k1", startMs, startMs + 1))
        .containsExactly("k1-2");
  }

  @Test
  void historyExpiresByItsOriginalAgeAndBacklogStays() {
    replaceTopic(new TopicConfig(10 * HOUR_MS, TransactionOrder.PREPARE));
    TestMember.joinGroup(topic.group, GROUP, 1, topic.getTopic()).leaveGroup();
    topic.sendToAllKeys(1);
    advanceToNextSpan(4 * HOUR_MS);
    topic.sealQueues(1);
    topic.sendToAllKeys(1);
    advanceToNextSpan(4 * HOUR_MS);
    topic.convert();
    topic.cluster.jumpMs(3 * HOUR_MS);
    topic.cluster.advanceMs(30_000);
    topic.restartFromCheckpoint();
    assertThat(topic.group.readBodies(NAME)).as("unacknowledged").isEqualTo(topic.sentBodies);

    QueueMetadata queue = topic.findOpenQueue("k0");
    topic.reads.resetProgress(
        new SubscriptionId(GROUP, topic.getTopic().topicId()),
        queue,
        topic.getQueues().getIndexStore().getEndOffset(queue.queueId()));
    topic.cluster.advanceMs(30_000);
    assertThat(topic.group.readBodies(NAME)).isEqualTo(topic.sentBodies.subList(12, 24));
  }

  @Test
  void expiredMessagesStayExpiredAndNothingExpiresDuringTheCopy() {
    replaceTopic(new TopicConfig(HOUR_MS, TransactionOrder.PREPARE));
    topic.sendToAllKeys(100);
    topic.cluster.jumpMs(2 * HOUR_MS);
    topic.cluster.advanceUntil(() -> topic.group.readBodies(NAME).isEmpty());
    topic.sentBodies.clear();
    fillGenerations(1);
    topic.beginSlowMerge();
    topic.advanceOnePage();
    long[] positions = new long[topic.getQueues().getRowLimit()];
    Arrays.fill(positions, topic.group.log.getEndPosition());
    topic.getQueues().expireMessages(positions);
    topic.restartFromCheckpoint();
    topic.finishConversion();

    assertSameOrderByKey(topic.fetchBodies(), topic.sentBodies);
  }

  @Test
  void scanOfLiveRecordsThatAMergeOvertakesMissesNone() throws IOException {
    topic.prepareTransaction("k1");
    topic.sealQueues(1);
    long deferredPosition = topic.group.toPosition(topic.sendMessage("k1"));
    topic.raiseFormatVersion();
    ReferenceScan scan =
        topic
            .group
            .getBroker()
            .getLiveRecords()
            .scanReferences(new PositionRange(0, Long.MAX_VALUE));
    Set<Long> positions = new HashSet<>();
    // These steps scan the held messages, and no queue.
    for (int step = 0; step < 2; step++) {
      scan.advanceScan((position, _, _) -> positions.add(position));
    }
    assertThat(positions).hasSize(1);
    topic.enableShards();
    topic.finishConversion();
    while (scan.advanceScan((position, _, _) -> positions.add(position)) != ScanStatus.COMPLETE) {
      topic.group.runUntilIdle();
    }

    assertThat(positions).contains(deferredPosition);
  }

  @Test
  void mergedQueueIsSplitAndMovedWithItsTimersAndTransactions() {
    long firstId = topic.sendMessage("k2");
    long transaction = topic.prepareTransaction("k1");
    List<TestMessage> timers =
        KEYS.stream()
            .map(key -> topic.createMessage(key).withDeliverAtMs(getNowMs() + HOUR_MS))
            .toList();
    timers.forEach(topic.producer::send);
    fillGenerations(2);
    topic.convert();
    topic.cluster.splitQueues(
        NAME, LongStream.range(1, 8).map(part -> part << 29).boxed().toArray(Long[]::new));
    assertThat(topic.listOpenQueues()).hasSize(8);
    topic.sendToAllKeys(1);
    topic.cluster.getGroup(1).log.setFollowerBacklogDelayMs(200);
    topic.cluster.moveQueue(NAME, topic.findOpenQueue("k2"), 1);
    assertThat(locateMessage(firstId).move()).isInstanceOf(MessageLocation.HandedOver.class);
    topic.cluster.getGroup(1).log.setFollowerBacklogDelayMs(0);
    if (topic.findOpenQueue("k1").groupId() == 0) {
      topic.cluster.moveQueue(NAME, topic.findOpenQueue("k1"), 1);
    }
    topic.restartFromCheckpoint();
    assertThat(
            topic
                .cluster
                .executeRequest(
                    0,
                    FrameType.DECIDE_TRANSACTIONS,
                    new DecideTransactionsRequest(
                        List.of(new DecideTransactionsRequest.Decision(transaction, true))))
                .decodeBody(DecideTransactionsResponse::decode)
                .results())
        .containsExactly(ErrorCode.NONE);
    advanceToTimers(HOUR_MS);

    timers.forEach(timer -> topic.sentBodies.add(timer.body()));
    assertSameOrderByKey(topic.fetchBodies(), topic.sentBodies);
    assertKeysAreInTheirQueues();
  }

  @Test
  void resolvedLettersOfAMergedDeadLetterQueueExpire() {
    topic.close();
    topic = new SealedTopic("%DLQ%" + GROUP, TopicConfig.DEFAULT);
    fillGenerations(3);
    topic.convert();
    topic.sendToAllKeys(1);
    assertThat(countUnresolvedLetters()).isEqualTo(topic.sentBodies.size());

    for (QueueMetadata queue : topic.listOpenQueues()) {
      topic.cluster.advanceMs(10);
      List<QueueOffset> letters =
          topic.reads.fetchRecords(queue).stream()
              .map(entry -> new QueueOffset(queue.queueId(), entry.startOffset()))
              .toList();
      execute(
          FrameType.CHANGE_PROGRESS,
          new ChangeProgressRequest(
              new SubscriptionId(SubscriptionId.RESOLVING_GROUP, topic.getTopic().topicId()),
              true,
              ChangeProgressRequest.Action.ACKNOWLEDGE,
              letters));
    }
    assertThat(countUnresolvedLetters()).isZero();
    advanceToNextSpan(TopicConfig.DEFAULT.retentionMs() + HOUR_MS);
    advanceToNextSpan(HOUR_MS);

    assertThat(topic.fetchBodies()).isEmpty();
  }

  private long countUnresolvedLetters() {
    CompletableFuture<Map<String, Long>> counts =
        topic.group.getBroker().getConsumers().countUnresolvedDeadLetters();
    topic.cluster.advanceUntil(counts::isDone);
    return counts.resultNow().get(GROUP);
  }

  @Test
  void resetDuringTheCopyCounts() {
    topic.sendToAllKeys(1);
    topic.sealQueues(4);
    topic.sendToAllKeys(1);
    SubscriptionId subscription = new SubscriptionId(GROUP, topic.getTopic().topicId());
    QueueMetadata sealed = topic.getTopic().listQueues().getFirst();
    topic.reads.resetProgress(subscription, sealed, 12);
    topic.beginSlowMerge();
    topic.advanceOnePage();
    topic.reads.resetProgress(subscription, sealed, 4);
    assertThat(topic.isMerged()).isFalse();
    topic.finishConversion();

    assertSameOrderByKey(topic.fetchUnacknowledgedBodies(GROUP), topic.sentBodies.subList(4, 24));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionOfTheTopicFreesAllStateOfTheMerge(boolean isMerged) {
    long transaction = topic.prepareTransaction("k1");
    fillGenerations(2);
    topic.beginSlowMerge();
    topic.advanceOnePage();
    if (isMerged) {
      topic.finishConversion();
    }
    topic.cluster.publishMetadata(topic.cluster.getMetadata().deleteTopic(NAME));
    topic.restartFromCheckpoint();
    assertThat(topic.producer.commit(transaction)).isEqualTo(ErrorCode.NONE);
    topic.cluster.publishMetadata(topic.cluster.getMetadata().changeLayouts(List.of()));

    assertThat(topic.group.getBroker().getMemory().getUsedBytes(MemoryUse.METADATA)).isZero();
    assertThat(topic.group.getBroker().getTransactions().getUsedBytes()).isZero();
  }

  @Test
  void mergeWaitsForDiskSpaceWhileTheOldQueuesServe() {
    fillGenerations(2);
    topic.raiseFormatVersion();
    topic.group.storage.setUsableDiskBytes(0);
    topic.enableShards();
    topic.cluster.advanceMs(1000);
    assertThat(topic.createReport().waits())
        .anyMatch(wait -> wait.description().contains("disk space"));
    assertSameOrderByKey(topic.group.readBodies(NAME), topic.sentBodies);

    topic.group.storage.setUsableDiskBytes(1L << 40);
    topic.finishConversion();
    assertSameOrderByKey(topic.fetchBodies(), topic.sentBodies);
  }

  @Test
  void stalledMergeLetsMessagesExpireAndStartsAgain() {
    fillGenerations(2);
    topic.beginSlowMerge();
    int topicId = topic.getTopic().topicId();
    assertThat(topic.getQueues().isExpiryPaused(topicId)).isTrue();
    topic.group.storage.setUsableDiskBytes(0);
    topic.cluster.advanceUntil(() -> !topic.getQueues().isExpiryPaused(topicId));
    assertThat(topic.isMerged()).isFalse();

    topic.group.storage.setUsableDiskBytes(1L << 40);
    topic.finishConversion();
    assertSameOrderByKey(topic.fetchBodies(), topic.sentBodies);
  }

  @Test
  void nothingIsMergedUntilTheWholeClusterHasFormatVersion4() {
    fillGenerations(1);
    topic.raiseFormatVersion();
    topic.cluster.advanceMs(1000);

    assertThat(topic.getQueues().getMerges().isRedirected(0)).isFalse();
  }

  @Test
  void randomTrafficDuringTheMergeKeepsTheKeyOrder() {
    for (int seed = 0; seed < Integer.getInteger("merge.seeds", 60); seed++) {
      replaceTopic(TopicConfig.DEFAULT);
      SplittableRandom random = new SplittableRandom(seed);
      List<Long> transactions = new ArrayList<>();
      for (int generation = random.nextInt(1, 4); generation > 0; generation--) {
        runRandomSteps(random, transactions, 20);
        topic.sealQueues(random.nextInt(1, 6));
      }
      runRandomSteps(random, transactions, 20);
      topic.beginSlowMerge();
      while (!topic.isMerged()) {
        runRandomSteps(random, transactions, 2);
        topic.advanceOnePage();
      }
      runRandomSteps(random, transactions, 5);
      topic.finishConversion();
      runRandomSteps(random, transactions, 5);
      transactions.forEach(topic.producer::commit);

      assertSameOrderByKey(topic.fetchBodies(), topic.sentBodies);
      assertKeysAreInTheirQueues();
    }
  }

  private void runRandomSteps(SplittableRandom random, List<Long> transactions, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      String key = KEYS.get(random.nextInt(4));
      int choice = random.nextInt(40);
      if (choice < 6) {
        transactions.add(topic.prepareTransaction(key, KEYS.get(random.nextInt(KEYS.size()))));
      } else if (choice < 9 && !transactions.isEmpty()) {
        topic.producer.commit(transactions.remove(random.nextInt(transactions.size())));
      } else if (choice == 9) {
        topic.restartFromCheckpoint();
      } else if (choice == 10) {
        topic.group.restart();
      } else if (choice < 16) {
        topic.sendToAllKeys(1);
      } else {
        topic.sendMessage(key);
      }
    }
  }

  /** Leaves 1 and 2 sealed queues, and 4 open ones. */
  private void fillGenerations(int roundCount) {
    topic.sendToAllKeys(roundCount);
    topic.sealQueues(2);
    topic.sendToAllKeys(roundCount);
    topic.sealQueues(4);
    topic.sendToAllKeys(roundCount);
  }

  private void assertKeysAreInTheirQueues() {
    for (QueueMetadata queue : topic.listOpenQueues()) {
      assertThat(topic.reads.fetchBodies(queue))
          .allMatch(
              body -> topic.findOpenQueue(body.substring(0, body.indexOf('-'))).equals(queue));
    }
  }

  private void replaceTopic(TopicConfig config) {
    topic.close();
    topic = new SealedTopic(config);
  }

  private void advanceToTimers(long durationMs) {
    topic.cluster.jumpMs(durationMs);
    topic.cluster.advanceUntil(
        () ->
            topic.cluster.listGroups().stream()
                .allMatch(group -> group.getBroker().getTimers().getPendingCount() == 0));
  }

  /**
   * The fixture's log has no timestamps, so only the spans of the timeline tell messages' times.
   */
  private void advanceToNextSpan(long durationMs) {
    topic.producer.rollback(
        topic.producer.prepare(TestMessage.of(topic.getTopic(), "", "x".repeat(20_000))));
    topic.cluster.jumpMs(durationMs);
  }

  private long getNowMs() {
    return topic.group.getWallTimeMs();
  }

  private Report createReport(AssignmentId assignment, LeasedKeys keys, long watermark) {
    return new Report(
        topic.getTopic().topicId(), assignment, keys, new QueueProgress(watermark, List.of()));
  }

  private MessageLocation locateMessage(long recordId) {
    return execute(FrameType.LOCATE_MESSAGE, new LocateMessageRequest(recordId, 0))
        .decodeBody(MessageLocation::decode);
  }

  private CommitOffsetsResponse commitOffset(int queueId, long offset) {
    return execute(
            FrameType.COMMIT_OFFSETS,
            new CommitOffsetsRequest(
                GROUP, 0, List.of(new OffsetCommit(queueId, 1, offset, false, false))))
        .decodeBody(CommitOffsetsResponse::decode);
  }

  private RecordingConnection.Frame execute(FrameType type, Encodable body) {
    return topic.cluster.executeRequest(0, type, body);
  }
}
