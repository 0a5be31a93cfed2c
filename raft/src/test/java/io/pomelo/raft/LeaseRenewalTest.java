package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.message.AppendRequest;
import io.pomelo.raft.message.LeaseAge;
import io.pomelo.raft.message.PeerMessage;
import io.pomelo.raft.message.VoteRequest;
import io.pomelo.raft.message.VoteResponse;
import io.pomelo.raft.simulation.SimulatedNode;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a new leader knows about the leases that its predecessors have renewed. */
class LeaseRenewalTest extends ThreeNodeTestBase {
  private static final long LEASE_ID = 1000;

  @BeforeEach
  void renewLeaseOnAllNodes() {
    fixture.setLoadEnabled(false);
    renewLease();
    group.runFor(400);
  }

  @Test
  void voteCarriesARenewalThatTheWinnerHasMissed() {
    long renewalMs = renewLeaseWithoutOtherFollower();
    leader.kill();

    electOtherFollower();

    long elapsedMs = group.getTimeMs() - renewalMs;
    assertThat(TimeUnit.NANOSECONDS.toMillis(findAgeNanos(otherFollower).orElseThrow()))
        .isBetween(elapsedMs - 100, elapsedMs);
  }

  @Test
  void renewalIsUnknownIfAVoterHasRestartedSince() {
    renewLeaseWithoutOtherFollower();
    leader.kill();
    follower.kill();
    follower.start();

    electOtherFollower();

    assertThat(findAgeNanos(otherFollower)).isEmpty();
  }

  @Test
  void renewalIsUnknownAfterAChangeOfTheMembership() {
    assertThat(findAgeNanos(leader)).isPresent();

    assertThat(leader.getReplica().removeNode(otherFollower.getNodeId())).isTrue();

    assertThat(findAgeNanos(leader)).isEmpty();
  }

  @Test
  void renewalIsUnknownAfterALongOutage() {
    leader.kill();
    follower.setPaused(true);
    group.runFor(3000);
    follower.setPaused(false);

    assertThat(findAgeNanos(group.awaitLeader())).isEmpty();
  }

  @Test
  void groupOfAnOlderFormatVersionSendsNoRenewals() {
    fixture = new GroupFixture(1, 3);
    group = fixture.group;
    for (SimulatedNode<CheckedMachine> node : group.getNodes()) {
      node.kill();
      node.setMaxFormatVersion(FormatVersion.V3);
      node.start();
    }
    assignRoles();
    List<PeerMessage> messages = recordMessages(PeerMessage.class);
    renewLease();
    group.runFor(100);
    leader.kill();

    assertThat(findAgeNanos(group.awaitLeader())).isEmpty();
    assertThat(
            messages.stream()
                .filter(AppendRequest.class::isInstance)
                .map(AppendRequest.class::cast))
        .extracting(AppendRequest::renewedLeaseIds)
        .containsOnly(AppendRequest.UNKNOWN_LEASES);
    assertThat(
            messages.stream().filter(VoteResponse.class::isInstance).map(VoteResponse.class::cast))
        .extracting(VoteResponse::leaseAges)
        .containsOnly(LeaseAge.UNKNOWN);
  }

  @Test
  void silentLeaderIsReplacedSoonerWhileItIsNeededUrgently() {
    group.getNodes().forEach(node -> node.getMachine().setLeaderNeededUrgently(true));
    fixture.assertLeaderStableFor(leader, 2000);

    leader.setPaused(true);

    assertThat(fixture.awaitOtherLeader(leader, 2000))
        .isLessThan(RaftTimeouts.LEADER_STICKINESS_MS);
  }

  private void renewLease() {
    assertThat(
            awaitResult(
                callback -> leader.getReplica().getLog().confirmRenewal(LEASE_ID, callback)))
        .isTrue();
  }

  /** Returns the time at which the renewal began. */
  private long renewLeaseWithoutOtherFollower() {
    group.getNetwork().blockLink(leader.getNodeId(), otherFollower.getNodeId());
    long renewalMs = group.getTimeMs();
    renewLease();
    return renewalMs;
  }

  private void electOtherFollower() {
    group
        .getNetwork()
        .setFilter(
            (header, _, message) ->
                !(message instanceof VoteRequest && header.nodeId() == follower.getNodeId()));
    group.runUntil("the other follower leads", 10_000, otherFollower.getReplica()::isLeader);
  }

  private static OptionalLong findAgeNanos(SimulatedNode<CheckedMachine> node) {
    return node.getReplica().getLog().findRenewalAgeNanos(LEASE_ID);
  }
}
