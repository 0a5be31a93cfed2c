package io.pomelo.broker.consumer.group;

import static io.pomelo.broker.consumer.TestMember.advanceWithHeartbeats;
import static io.pomelo.broker.consumer.TestMember.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.BrokerFixture;
import io.pomelo.broker.TestMessage;
import io.pomelo.broker.TestProducer;
import io.pomelo.broker.consumer.TestEntry;
import io.pomelo.broker.consumer.TestMember;
import io.pomelo.broker.consumer.TestStream;
import io.pomelo.broker.consumer.membership.LeaseTable;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.consumer.FetchRequest;
import io.pomelo.protocol.consumer.HeartbeatRequest;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LeaseTest {
  private static final int EXPIRY_MS = Member.LEASE_MS + LeaseTable.EXPIRY_MARGIN_MS;

  @AutoClose private final BrokerFixture fixture = new BrokerFixture();
  private final TopicMetadata orders = fixture.createTopic("orders", 1);
  private final TestMember owner = TestMember.joinGroup(fixture, "stock", 1, orders);
  private final TestMember standby = TestMember.joinGroup(fixture, "stock", 2, orders);

  @Test
  void disconnectedMemberKeepsItsQueuesUntilItsLeaseHasEnded() {
    fixture.closeConnection(owner.connection);

    advanceWithHeartbeats(fixture, Member.LEASE_MS, standby);
    assertThat(standby.getQueueIds()).isEmpty();
    advanceWithHeartbeats(fixture, LeaseTable.EXPIRY_MARGIN_MS, standby);
    assertThat(standby.getQueueIds()).containsExactly(0);
  }

  @Test
  void memberInANodeHasAShorterLeaseThatExpiresAheadOfEarlierOnes() {
    TestMember.joinGroup(fixture, "shipping", JoinGroupRequest.NODE_MEMBER_PREFIX, orders);
    TestMember successor = TestMember.joinGroup(fixture, "shipping", Long.MAX_VALUE, orders);
    changeLeader();

    advanceWithHeartbeats(fixture, Member.NODE_LEASE_MS, successor);
    assertThat(successor.getQueueIds()).isEmpty();

    advanceWithHeartbeats(fixture, LeaseTable.EXPIRY_MARGIN_MS, successor);
    assertThat(successor.getQueueIds()).containsExactly(0);
  }

  @Test
  void newLeaderWaitsAFullLease() {
    advanceWithHeartbeats(fixture, Member.LEASE_MS, owner, standby);
    fixture.setLeader(false);
    fixture.advanceMs(500);
    assertRefused(ErrorCode.NOT_LEADER, standby::sendHeartbeat);
    fixture.setLeader(true);

    advanceWithHeartbeats(fixture, Member.LEASE_MS, standby);
    assertThat(standby.getQueueIds()).isEmpty();
    advanceWithHeartbeats(fixture, LeaseTable.EXPIRY_MARGIN_MS, standby);
    assertThat(standby.getQueueIds()).containsExactly(0);
  }

  @Test
  void electionsDoNotProlongTheLeaseOfADisconnectedMember() {
    fixture.closeConnection(owner.connection);
    fixture.runUntilIdle();
    for (int election = 0; election < 2; election++) {
      advanceWithHeartbeats(fixture, Member.LEASE_MS / 2, standby);
      changeLeader();
    }

    assertQueueMovesAfter(LeaseTable.EXPIRY_MARGIN_MS);
  }

  @Test
  void onlyTheFirstElectionProlongsTheLeaseOfASilentMember() {
    changeLeader();
    advanceWithHeartbeats(fixture, 3000, standby);
    changeLeader();

    assertQueueMovesAfter(EXPIRY_MS - 3000);
  }

  @Test
  void newLeaderWaitsForTheRestOfASilentMembersLease() {
    advanceWithHeartbeats(fixture, 3000, standby);
    changeLeader();

    assertQueueMovesAfter(EXPIRY_MS - 3000);
  }

  @Test
  void inheritedLeasesExpireInTheOrderOfTheirDeadlines() {
    advanceWithHeartbeats(fixture, 500, standby);
    fixture.closeConnection(TestMember.joinGroup(fixture, "shipping", 3, orders).connection);
    advanceWithHeartbeats(fixture, 2500, standby);
    changeLeader();

    assertQueueMovesAfter(EXPIRY_MS - 3000);
  }

  @Test
  void memberDoesNotExpireWhileItsResumptionIsCommitted() {
    advanceWithHeartbeats(fixture, EXPIRY_MS - 1, standby);
    fixture.sendRequest(
        owner.connection, FrameType.HEARTBEAT, new HeartbeatRequest(owner.getMembershipId(), 0));
    fixture.clock.advanceMs(1);
    fixture.getBroker().poll();
    fixture.runUntilIdle();

    assertQueueMovesAfter(EXPIRY_MS);
  }

  @Test
  void memberThatResumedGetsAFullLeaseFromTheNextLeader() {
    changeLeader();
    advanceWithHeartbeats(fixture, 3000, standby);
    owner.sendHeartbeat();
    changeLeader();

    assertQueueMovesAfter(EXPIRY_MS);
  }

  @Test
  void heartbeatThatASuspensionOvertakesRenewsNoLease() {
    Request heartbeat =
        fixture.sendRequest(
            standby.connection,
            FrameType.HEARTBEAT,
            new HeartbeatRequest(owner.getMembershipId(), 0));
    fixture.closeConnection(owner.connection);
    fixture.runUntilIdle();

    assertThat(standby.connection.takeResponse(heartbeat).orElseThrow().errorCode())
        .isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void memberWhoseHeartbeatAwaitsAMajorityIsNotSuspended() {
    advanceWithHeartbeats(fixture, 500, standby);
    fixture.sendRequest(
        owner.connection, FrameType.HEARTBEAT, new HeartbeatRequest(owner.getMembershipId(), 0));

    fixture.clock.advanceMs(600);
    fixture.getBroker().poll();

    assertThat(fixture.log.getUnappliedBytes()).isZero();
  }

  @Test
  void heartbeatsWriteNothingToTheLog() {
    long endPosition = fixture.log.getEndPosition();

    advanceWithHeartbeats(fixture, 3 * EXPIRY_MS, owner, standby);

    assertThat(fixture.log.getEndPosition()).isEqualTo(endPosition);
  }

  @Test
  void unconfirmedLeaderRenewsNoLease() {
    Request heartbeat =
        fixture.sendRequest(
            owner.connection,
            FrameType.HEARTBEAT,
            new HeartbeatRequest(owner.getMembershipId(), 0));
    assertThat(owner.connection.takeResponse(heartbeat)).isEmpty();

    fixture.setLeader(false);
    fixture.runUntilIdle();

    assertThat(owner.connection.takeResponse(heartbeat).orElseThrow().errorCode())
        .isEqualTo(ErrorCode.NOT_LEADER);
  }

  @Test
  void memberWhoseRemovalIsProposedGetsNoLease() {
    advanceWithHeartbeats(fixture, EXPIRY_MS - 1, standby);
    Request repeatedJoin =
        fixture.sendRequest(
            owner.connection,
            FrameType.JOIN_GROUP,
            TestMember.newJoinRequest("stock", 1, StartPosition.EARLIEST, List.of(), orders));

    fixture.advanceMs(1);

    assertThat(owner.connection.takeResponse(repeatedJoin).orElseThrow().errorCode())
        .isEqualTo(ErrorCode.UNKNOWN_MEMBER);
    assertThat(standby.sendHeartbeat().assignedQueues()).hasSize(1);
  }

  @Test
  void truncatedRemovalLeavesTheMembershipIntact() {
    // Nothing is applied, because a committed suspension would end the lease at the next leader
    // too.
    long suspensionBytes = 0;
    for (int elapsedMs = 0; elapsedMs < EXPIRY_MS; elapsedMs += 100) {
      suspensionBytes = fixture.log.getUnappliedBytes();
      fixture.clock.advanceMs(100);
      fixture.getBroker().poll();
    }
    assertThat(fixture.log.getUnappliedBytes()).isGreaterThan(suspensionBytes);

    fixture.setLeader(false);
    fixture.log.truncateUnapplied();
    fixture.setLeader(true);

    advanceWithHeartbeats(fixture, 2 * EXPIRY_MS, owner, standby);
    assertThat(standby.getQueueIds()).isEmpty();
  }

  @Test
  void pausedLeaderExpiresNoMember() {
    fixture.clock.advanceMs(60_000);

    advanceWithHeartbeats(fixture, EXPIRY_MS, owner, standby);

    assertThat(standby.getQueueIds()).isEmpty();
  }

  @Test
  void leaderPauseDoesNotProlongTheLeaseOfADisconnectedMember() {
    fixture.closeConnection(owner.connection);
    advanceWithHeartbeats(fixture, 2000, standby);
    fixture.clock.advanceMs(1100);

    advanceWithHeartbeats(fixture, EXPIRY_MS - 3100, standby);

    assertThat(standby.getQueueIds()).as("queues").containsExactly(0);
  }

  @Test
  void shortLeaderPauseDoesNotProlongTheLeaseOfAMemberThatFailsDuringIt() {
    fixture.clock.advanceMs(1100);

    advanceWithHeartbeats(fixture, EXPIRY_MS - 1100, standby);

    assertThat(standby.getQueueIds()).as("queues").containsExactly(0);
  }

  @Test
  void consumerPausedPastReassignmentAndLeaderChangeIsFenced() {
    TestProducer producer = fixture.newProducer("");
    TestStream stream = owner.openStream(TestStream.UNLIMITED_CREDIT);
    advanceWithHeartbeats(fixture, EXPIRY_MS, standby);
    fixture.setLeader(false);
    fixture.setLeader(true);
    producer.send(TestMessage.of(orders, "a", "created"));

    assertThat(stream.takeBodies()).isEmpty();
    assertThat(stream.takeCloseCodes()).containsExactly(ErrorCode.UNKNOWN_MEMBER);
    assertRefused(ErrorCode.UNKNOWN_MEMBER, owner::sendHeartbeat);
    assertRefused(ErrorCode.UNKNOWN_MEMBER, () -> owner.commitProgress(0, 1));
    assertRefused(ErrorCode.UNKNOWN_MEMBER, () -> owner.openStream(1));
    FetchRequest fetch =
        new FetchRequest(
            owner.getMembershipId(), owner.getAssignment(0).epoch(), 0, 0, 1, KeyHash.NO_KEY, 1);
    assertRefused(ErrorCode.UNKNOWN_MEMBER, () -> TestEntry.fetchEntries(fixture, fetch));
    assertThat(standby.openStream(1).takeBodies()).containsExactly("created");
  }

  private void changeLeader() {
    fixture.setLeader(false);
    fixture.setLeader(true);
  }

  private void assertQueueMovesAfter(int delayMs) {
    advanceWithHeartbeats(fixture, delayMs - 1, standby);
    assertThat(standby.getQueueIds()).isEmpty();
    advanceWithHeartbeats(fixture, 1, standby);
    assertThat(standby.getQueueIds()).containsExactly(0);
  }
}
