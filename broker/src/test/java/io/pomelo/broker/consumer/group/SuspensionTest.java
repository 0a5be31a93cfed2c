package io.pomelo.broker.consumer.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.RecordingConnection;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SuspendAssignmentsRequest;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.raft.machine.Proposer;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SuspensionTest {
  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 2);
  private final TestMember member = TestMember.joinGroup(fixture, "stock", 1, orders);

  @Test
  void queuesAreAssignedOnlyAfterTheLastSuspension() {
    assertThat(sendSuspension(1, true)).isEqualTo(2);
    member.releaseRevokedQueues();
    assertThat(sendSuspension(2, true)).isZero();

    assertThat(sendSuspension(1, false)).isZero();
    assertThat(sendSuspension(2, false)).isEqualTo(2);
  }

  @Test
  void suspensionSurvivesARestartAndEndsWithItsLease() {
    sendSuspension(1, true);
    member.leaveGroup();
    fixture.publishCheckpoint();
    fixture.restart();
    TestMember successor = TestMember.joinGroup(fixture, "stock", 2, orders);

    TestMember.advanceWithHeartbeats(fixture, SuspendAssignmentsRequest.LEASE_MS - 1000, successor);
    assertThat(sendSuspension(1, true)).isZero();
    TestMember.advanceWithHeartbeats(fixture, SuspendAssignmentsRequest.LEASE_MS - 1000, successor);
    assertThat(successor.getQueueIds()).isEmpty();

    TestMember.advanceWithHeartbeats(fixture, 2000, successor);
    assertThat(successor.getQueueIds()).containsExactly(0, 1);
  }

  @Test
  void requestOfRelease03IsRefused() {
    SuspendAssignmentsRequest request =
        new SuspendAssignmentsRequest(new SubscriptionId("stock", orders.topicId()), 1, true);

    assertThat(
            fixture
                .executeRequest(new RecordingConnection(), FrameType.SUSPEND_ASSIGNMENTS, request)
                .errorCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  /** Logs the command as a leader of release 0.3 does, and returns the number of owned queues. */
  private int sendSuspension(long operationId, boolean isSuspended) {
    SuspendAssignmentsRequest request =
        new SuspendAssignmentsRequest(
            new SubscriptionId("stock", orders.topicId()), operationId, isSuspended);
    new Proposer(fixture.log).proposeCommand(CommandType.SUSPEND_ASSIGNMENTS, request);
    fixture.runUntilIdle();
    return Objects.requireNonNull(
            fixture
                .getBroker()
                .getConsumers()
                .getState()
                .getDirectory()
                .findSubscription(request.subscription()))
        .getOwnership()
        .countOwnedQueues();
  }
}
