package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.node.CommitPoint;
import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.message.VoteRequest;
import io.pomelo.raft.message.VoteResponse;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.log.LogPoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An old copy of a disk lacks a change of the membership, or a vote. */
class ForgottenStateTest extends ThreeNodeTestBase {
  @ParameterizedTest
  @MethodSource("listSeeds")
  void nodeRolledBackToBeforeAReplacementAsksTheNewMember(long seed) throws IOException {
    List<SimulatedNode<CheckedMachine>> members = rollBackToBeforeReplacement(seed);

    follower.start();

    fixture.assertNoLeaderFor(5000);
    leader.start();
    fixture.assertConvergence(members);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void nodeRolledBackToBeforeAReplacementElectsNoLeaderWithTheFormerVoter(long seed)
      throws IOException {
    List<SimulatedNode<CheckedMachine>> members = rollBackToBeforeReplacement(seed);
    // The successor has noticed the leader's failure, and campaigns.
    group.runFor(RaftTimeouts.MAX_ELECTION_MS);

    follower.start();
    otherFollower.start();

    fixture.assertNoLeaderFor(5000);
    leader.start();
    fixture.assertConvergence(members);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void witnessKeepsTheFormerVoterFromElectingALeaderWhileTheSuccessorIsDown(long seed)
      throws IOException {
    List<SimulatedNode<CheckedMachine>> members = rollBackToBeforeReplacement(seed);
    CommitPoint commit = members.getLast().getReplica().getStoredCommit();
    members.getLast().kill();
    group.runFor(100);

    follower.start();
    otherFollower.start();
    (seed % 2 == 0 ? follower : otherFollower)
        .getReplica()
        .recordWitnessedCommit(commit, "the test");

    fixture.assertNoLeaderFor(5000);
    leader.start();
    members.getLast().start();
    fixture.assertConvergence(members);
  }

  /** The two disks are those of a group in which only the leader has failed. */
  @Test
  @ExpectedFailure(bug = "rollback-without-witness-loses-entries", message = "no node leads")
  void formerVoterElectsNoLeaderWithoutTheSuccessorOrAWitness() throws IOException {
    rollBackToBeforeReplacement(/* seed= */ 1).getLast().kill();
    group.runFor(100);

    follower.start();
    otherFollower.start();

    fixture.assertNoLeaderFor(5000);
  }

  /** Returns the members, of which the leader and the follower are down. */
  private List<SimulatedNode<CheckedMachine>> rollBackToBeforeReplacement(long seed)
      throws IOException {
    startGroup(seed);
    SimulatedNode.DiskImage image = follower.copyDisk();
    otherFollower.kill();
    SimulatedNode<CheckedMachine> successor = group.createNode();
    successor.start();
    List<SimulatedNode<CheckedMachine>> members = List.of(leader, follower, successor);
    leader.getReplica().setTargetNodeIds(members.stream().map(SimulatedNode::getNodeId).toList());
    fixture.assertConvergence(members);
    group.runFor(2500);
    successor.setPaused(true);
    group.isolateNode(successor);
    fixture.awaitCommands(50);
    leader.kill();
    follower.restoreDisk(image, /* isInPlace= */ true);

    group.getNetwork().clearFaults();
    successor.setPaused(false);
    return members;
  }

  @Test
  void restoredOneOfFiveVotersVotesOnceInATermThatItsLeaderHasNotSeen() throws IOException {
    fixture = new GroupFixture(/* seed= */ 1, /* voterCount= */ 5);
    group = fixture.group;
    assignRoles();
    SimulatedNode<CheckedMachine> secondCandidate = group.getOtherNodes(leader).getLast();
    long term = leader.getStatus().term() + 1;
    SimulatedNode.DiskImage image = follower.copyDisk();
    otherFollower.kill();
    List<Integer> candidateIds = new ArrayList<>();

    requestVote(otherFollower, term, candidateIds);
    follower.restoreDisk(image, /* isInPlace= */ false);
    group.getNetwork().clearFaults();
    follower.start();
    group.runUntil(
        "the restored node has caught up", 10_000, () -> !follower.getReplica().isRestored());
    requestVote(secondCandidate, term, candidateIds);

    assertThat(candidateIds).as("candidates").containsExactly(otherFollower.getNodeId());
  }

  /** Isolates the follower, and adds the candidate to {@code candidateIds} if it gets the vote. */
  private void requestVote(
      SimulatedNode<CheckedMachine> candidate, long term, List<Integer> candidateIds) {
    group
        .getNetwork()
        .setFilter(
            (header, targetId, message) -> {
              if (header.nodeId() == follower.getNodeId()
                  && header.term() == term
                  && message instanceof VoteResponse vote
                  && vote.isGranted()
                  && !vote.isPreVote()) {
                candidateIds.add(targetId);
              }
              return header.nodeId() != follower.getNodeId() && targetId != follower.getNodeId();
            });
    LogPoint last = leader.getReplica().describeLog().last();
    follower
        .getReplica()
        .handlePeerMessage(
            candidate.getNodeId(),
            encodeMessage(
                SimulatedGroup.CLUSTER_ID,
                candidate,
                term,
                new VoteRequest(/* isPreVote= */ false, follower.getVoter().directoryId(), last)));
    group.runFor(100);
  }
}
