package io.pomelo.broker.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.move.ReadShardRequest;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.index.IndexPart;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a move stores counts toward the quotas, and only for as long as it is needed. */
class MoveSpaceTest {
  private static final long BUDGET_BYTES = 32 << 20;

  /** Ten such messages take a hundredth of the budget. */
  private static final String BODY = "x".repeat((int) (BUDGET_BYTES / 1000));

  private static final String ORDERS = MoveCluster.TOPIC;
  private static final String AUDIT = "audit";
  private static final String REMINDERS = "reminders";

  private final MoveCluster cluster =
      new MoveCluster(1, new BrokerOptions(256L << 20, BUDGET_BYTES));
  private final MoveClient client = new MoveClient(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void waitingMoveKeepsTheHistoryOfItsTarget() {
    createTopic(AUDIT, 1);
    sendHistory(AUDIT, 15);
    cluster.alterTopic(TopicConfig.DEFAULT.withRetentionBytes(BUDGET_BYTES / 32));
    GlobalRecordId transactionId = beginWaitingMove();

    sendHistory(ORDERS, 150);

    assertThat(cluster.getWaitCause(1)).contains("transaction");
    assertThat(cluster.readDeliveries(cluster.getPublishedTopic(AUDIT)).size())
        .as("history of the target")
        .isEqualTo(150);
    assertThat(cluster.groups.get(1).log.getEndPosition())
        .as("log of the target")
        .isLessThan(BUDGET_BYTES / 4);
    client.sendMessage("a", "last");
    client.decideTransaction(transactionId, /* commit= */ false);
    cluster.awaitMoves();
    assertThat(cluster.readBodies().getLast()).isEqualTo("last");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pausedCopyMovesEveryMessage(boolean restartsTarget) {
    GlobalRecordId transactionId = beginWaitingMove();
    sendHistory(ORDERS, 10);
    sendBacklog(10);
    if (restartsTarget) {
      cluster.restartGroup(1, /* losesUnappliedCommands= */ true);
    }
    sendBacklog(10);

    client.decideTransaction(transactionId, /* commit= */ false);

    assertAllOrdersMove(300);
  }

  @Test
  void probeThatFindsTheShardFrozenCompletesNoImport() {
    GlobalRecordId transactionId = beginWaitingMove();
    sendBacklog(10);
    int callCount = listReads().size();
    cluster.runUntil("the next probe", () -> listReads().size() > callCount + 1);
    cluster.runForMs(10);
    client.decideTransaction(transactionId, /* commit= */ false);

    // As if an earlier leader of the target had sent it.
    ReadShardRequest probe = listReads().getLast();
    ByteBuf body = Unpooled.buffer();
    new ReadShardRequest(
            probe.moveId(),
            probe.layoutHash(),
            probe.cursor(),
            probe.nextOffsets(),
            /* mayFreeze= */ true,
            probe.minHorizonMs(),
            probe.maxBytes(),
            probe.maxHeldCount(),
            probe.acceptsSharedPages())
        .encode(body);
    cluster.repeatCall(
        new MoveCluster.Call(1, 0, FrameType.READ_SHARD, body, NodeRequestSender.IGNORE_OUTCOME));

    assertAllOrdersMove(100);
  }

  @Test
  void copyRestartsIfItsFreezesKeepFailing() {
    cluster.isResponseLost =
        call -> call.type() == FrameType.READ_SHARD && decodeRead(call).mayFreeze();
    cluster.beginMove(0, 1);
    QueueIndexStore targetIndex = cluster.getBroker(1).getQueues().getIndexStore();

    // The consumer stays 100 messages behind, so no pause finds all copies acknowledged.
    long maxCopyCount = 0;
    for (int percent = 1; percent <= 60; percent++) {
      sendBacklog(1);
      cluster.acknowledgeMessages(ORDERS, /* lagCount= */ 100);
      cluster.runForMs(300);
      cluster.groups.forEach(BrokerFixture::publishCheckpoint);
      maxCopyCount =
          Math.max(
              maxCopyCount,
              targetIndex.getLayout(0).parts().stream()
                  .filter(IndexPart.Imported.class::isInstance)
                  .mapToLong(part -> part.endOffset() - part.startOffset())
                  .sum());
    }

    assertThat(maxCopyCount).isBetween(100L, 300L);
    cluster.isResponseLost = _ -> false;
    assertAllOrdersMove(600);
  }

  @Test
  void givenUpHistoryLowersTheLimitOfPendingMessages() {
    int shardId = createShard();
    createTopic(REMINDERS, shardId);
    createTopic(AUDIT, shardId);
    giveUpHistory(45);

    ErrorCode refusal = sendUntilRefused(REMINDERS, cluster.getWallTimeMs() + 3_600_000);

    assertThat(refusal).isEqualTo(ErrorCode.BACKLOG_QUOTA_EXCEEDED);
    assertThat(sendMessage(AUDIT, MessageRecord.NOT_DELAYED)).isEqualTo(ErrorCode.NONE);
  }

  @Test
  void givenUpHistoryLowersTheBacklogQuotaUntilItIsCopied() {
    createTopic(AUDIT, createShard());
    giveUpHistory(45);

    assertThat(sendUntilRefused(AUDIT, MessageRecord.NOT_DELAYED))
        .isEqualTo(ErrorCode.BACKLOG_QUOTA_EXCEEDED);

    cluster.isRequestLost = _ -> false;
    cluster.runForMs(15_000);
    assertThat(sendMessage(AUDIT, MessageRecord.NOT_DELAYED)).isEqualTo(ErrorCode.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void earlyExpiryOfAnotherTopicKeepsHistoryThatIsNotCopiedYet(int laterPercent) {
    createTopic(AUDIT, 1);
    giveUpHistory(10);
    sendHistory(ORDERS, laterPercent);

    sendHistory(AUDIT, 120);

    assertThat(cluster.readDeliveries(cluster.getPublishedTopic(AUDIT)).size()).isLessThan(800);
    cluster.isRequestLost = _ -> false;
    cluster.runForMs(15_000);
    assertThat(cluster.readBodies().size()).isEqualTo(100 + 10 * laterPercent);
  }

  @Test
  void movedHistoryThatIsOlderThanTheMinRetentionRefusesNoSend() {
    sendHistory(ORDERS, 60);
    cluster.advanceClocksMs(120_000);
    cluster.alterTopic(TopicConfig.DEFAULT.withMinRetentionMs(100_000));

    cluster.moveShard(0, 1);

    // More than the disk has left, so the moved history must expire early.
    sendHistory(ORDERS, 20);
    cluster.restartGroup(1, /* losesUnappliedCommands= */ false);
    sendHistory(ORDERS, 20);
    assertThat(cluster.readBodies().size()).isBetween(500, 800);
  }

  @Test
  void minRetentionKeepsTheYoungPartOfMovedHistory() {
    sendHistory(ORDERS, 10);
    cluster.advanceClocksMs(120_000);
    cluster.runForMs(100);
    sendHistory(ORDERS, 5);
    cluster.moveShard(0, 1);

    cluster.alterTopic(
        TopicConfig.DEFAULT.withMinRetentionMs(100_000).withRetentionBytes(BUDGET_BYTES / 32));
    cluster.runForMs(7000);
    client.sendMessage("a", "last");
    cluster.runForMs(12_000);

    assertThat(cluster.readBodies().size()).isEqualTo(51);
  }

  @Test
  void movedHistoryThatIsYoungerThanTheMinRetentionTakesTheQuota() {
    cluster.alterTopic(TopicConfig.DEFAULT.withMinRetentionMs(100_000));
    sendHistory(ORDERS, 40);
    cluster.moveShard(0, 1);
    cluster.runForMs(3000);

    assertThat(sendUntilRefused(ORDERS, MessageRecord.NOT_DELAYED))
        .isEqualTo(ErrorCode.BACKLOG_QUOTA_EXCEEDED);

    assertThat(cluster.readBodies().size()).isBetween(450, 520);
  }

  private void assertAllOrdersMove(int messageCount) {
    cluster.awaitMoves();
    assertThat(cluster.getOwnerId("a")).isEqualTo(1);
    assertThat(cluster.readDeliveries())
        .extracting(MoveCluster.Delivery::offset)
        .isEqualTo(LongStream.range(0, messageCount).boxed().toList());
  }

  private List<ReadShardRequest> listReads() {
    return cluster.sentCalls.stream()
        .filter(call -> call.type() == FrameType.READ_SHARD)
        .map(MoveSpaceTest::decodeRead)
        .toList();
  }

  private static ReadShardRequest decodeRead(MoveCluster.Call call) {
    return ReadShardRequest.decode(call.body().duplicate());
  }

  private void sendBacklog(int budgetPercent) {
    for (int count = 0; count < 10 * budgetPercent; count++) {
      // The log stores refused sends too, so none is repeated during a freeze.
      while (sendMessage(ORDERS, MessageRecord.NOT_DELAYED) == ErrorCode.QUEUE_SEALED) {
        cluster.runForMs(500);
      }
      cluster.runForMs(20);
    }
  }

  /** Returns a second shard of group 0, which has no message of the orders. */
  private int createShard() {
    return cluster.detachHashesFrom(0xffff_ff00L);
  }

  private void createTopic(String name, int shardId) {
    cluster.createTopic(name, 1, shardId);
    cluster.synchronizeMetadata();
    cluster.acknowledgeMessages(name);
  }

  /** Returns the transaction inside and outside shard 0, for which its move to group 1 waits. */
  private GlobalRecordId beginWaitingMove() {
    createTopic("inside", 0);
    createTopic("outside", createShard());
    long transactionId =
        client
            .getProducer(0)
            .prepare(
                TestMessage.of(cluster.getPublishedTopic("inside"), "a", "half"),
                TestMessage.of(cluster.getPublishedTopic("outside"), "a", "half"));
    cluster.beginMove(0, 1);
    return new GlobalRecordId(0, transactionId);
  }

  /** Moves shard 0 with that much history to group 1, which cannot copy it. */
  private void giveUpHistory(int budgetPercent) {
    sendHistory(ORDERS, budgetPercent);
    cluster.isRequestLost = call -> call.type() == FrameType.READ_HISTORY_MESSAGES;
    cluster.moveShard(0, 1);
    assertThat(cluster.getOwnerId("a")).isEqualTo(1);
  }

  /** Sends and acknowledges 5% of the budget per second, and fails if a send is refused. */
  private void sendHistory(String topicName, int budgetPercent) {
    for (int percent = 0; percent < budgetPercent; percent++) {
      assertThat(sendPercent(topicName, MessageRecord.NOT_DELAYED)).isEqualTo(ErrorCode.NONE);
      cluster.acknowledgeMessages(topicName);
    }
  }

  private ErrorCode sendUntilRefused(String topicName, long dueMs) {
    ErrorCode result = ErrorCode.NONE;
    for (int percent = 0; percent < 100 && result == ErrorCode.NONE; percent++) {
      result = sendPercent(topicName, dueMs);
    }
    return result;
  }

  /** Sends a hundredth of the budget, up to the first refusal. */
  private ErrorCode sendPercent(String topicName, long dueMs) {
    ErrorCode result = ErrorCode.NONE;
    for (int count = 0; count < 10 && result == ErrorCode.NONE; count++) {
      result = sendMessage(topicName, dueMs);
      cluster.runForMs(20);
    }
    cluster.groups.forEach(BrokerFixture::publishCheckpoint);
    return result;
  }

  private ErrorCode sendMessage(String topicName, long dueMs) {
    TopicMetadata topic = cluster.getPublishedTopic(topicName);
    return client.trySend(
        topic.listQueues().getFirst().groupId(),
        TestMessage.of(topic, "a", BODY).withDeliverAtMs(dueMs));
  }
}
