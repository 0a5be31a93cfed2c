package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.raft.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipReconcilerTest extends ThreeNodeTestBase {
  @Test
  void groupSurvivesLossOfVoterWhileSilentVoterIsReplaced() {
    // The follower fails at the moment at which the leader removes the silent voter.
    group
        .getNetwork()
        .setFilter(
            (header, targetId, message) -> !isIsolated(header.nodeId()) && !isIsolated(targetId));
    startReplacement();
    group.runUntil("the silent voter has left", 10_000, this::isSilentVoterRemoved);

    follower.kill();
    group.runFor(3000);
    group.getNetwork().clearFaults();

    fixture.awaitCommands(10);
  }

  /** The leader and the successor are a majority of the new voters, and the others of the old. */
  @Test
  void jointMembershipCommitsNothingWithoutAMajorityOfTheOldVoters() {
    List<Integer> oldFollowerIds = List.of(follower.getNodeId(), otherFollower.getNodeId());
    group
        .getNetwork()
        .setFilter(
            (header, targetId, _) ->
                !isJoint()
                    || oldFollowerIds.contains(header.nodeId())
                        == oldFollowerIds.contains(targetId));
    startReplacement();
    group.runUntil("the membership is joint", 10_000, this::isJoint);
    long position = proposeText("uncommitted");

    group.runWhileChecking(
        "the command is uncommitted", 5000, () -> leader.getStatus().commitPosition() < position);

    assertThat(group.awaitLeader().getNodeId()).isIn(oldFollowerIds);
    group.getNetwork().clearFaults();
    fixture.assertConvergence();
  }

  @Test
  void groupOfVersion4ReplacesAVoterWithoutAJointMembership() {
    fixture = new GroupFixture(/* seed= */ 1, /* voterCount= */ 3);
    group = fixture.group;
    group.getNodes().forEach(node -> node.getReplica().setFormatVersionLimit(FormatVersion.V4));
    assignRoles();
    otherFollower.kill();
    SimulatedNode<CheckedMachine> successor = startReplacement();

    group.runWhileChecking("the membership is not joint", 5000, () -> !isJoint());

    assertThat(leader.getStatus().membership().voters())
        .containsExactlyInAnyOrder(leader.getVoter(), follower.getVoter(), successor.getVoter());
  }

  /** Returns the successor of {@link #otherFollower}. */
  private SimulatedNode<CheckedMachine> startReplacement() {
    SimulatedNode<CheckedMachine> successor = group.createNode();
    successor.start();
    leader
        .getReplica()
        .setTargetNodeIds(List.of(leader.getNodeId(), follower.getNodeId(), successor.getNodeId()));
    return successor;
  }

  private boolean isJoint() {
    return leader.getStatus().membership().isJoint();
  }

  private boolean isIsolated(int nodeId) {
    return nodeId == otherFollower.getNodeId()
        || (nodeId == follower.getNodeId() && isSilentVoterRemoved());
  }

  private boolean isSilentVoterRemoved() {
    return !leader.getStatus().membership().getVoterIds().contains(otherFollower.getNodeId());
  }
}
