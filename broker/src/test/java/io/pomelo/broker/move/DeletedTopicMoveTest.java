package io.pomelo.broker.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.TestMessage;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.record.GlobalRecordId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard moves while one of its open transactions has a message in a deleted topic. */
class DeletedTopicMoveTest {
  private static final String DELETED_TOPIC = "deleted";

  private final MoveCluster cluster = new MoveCluster(2);
  private final MoveClient client = new MoveClient(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transactionMovesWithoutItsLaterMessage(boolean commits) {
    GlobalRecordId transactionId = prepareAndBeginMove(/* deletesFirstMessage= */ false);

    assertMoveEnds();

    assertThat(cluster.getBroker(0).getTransactions().getOpenCount()).isZero();
    assertThat(cluster.readBodies()).isEmpty();
    assertThat(client.decideTransaction(transactionId, commits)).isEqualTo(ErrorCode.NONE);
    cluster.runForMs(100);
    assertThat(cluster.readBodies())
        .containsExactly(commits ? new String[] {"half", "waiting"} : new String[] {"waiting"});
  }

  @Test
  void transactionMovesWithoutItsFirstMessage() {
    GlobalRecordId transactionId = prepareAndBeginMove(/* deletesFirstMessage= */ true);

    assertMoveEnds();

    assertThat(client.decideTransaction(transactionId, true)).isEqualTo(ErrorCode.NONE);
    assertThat(cluster.readBodies()).containsExactly("half", "waiting");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transactionKeepsItsIdThroughARestartAndASecondMove(boolean commits) {
    GlobalRecordId transactionId = prepareAndBeginMove(/* deletesFirstMessage= */ true);
    assertMoveEnds();
    cluster.groups.get(1).publishCheckpoint();
    cluster.restartGroup(1, /* losesUnappliedCommands= */ false);

    cluster.moveShard(0, 2);

    assertThat(cluster.groups)
        .map(group -> group.getBroker().getTransactions().getOpenCount())
        .containsExactly(0, 0, 1);
    assertThat(client.decideTransaction(transactionId, commits)).isEqualTo(ErrorCode.NONE);
    cluster.runForMs(100);
    assertThat(cluster.readBodies())
        .containsExactly(commits ? new String[] {"half", "waiting"} : new String[] {"waiting"});
  }

  /** The copy of the held records has passed the first message when its topic is deleted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionOfATopicOutsideTheShardEndsTheWait(boolean isFirstMessageDelayed) {
    int stayingShardId = cluster.detachHashesFrom(HashRange.ALL.end() - 1);
    cluster.createTopic(DELETED_TOPIC, 1, stayingShardId);
    cluster.synchronizeMetadata();
    TestMessage deleted = TestMessage.of(cluster.getPublishedTopic(DELETED_TOPIC), "a", "deleted");
    long transactionId =
        client
            .getProducer(0)
            .prepare(
                isFirstMessageDelayed
                    ? deleted.withDeliverAtMs(cluster.getWallTimeMs() + 1000)
                    : deleted,
                TestMessage.of(cluster.getTopic(), "a", "half"));
    client.sendMessage("a", "waiting");
    cluster.beginMove(0, 1);
    cluster.runForMs(2000);
    assertThat(cluster.getWaitCause(1)).contains("inside and outside the shard");

    cluster.deleteTopic(DELETED_TOPIC);
    cluster.runForMs(10_000);

    assertMoveEnds();
    assertThat(client.decideTransaction(new GlobalRecordId(0, transactionId), true))
        .isEqualTo(ErrorCode.NONE);
    cluster.runForMs(2000);
    assertThat(cluster.readBodies()).containsExactly("half", "waiting");
  }

  private GlobalRecordId prepareAndBeginMove(boolean deletesFirstMessage) {
    cluster.createTopic(DELETED_TOPIC, 1, 0);
    cluster.synchronizeMetadata();
    TestMessage kept = TestMessage.of(cluster.getTopic(), "a", "half");
    TestMessage deleted =
        TestMessage.of(cluster.getBroker(0).getMetadata().getTopic(DELETED_TOPIC), "a", "deleted");
    long transactionId =
        deletesFirstMessage
            ? client.getProducer(0).prepare(deleted, kept)
            : client.getProducer(0).prepare(kept, deleted);
    client.sendMessage("a", "waiting");
    cluster.deleteTopic(DELETED_TOPIC);
    cluster.synchronizeMetadata();
    cluster.beginMove(0, 1);
    cluster.runForMs(2000);
    return new GlobalRecordId(0, transactionId);
  }

  private void assertMoveEnds() {
    assertThat(cluster.getOwnerId("a")).as("wait cause: " + cluster.getWaitCause(1)).isEqualTo(1);
    cluster.awaitMoves();
  }
}
