package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.raft.config.Membership;
import io.pomelo.raft.config.Voter;
import io.pomelo.raft.message.AppendRequest;
import io.pomelo.raft.message.MessageHeader;
import io.pomelo.raft.message.MessageType;
import io.pomelo.raft.message.VoteRequest;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.log.LogPoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The follower is promoted, with the other follower on an empty disk. The old leader is down, and
 * has commands that the promotion gives up.
 */
class PromotionTest extends ThreeNodeTestBase {
  private List<CheckedMachine.AppliedCommand> abandonedHistory = List.of();
  private long abandonedPosition;
  private boolean keepsAbsentVoter;

  @Test
  void groupOfVersion1ServesAtVersion3WithoutItsLostNode() {
    fixture = new GroupFixture(1, 3);
    group = fixture.group;
    for (SimulatedNode<CheckedMachine> node : group.getNodes()) {
      node.stop();
      node.setMaxFormatVersion(FormatVersion.V1);
      node.start();
    }
    assignRoles();
    follower.setMaxFormatVersion(FormatVersion.CURRENT);
    otherFollower.setMaxFormatVersion(FormatVersion.CURRENT);

    promoteFollower();

    assertThat(follower.getReplica().getFormatVersion()).isEqualTo(FormatVersion.V3);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void returningNodeKeepsEntriesBelowTheStartOfTheLeadersLog(long seed) throws IOException {
    startGroup(seed);
    promoteFollower();
    assertLogKeptAfterPrefixDeletion(seed % 2 == 0);
    List<HealthIssue> issues = new ArrayList<>();
    leader.getReplica().collectHealthIssues(issues);
    assertThat(issues).extracting(HealthIssue::cause).contains(HealthCause.LOG_DIVERGED);
    discardLogs(List.of(leader));
    fixture.assertConvergence();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void abandonedLogIsElectedAfterTheOthersAreDiscarded(long seed) throws IOException {
    startGroup(seed);
    promoteFollower();

    discardLogs(List.of(follower, otherFollower));
    fixture.history.clear();
    fixture.history.addAll(abandonedHistory);
    leader.start();

    fixture.assertConvergence();
  }

  /** A late witness of a rollback also begins a generation in which the absent node is a voter. */
  @Test
  void returningVoterKeepsEntriesBelowTheStartOfTheLeadersLog() {
    startGroup(1);
    keepsAbsentVoter = true;
    promoteFollower();

    assertLogKeptAfterPrefixDeletion(false);
  }

  /** A witness has told the lost node the current term, and its replacement leads. */
  @Test
  void campaignOfASupersededNodeDoesNotDeposeItsReplacement() {
    UUID lostDirectoryId = otherFollower.getVoter().directoryId();
    promoteFollower();
    fixture.assertConvergence(List.of(follower, otherFollower));
    assertThat(transferLeadership(otherFollower.getNodeId())).isTrue();
    fixture.awaitCommands(10);
    ByteBuf message = Unpooled.buffer();
    new MessageHeader(
            MessageType.VOTE_REQUEST,
            SimulatedGroup.CLUSTER_ID,
            otherFollower.getNodeId(),
            lostDirectoryId,
            MessageHeader.NOT_RESTORED,
            follower.getStatus().term())
        .encode(message);
    new VoteRequest(/* isPreVote= */ true, follower.getVoter().directoryId(), LogPoint.ORIGIN)
        .encode(message);

    follower.getReplica().handlePeerMessage(otherFollower.getNodeId(), message);

    assertThat(follower.getStatus().leaderId()).isEqualTo(otherFollower.getNodeId());
  }

  /** The operator's command repeats its request for 5 s. */
  @Test
  void leaderThatHasNeverServedAcceptsAPromotionOnlyAfterSteppingDown() {
    Set<Integer> electedIds = new HashSet<>();
    leader.kill();
    group
        .getNetwork()
        .setFilter(
            (header, _, message) -> {
              if (message instanceof AppendRequest && header.nodeId() != leader.getNodeId()) {
                electedIds.add(header.nodeId());
              }
              return !(message instanceof AppendRequest);
            });
    group.runUntil("a follower is elected", 10_000, () -> !electedIds.isEmpty());
    SimulatedNode<CheckedMachine> survivor =
        electedIds.contains(follower.getNodeId()) ? follower : otherFollower;
    group.getOtherNodes(survivor).forEach(SimulatedNode::kill);
    Membership membership = new Membership(List.of(survivor.getVoter(), leader.getVoter()));

    assertThat(survivor.getStatus().leaderId()).isNegative();
    assertThat(survivor.getReplica().forceMembership(membership)).isFalse();
    group.runFor(4000);
    assertThat(survivor.getReplica().forceMembership(membership)).isTrue();
  }

  @Test
  void runningLearnerServesWithoutReachingAnAbandonedCommitPosition() {
    fixture.setLoadEnabled(false);
    group.runFor(1500);
    int sharedCommandCount = fixture.history.size();
    follower.stop();
    proposeText("abandoned".repeat(1000));
    group.runFor(500);
    long lostPosition = leader.getStatus().commitPosition();
    otherFollower.kill();
    otherFollower.eraseDisk();
    otherFollower.start();
    // The learner receives the commit position, but no entry.
    group
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof AppendRequest request)
                    || request.previous().endPosition() >= lostPosition);
    group.runUntil(
        "the learner knows the leader", 2000, () -> otherFollower.getStatus().leaderId() >= 0);
    leader.kill();
    fixture.history.subList(sharedCommandCount, fixture.history.size()).clear();
    follower.start();
    group.runFor(3000);
    group.getNetwork().setFilter((_, _, _) -> true);
    Membership membership =
        new Membership(
            List.of(follower.getVoter(), otherFollower.getVoter()), List.of(leader.getNodeId()));

    assertThat(follower.getReplica().forceMembership(membership)).isTrue();
    group.awaitLeader();
    group.runFor(3000);

    assertThat(otherFollower.getStatus().commitPosition())
        .isEqualTo(follower.getStatus().endPosition())
        .isLessThan(lostPosition);
    assertThat(otherFollower.getReplica().getLog().isRecovering()).as("is recovering").isFalse();
  }

