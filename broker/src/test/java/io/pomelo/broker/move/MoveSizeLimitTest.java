package io.pomelo.broker.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.Broker;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.object.MemoryObjectStore;
import io.pomelo.storage.object.ObjectStore;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic's limits count its records as they were sent, without the origin that a move adds. */
class MoveSizeLimitTest {
  private static final int QUOTA_BYTES = 4 << 20;

  /** Takes 80% of the quota. */
  private static final int MESSAGE_COUNT = 20_000;

  private static final int BATCH_SIZE = 500;
  private static final int RECORD_BYTES = 168;

  /** Completes a record with a key of one byte. */
  private static final String BODY = "x".repeat(RECORD_BYTES - MessageRecord.HEADER_SIZE - 1);

  private static final TopicConfig DROP_CONFIG =
      TopicConfig.DEFAULT.withBacklogQuota(QUOTA_BYTES, BacklogPolicy.DROP);

  private MoveCluster cluster = new MoveCluster(1);
  private MoveClient client = new MoveClient(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void backlogBelowItsQuotaIsRetainedWithoutAMove() {
    sendBacklog();

    assertBacklogIsRetained();
  }

  @Test
  void backlogBelowItsQuotaIsRetainedAfterAMove() {
    sendBacklog();

    cluster.moveShard(0, 1);

    assertBacklogIsRetained();
  }

  @Test
  void backlogIsRetainedAfterFurtherMovesASplitAndARestart() {
    sendBacklog();

    cluster.moveShard(0, 1);
    cluster.moveShard(0, 2);
    cluster.detachHashesFrom(1L << 31);
    cluster.runForMs(2000);
    cluster.groups.get(2).publishCheckpoint();
    cluster.restartGroup(2, /* losesUnappliedCommands= */ false);

    assertBacklogIsRetained();
  }

  @Test
  void historyBelowTheRetentionSizeIsRetainedAfterAMove() {
    cluster.alterTopic(TopicConfig.DEFAULT.withRetentionBytes(QUOTA_BYTES));
    sendMessages(MESSAGE_COUNT, MessageRecord.NOT_DELAYED);
    cluster.acknowledgeMessages(MoveCluster.TOPIC);

    cluster.moveShard(0, 1);

    assertBacklogIsRetained();
  }

  @Test
  void archiveCountsNoMovedRecord() {
    replaceCluster(/* diskBudgetBytes= */ 32 << 20, new MemoryObjectStore());
    sendMessages(3 * MESSAGE_COUNT, MessageRecord.NOT_DELAYED);

    cluster.moveShard(0, 1);
    cluster.runForMs(2000);

    // The size limit adds these bytes to those on the disk.
    Broker target = cluster.getBroker(1);
    // The topic has an entry once one of its records is uploaded.
    assertThat(target.getArchive().getTotalBytesByTopicId())
        .containsEntry(cluster.getTopic().topicId(), 0L);
  }

  @Test
  void backlogBelowTheAutomaticQuotaIsRetainedAfterAMove() {
    // With their index entries and the journal, the messages take 46% of it, and their origins 9%.
    replaceCluster(/* diskBudgetBytes= */ 31 << 20, null);
    cluster.alterTopic(TopicConfig.DEFAULT.withBacklogQuota(0, BacklogPolicy.DROP));
    sendMessages(3 * MESSAGE_COUNT, MessageRecord.NOT_DELAYED);

    cluster.moveShard(0, 1);
    cluster.runForMs(11_000);

    assertThat(cluster.readBodies().size()).isEqualTo(3 * MESSAGE_COUNT);
  }

  @Test
  void automaticQuotaCountsTheIndexesOfAMovedBacklog() {
    replaceCluster(/* diskBudgetBytes= */ 31 << 20, null);
    sendMessages(3 * MESSAGE_COUNT, MessageRecord.NOT_DELAYED);
    cluster.moveShard(0, 1);

    // The backlog took 46% of the source's disk, and takes 62% of this one. These add 2%.
    ErrorCode result = ErrorCode.NONE;
    for (int count = 0; count < 3 && result == ErrorCode.NONE; count++) {
      result = client.trySend(1, TestMessage.of(cluster.getTopic(), "a", "x".repeat(320_000)));
      cluster.runForMs(2000);
    }

    assertThat(result).isEqualTo(ErrorCode.BACKLOG_QUOTA_EXCEEDED);
  }

  /** Without a visible message, the moved queue has an empty prefix. */
  @ParameterizedTest
  @ValueSource(ints = {0, BATCH_SIZE})
  void movedTimersAreRetainedAfterTheyFire(int visibleCount) {
    cluster.alterTopic(DROP_CONFIG);
    sendMessages(visibleCount, MessageRecord.NOT_DELAYED);
    long dueMs = cluster.getWallTimeMs() + 10_000;
    sendMessages(BATCH_SIZE, dueMs);
    // These fire after a measurement, which the next one continues without reading them.
    sendMessages(MESSAGE_COUNT - visibleCount - BATCH_SIZE, dueMs + 11_000);

    cluster.moveShard(0, 1);
    cluster.runForMs(22_000);

    assertBacklogIsRetained();
    cluster.groups.get(1).publishCheckpoint();
    cluster.restartGroup(1, /* losesUnappliedCommands= */ false);
    assertBacklogIsRetained();
  }

  @Test
  void movedBacklogBelowItsQuotaRefusesNoSend() {
    cluster.alterTopic(TopicConfig.DEFAULT.withBacklogQuota(QUOTA_BYTES, BacklogPolicy.REFUSE));
    sendMessages(MESSAGE_COUNT, MessageRecord.NOT_DELAYED);
    cluster.moveShard(0, 1);

    for (int count = 0; count < 8; count++) {
      sendMessages(BATCH_SIZE, MessageRecord.NOT_DELAYED);
      cluster.runForMs(2000);
    }

    assertThat(cluster.readBodies().size()).isEqualTo(MESSAGE_COUNT + 8 * BATCH_SIZE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movedBacklogIsTrimmedToItsQuota(boolean isSplit) {
    sendBacklog();
    cluster.moveShard(0, 1);
    if (isSplit) {
      cluster.detachHashesFrom(1L << 31);
    }

    sendMessages(MESSAGE_COUNT / 2, MessageRecord.NOT_DELAYED);
    cluster.runForMs(10_000);

    // A prefix expires in 1,024 steps.
    int quotaCount = QUOTA_BYTES / RECORD_BYTES;
    assertThat(cluster.readBodies().size())
        .isBetween(quotaCount, quotaCount + Math.ceilDiv(MESSAGE_COUNT, 1024));
  }

  @Test
  void largestMessagesSurviveRepeatedMoves() {
    String key = "k".repeat(Limits.MAX_KEY_BYTES);
    List<String> bodies =
        IntStream.range(0, 3).mapToObj(i -> ("" + i).repeat(Limits.MAX_BODY_BYTES)).toList();
    client.sendMessage(key, bodies.get(0));
    client.sendTimer(key, bodies.get(2), cluster.getWallTimeMs() + 10_000);
    var transactionId = client.prepareTransaction(key, bodies.get(1), MessageRecord.NOT_DELAYED);

    List.of(1, 2, 0).forEach(groupId -> cluster.moveShard(0, groupId));
    client.decideTransaction(transactionId, /* commit= */ true);
    cluster.runForMs(11_000);

    assertThat(cluster.readBodies().equals(bodies)).as("the bodies are unchanged").isTrue();
  }

  private void replaceCluster(long diskBudgetBytes, @Nullable ObjectStore store) {
    cluster.close();
    cluster =
        new MoveCluster(
            1, new BrokerOptions(256L << 20, diskBudgetBytes), /* hasShards= */ true, store);
    client = new MoveClient(cluster);
  }

  private void sendBacklog() {
    cluster.alterTopic(DROP_CONFIG);
    sendMessages(MESSAGE_COUNT, MessageRecord.NOT_DELAYED);
  }

  private void sendMessages(int messageCount, long dueMs) {
    for (int count = 0; count < messageCount; count += BATCH_SIZE) {
      client.sendBatch(
          "a",
          topic ->
              Collections.nCopies(
                  BATCH_SIZE, TestMessage.of(topic, "a", BODY).withDeliverAtMs(dueMs)));
    }
  }

  private void assertBacklogIsRetained() {
    cluster.runForMs(10_000);
    int messageCount = cluster.readBodies().size();
    assertThat(messageCount).as("unexpired messages").isEqualTo(MESSAGE_COUNT);
  }
}
