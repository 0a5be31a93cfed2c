package io.pomelo.raft;

import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.raft.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipReconcilerTest extends ThreeNodeTestBase {
  @Test
  @ExpectedFailure(bug = "raft-two-voters-during-replacement", message = "commands are applied")
  void groupSurvivesLossOfVoterWhileSilentVoterIsReplaced() {
    // The follower fails at the moment at which the leader removes the silent voter.
    group
        .getNetwork()
        .setFilter(
            (header, targetId, message) -> !isIsolated(header.nodeId()) && !isIsolated(targetId));
    SimulatedNode<CheckedMachine> successor = group.createNode();
    successor.start();
    leader
        .getReplica()
        .setTargetNodeIds(List.of(leader.getNodeId(), follower.getNodeId(), successor.getNodeId()));
    group.runUntil("the silent voter has left", 10_000, this::isSilentVoterRemoved);

    follower.kill();
    group.runFor(3000);
    group.getNetwork().clearFaults();

    fixture.awaitCommands(10);
  }

  private boolean isIsolated(int nodeId) {
    return nodeId == otherFollower.getNodeId()
        || (nodeId == follower.getNodeId() && isSilentVoterRemoved());
  }

  private boolean isSilentVoterRemoved() {
    return !leader.getStatus().membership().getVoterIds().contains(otherFollower.getNodeId());
  }
}
