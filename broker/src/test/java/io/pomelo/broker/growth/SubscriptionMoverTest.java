package io.pomelo.broker.growth;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerCluster;
import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.protocol.consumer.AssignmentId;
import io.pomelo.protocol.consumer.GetOffsetsRequest;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.HeartbeatRequest;
import io.pomelo.protocol.consumer.HeldLease;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesResponse;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.UpdateKeyLeasesRequest.Report;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicConfig;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The only queue of a topic, with ten messages, moves from group 0 to group 1. */
class SubscriptionMoverTest {
  private static final String GROUP = "stock";
  private static final long HOLDER = 11;

  @AutoClose private final BrokerCluster cluster = new BrokerCluster(2);
  private final BrokerFixture source = cluster.getGroup(0);
  private final BrokerFixture target = cluster.getGroup(1);
  private final TopicMetadata orders = cluster.createTopic("orders", TopicConfig.DEFAULT);
  private final QueueMetadata queue = orders.listQueues().getFirst();

  @BeforeEach
  void fillQueue() {
    TestProducer producer = source.newProducer("");
    IntStream.range(0, 10)
        .forEach(index -> producer.send(TestMessage.of(orders, "key-" + index, "body")));
  }

  @Test
  void ownerReportsItsLastProgressInTheTarget() {
    TestMember owner = TestMember.joinGroup(source, GROUP, 1, orders).updateKeyLeases();
    AssignmentId assignment = owner.getAssignmentId(queue.queueId());
    owner.commitProgress(queue.queueId(), 3);

    int queueId = cluster.moveQueue("orders", queue, 1).queueId();
    TestMember moved = TestMember.joinGroup(target, GROUP, 1, orders);
    assertThat(moved.getQueueIds()).isEmpty();
    assertThat(moved.sendHeartbeat().leases().heldLeases())
        .map(HeldLease::assignment)
        .containsExactly(assignment);
    moved.updateKeyLeases(
        new Report(orders.topicId(), assignment, LeasedKeys.NONE, new QueueProgress(5, List.of())));
    moved.sendHeartbeat();

    assertThat(moved.getAssignment(queueId).progress().watermark()).isEqualTo(5);
  }

  @Test
  void leaseOfAnAbsentOwnerOutlastsItsLeaseInTheSourceAndARestart() {
    TestMember.joinGroup(source, GROUP, 1, orders)
        .updateKeyLeases()
        .commitProgress(queue.queueId(), 3);

    int queueId = cluster.moveQueue("orders", queue, 1).queueId();
    target.publishCheckpoint();
    target.restart();
    // The end of a membership in the target says nothing of the one in the source.
    TestMember.joinGroup(target, GROUP, 1, orders).leaveGroup();
    TestMember other = TestMember.joinGroup(target, GROUP, 2, orders).updateKeyLeases();
    TestMember.advanceWithHeartbeats(target, Member.LEASE_MS, other);
    assertThat(other.getQueueIds()).isEmpty();
    TestMember.advanceWithHeartbeats(target, 1000, other);

    assertThat(other.getAssignment(queueId).progress().watermark()).isEqualTo(3);
  }

  @Test
  void moveWaitsUntilAnOldClientHasReleasedTheQueue() {
    TestMember old = TestMember.joinGroup(source, GROUP, 1, orders);

    long moveId = cluster.beginMove("orders", queue, 1);
    for (int round = 0; round < 12; round++) {
      cluster.advanceMs(HeartbeatRequest.INTERVAL_MS);
      old.sendHeartbeat();
    }
    assertThat(source.getBroker().getMetadata().getAppliedMoveIds()).isEmpty();
    assertThat(old.getRevokedQueueIds()).containsExactly(queue.queueId());
    old.commitProgress(queue.queueId(), 4);
    for (int round = 0; source.getBroker().getMetadata().getAppliedMoveIds().isEmpty(); round++) {
      assertThat(round).as("rounds until the handover").isLessThan(100);
      old.releaseRevokedQueues();
      cluster.advanceMs(100);
    }
    cluster.finishMove(moveId);

    assertThat(TestMember.joinGroup(target, GROUP, 1, orders).sendJoin().assignedQueues())
        .map(assignment -> assignment.progress().watermark())
        .containsExactly(4L);
  }

  /** The slow member releases its queue 12 s after each revocation, and the other one at once. */
  @Test
  void slowOldClientPausesOtherConsumerGroupsOnlyBriefly() {
    TestMember slow = TestMember.joinGroup(source, "export", 1, orders);
    TestMember fast = TestMember.joinGroup(source, GROUP, 2, orders);

    cluster.beginMove("orders", queue, 1);
    int callMs = 0;
    int pauseMs = 0;
    int maxPauseMs = 0;
    for (int elapsedMs = 0;
        elapsedMs < 180_000 && source.getBroker().getMetadata().getAppliedMoveIds().isEmpty();
        elapsedMs += 100) {
      slow.sendHeartbeat();
      callMs = slow.getRevokedQueueIds().isEmpty() ? 0 : callMs + 100;
      if (callMs >= 12_000) {
        slow.releaseRevokedQueues();
        callMs = 0;
      }
      fast.sendHeartbeat();
      fast.releaseRevokedQueues();
      pauseMs = fast.getQueueIds().isEmpty() ? pauseMs + 100 : 0;
      maxPauseMs = Math.max(maxPauseMs, pauseMs);
      cluster.advanceMs(100);
    }

    assertThat(maxPauseMs).as("longest pause").isBetween(1, 3000);
    assertThat(target.getBroker().listMoveReports().getFirst().waitCause())
        .contains("release 0.3 client in consumer group 'export' of topic 'orders'");
  }

  @Test
  void lockAndUnconfirmedResetMoveWithTheQueue() {
    assertThat(tryLock(0, queue.queueId(), HOLDER)).isTrue();
    cluster.executeRequest(
        0,
        FrameType.CHANGE_PROGRESS,
        new ChangeProgressRequest(
            new SubscriptionId(GROUP, orders.topicId()),
            false,
            Action.RESET,
            List.of(new QueueOffset(queue.queueId(), 2))));

    int queueId = cluster.moveQueue("orders", queue, 1).queueId();

    GetOffsetsResponse offsets =
        cluster
            .executeRequest(1, FrameType.GET_OFFSETS, new GetOffsetsRequest(GROUP, 0, queueId))
            .decodeBody(GetOffsetsResponse::decode);
    assertThat(offsets.offsets().watermark()).isEqualTo(2);
    assertThat(offsets.isReset()).isTrue();
    assertThat(tryLock(1, queueId, HOLDER + 1)).isFalse();
    cluster.advanceMs(LockQueuesRequest.LEASE_MS + 2000);
    assertThat(tryLock(1, queueId, HOLDER + 1)).isTrue();
  }

  private boolean tryLock(int groupId, int queueId, long holderId) {
    return cluster
        .executeRequest(
            groupId,
            FrameType.LOCK_QUEUES,
            new LockQueuesRequest(GROUP, 0, holderId, 0, false, List.of(queueId)))
        .decodeBody(LockQueuesResponse::decode)
        .queueIds()
        .contains(queueId);
  }
}