  private void assertLogKeptAfterPrefixDeletion(boolean isLoadEnabled) {
    fixture.setLoadEnabled(true);
    group.runUntil(
        "the log prefix is deleted",
        60_000,
        () -> follower.getStatus().startPosition() > abandonedPosition);
    fixture.setLoadEnabled(isLoadEnabled);

    leader.start();

    group.runWhileChecking(
        "the log is kept", 5000, () -> leader.getStatus().endPosition() == abandonedPosition);
  }

  private void promoteFollower() {
    fixture.setLoadEnabled(false);
    group.runFor(1500);
    int sharedCommandCount = fixture.history.size();
    follower.stop();
    proposeText("abandoned");
    group.runFor(2500);
    abandonedHistory = List.copyOf(fixture.history);
    abandonedPosition = leader.getStatus().endPosition();
    Voter absentVoter = leader.getVoter();
    leader.kill();
    otherFollower.kill();
    otherFollower.eraseDisk();
    group.runFor(100);
    fixture.history.subList(sharedCommandCount, fixture.history.size()).clear();
    follower.start();
    otherFollower.start();
    group.runFor(1500);
    assertThat(
            follower
                .getReplica()
                .forceMembership(
                    keepsAbsentVoter
                        ? new Membership(
                            List.of(follower.getVoter(), otherFollower.getVoter(), absentVoter))
                        : new Membership(
                            List.of(follower.getVoter(), otherFollower.getVoter()),
                            List.of(leader.getNodeId()))))
        .isTrue();
    group.awaitLeader();
  }

  private void discardLogs(List<SimulatedNode<CheckedMachine>> nodes) throws IOException {
    for (SimulatedNode<CheckedMachine> node : nodes) {
      node.kill();
      VolumeRollbackTest.discardLog(node);
    }
    group.runFor(1500);
    nodes.forEach(SimulatedNode::start);
  }
}
