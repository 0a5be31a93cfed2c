package io.pomelo.broker.growth;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.InheritedCommit;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.CommitSource;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A queue is split while the holder of its lock has buffered messages, and its children move. */
class SplitFenceMoveTest {
  private static final String TOPIC = "orders";
  private static final String GROUP = "stock";
  private static final long HOLDER = 11;
  private static final long OTHER = 12;
  private static final int PARENT = 0;
  private static final int CHILD = 1;
  private static final int MESSAGE_COUNT = 10;

  enum Moves {
    PARENT,
    CHILD,
    BOTH_TOGETHER,
    BOTH_TO_DIFFERENT_GROUPS,
    CHILD_AND_BACK
  }

  @AutoClose private BrokerCluster cluster = new BrokerCluster(3);

  @BeforeEach
  void splitLockedQueue() {
    TopicMetadata topic = cluster.createTopic(TOPIC, TopicConfig.DEFAULT);
    TestProducer producer = cluster.getGroup(0).newProducer("");
    IntStream.range(0, MESSAGE_COUNT)
        .forEach(index -> producer.send(TestMessage.of(topic, "key-" + index, "body")));
    assertThat(tryLock(PARENT, HOLDER)).isTrue();
    cluster.splitEvenly(TOPIC, 2);
  }

  @ParameterizedTest
  @EnumSource
  void fenceLastsUntilTheParentIsCommitted(Moves moves) {
    runMoves(moves);
    for (BrokerFixture group : cluster.listGroups()) {
      group.publishCheckpoint();
      group.restart();
    }

    commitParent(MESSAGE_COUNT - 1);
    for (int round = 0; round < 4; round++) {
      assertThat(tryLock(PARENT, HOLDER)).isTrue();
      cluster.advanceMs(20_000);
      assertThat(tryLock(CHILD, OTHER)).isFalse();
    }
    commitParent(MESSAGE_COUNT);
    cluster.advanceMs(1000);

    assertThat(tryLock(CHILD, OTHER)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void fenceEndsWhenAnotherHolderTakesTheParent(Moves moves) {
    runMoves(moves);

    sendRequest(
        PARENT,
        FrameType.LOCK_QUEUES,
        new LockQueuesRequest(GROUP, 0, HOLDER, 0, true, List.of(getQueue(PARENT).queueId())));
    assertThat(tryLock(PARENT, OTHER)).isTrue();
    cluster.advanceMs(1000);

    assertThat(tryLock(CHILD, OTHER)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void fenceEndsWhenTheParentsLockExpires(Moves moves) {
    runMoves(moves);
    assertThat(tryLock(PARENT, HOLDER)).isTrue();

    cluster.advanceMs(LockQueuesRequest.LEASE_MS - 100);
    assertThat(tryLock(CHILD, OTHER)).isFalse();
    cluster.advanceMs(3000);

    assertThat(tryLock(CHILD, OTHER)).isTrue();
  }

  @Test
  void fenceStaysWhileTheParentsOwnerIsUnreachableUntilTheFinalCommit() {
    runMoves(Moves.CHILD);
    cluster.setReachable(0, false);
    cluster.advanceMs(2 * LockQueuesRequest.LEASE_MS);
    assertThat(tryLock(CHILD, OTHER)).isFalse();

    InheritedCommit commit =
        new InheritedCommit(
            getQueue(CHILD).queueId(), 0, MESSAGE_COUNT, true, new CommitSource(HOLDER, 1, 0));
    sendRequest(
        CHILD,
        FrameType.COMMIT_OFFSETS,
        new CommitOffsetsRequest(GROUP, 0, List.of(), List.of(), List.of(), List.of(commit)));

    assertThat(tryLock(CHILD, OTHER)).isTrue();
  }

  @Test
  void splitOfAMovedChildCopiesItsFence() {
    runMoves(Moves.CHILD);
    cluster.splitQueues(TOPIC, HashRange.ALL.getPartStart(3, 4));
    cluster.advanceMs(5000);
    assertThat(tryLock(CHILD + 1, OTHER)).isFalse();

    commitParent(MESSAGE_COUNT);
    cluster.advanceMs(1000);

    assertThat(tryLock(CHILD + 1, OTHER)).isTrue();
  }

  @Test
  void moveWaitsForTheFenceBelowFormatVersion5() {
    cluster.close();
    cluster = new BrokerCluster(2, BrokerFixture.DEFAULT_OPTIONS, FormatVersion.V4);
    splitLockedQueue();

    long moveId = cluster.beginMove(TOPIC, getQueue(CHILD), 1);
    cluster.advanceMs(10_000);
    assertThat(cluster.getGroup(0).getBroker().getMetadata().getAppliedMoveIds()).isEmpty();
    assertThat(cluster.getGroup(1).getBroker().listMoveReports().getFirst().waitCause())
        .contains("consumer group 'stock' of topic 'orders' has an orderly consumer");
    commitParent(MESSAGE_COUNT);
    cluster.finishMove(moveId);

    assertThat(tryLock(CHILD, OTHER)).isTrue();
  }

  private void runMoves(Moves moves) {
    long startMs = cluster.getGroup(0).clock.getMonotonicMs();
    switch (moves) {
      case PARENT -> moveQueue(PARENT, 1);
      case CHILD -> moveQueue(CHILD, 1);
      case BOTH_TOGETHER -> cluster.moveQueues(TOPIC, HashRange.ALL, 1);
      case BOTH_TO_DIFFERENT_GROUPS -> {
        moveQueue(CHILD, 1);
        moveQueue(PARENT, 2);
      }
      case CHILD_AND_BACK -> {
        moveQueue(CHILD, 1);
        moveQueue(CHILD, 0);
      }
    }
    assertThat(cluster.getGroup(0).clock.getMonotonicMs() - startMs)
        .as("duration of the moves")
        .isLessThan(LockQueuesRequest.LEASE_MS);
  }

  private void moveQueue(int queueIndex, int targetGroupId) {
    cluster.moveQueue(TOPIC, getQueue(queueIndex), targetGroupId);
  }

  private QueueMetadata getQueue(int queueIndex) {
    return cluster.getTopic(TOPIC).listQueues().get(queueIndex);
  }

  private void commitParent(long offset) {
    sendRequest(
        PARENT,
        FrameType.COMMIT_OFFSETS,
        new CommitOffsetsRequest(
            GROUP,
            0,
            List.of(new OffsetCommit(getQueue(PARENT).queueId(), HOLDER, offset, false, false)),
            List.of(),
            List.of(),
            List.of()));
  }

  private void sendRequest(int queueIndex, FrameType type, Encodable body) {
    assertThat(cluster.executeRequest(getQueue(queueIndex).groupId(), type, body).errorCode())
        .isEqualTo(ErrorCode.NONE);
  }

  private boolean tryLock(int queueIndex, long holderId) {
    QueueMetadata queue = getQueue(queueIndex);
    return cluster
        .executeRequest(
            queue.groupId(),
            FrameType.LOCK_QUEUES,
            new LockQueuesRequest(GROUP, 0, holderId, 0, false, List.of(queue.queueId())))
        .decodeBody(LockQueuesResponse::decode)
        .queueIds()
        .contains(queue.queueId());
  }
}
