package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.raft.config.Membership;
import io.pomelo.raft.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Of the two nodes with an entry, one is erased and one stops. Expected: no leader until the
 * stopped node returns; the erased one is then rebuilt and votes.
 */
class MembershipTest extends ThreeNodeTestBase {
  @Test
  void f06ErasedFollowerNeverHelpsElectLeaderWithoutData() {
    otherFollower.kill();
    fixture.awaitCommands(50);
    follower.eraseDisk();
    leader.kill();
    follower.start();
    otherFollower.start();
    fixture.assertNoLeaderFor(10_000);
    assertThat(follower.getStatus().role()).isEqualTo(Role.LEARNER);
    leader.start();
    fixture.assertConvergence();
    assertVoters(group.getNodes());
  }

  @Test
  void erasedFollowerDoesNotCountTowardCommits() {
    otherFollower.cutPower();
    follower.eraseDisk();
    follower.start();
    long position = proposeText("uncommitted");
    group.runWhileChecking(
        "the command is uncommitted", 5000, () -> leader.getStatus().commitPosition() < position);
    assertThat(follower.getStatus().endPosition()).isGreaterThan(position);
  }

  @Test
  void everyNodeCanBeErasedInTurn() {
    awaitDeletion(0);
    for (SimulatedNode<CheckedMachine> node : group.getNodes()) {
      node.eraseDisk();
      node.start();
      fixture.assertConvergence();
    }
    group.getNodes().forEach(SimulatedNode::cutPower);
    group.clearFaults();
    fixture.assertConvergence();
    assertVoters(group.getNodes());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void groupOfFiveKeepsAMajorityOfThreeWhileTwoNodesAreRebuilt(long seed) {
    fixture = new GroupFixture(seed, 5);
    group = fixture.group;
    assignRoles();
    for (SimulatedNode<CheckedMachine> node : List.of(follower, otherFollower)) {
      node.eraseDisk();
      node.start();
    }

    group.runWhileChecking(
        "the group has four voters or more",
        5000,
        () -> leader.getStatus().membership().voters().size() >= 4);

    fixture.assertConvergence();
    assertVoters(group.getNodes());
  }

  @Test
  void leaderCanBeReplacedByNewNode() {
    awaitDeletion(0);
    SimulatedNode<CheckedMachine> newNode = group.createNode();
    newNode.start();
    assertThat(leader.getReplica().addNode(newNode.getNodeId())).isTrue();
    fixture.assertConvergence();
    assertThat(leader.getReplica().removeNode(leader.getNodeId())).isTrue();
    fixture.awaitOtherLeader(leader, 500);
    fixture.assertLeaderStableFor(group.awaitLeader(), 5000);
    fixture.assertConvergence(group.getOtherNodes(leader));
    assertVoters(group.getOtherNodes(leader));
  }

  @Test
  void secondChangeIsRefusedUntilFirstIsCommitted() {
    assertThat(follower.getReplica().removeNode(otherFollower.getNodeId())).isFalse();
    assertThat(leader.getReplica().removeNode(follower.getNodeId())).isTrue();
    assertThat(leader.getReplica().removeNode(otherFollower.getNodeId())).isFalse();
    fixture.awaitCommands(10);
    assertThat(leader.getReplica().removeNode(otherFollower.getNodeId())).isTrue();
    fixture.assertLeaderStableFor(leader, 5000);
    assertThatThrownBy(() -> leader.getReplica().removeNode(leader.getNodeId()))
        .hasMessageContaining("at least one voter");
    assertThatThrownBy(() -> leader.getReplica().addNode(leader.getNodeId()))
        .hasMessageContaining("already in the group");
  }

  @Test
  void removedNodeWithLongestLogCompletesItsOwnRemoval() {
    assertThat(leader.getReplica().removeNode(otherFollower.getNodeId())).isTrue();
    otherFollower.kill();
    fixture.assertConvergence(List.of(leader, follower));
    group.isolateNode(leader);
    assertThat(leader.getReplica().removeNode(leader.getNodeId())).isTrue();
    group.runFor(3000);
    group.getNetwork().clearFaults();
    fixture.awaitOtherLeader(leader, 5000);
    assertVoters(List.of(follower));
  }

  private void assertVoters(List<SimulatedNode<CheckedMachine>> nodes) {
    Membership membership = group.awaitLeader().getStatus().membership();
    assertThat(membership.voters())
        .containsExactlyInAnyOrderElementsOf(nodes.stream().map(SimulatedNode::getVoter).toList());
    assertThat(membership.learnerIds()).isEmpty();
  }
}
