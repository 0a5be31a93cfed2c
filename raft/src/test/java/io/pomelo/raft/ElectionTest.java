package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.raft.message.HistoryUpdate;
import io.pomelo.raft.message.PeerMessage;
import io.pomelo.raft.message.VoteRequest;
import io.pomelo.raft.message.VoteResponse;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.log.LogPoint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ElectionTest extends ThreeNodeTestBase {
  @ParameterizedTest
  @MethodSource("listSeeds")
  void killedLeaderIsReplacedWithinOneSecond(long seed) {
    startGroup(seed);
    leader.kill();
    fixture.awaitOtherLeader(leader, 1000);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void pausedLeaderIsReplacedWithinTwoSeconds(long seed) {
    startGroup(seed);
    leader.setPaused(true);
    fixture.awaitOtherLeader(leader, 2000);
    leader.setPaused(false);
    assertThat(awaitResult(leader.getReplica().getLog()::confirmLeadership)).isFalse();
    fixture.assertConvergence();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void isolatedLeaderIsReplacedAndStepsDownWithinTwoSeconds(long seed) {
    startGroup(seed);
    group.isolateNode(leader);
    group.runFor(2000 - fixture.awaitOtherLeader(leader, 2000));
    assertThat(leader.getReplica().isLeader()).isFalse();
    assertThat(leader.getReplica().getLog().getLeaderId()).isEqualTo(-1);
    assertThat(leader.getReplica().getLog().hasRecentLeaderContact()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void onlyTheIsolatedLeaderCountsAsCutOff(long seed) {
    startGroup(seed);
    group.isolateNode(leader);

    group.runWhileChecking(
        "the electing nodes are not cut off",
        1400,
        () -> !follower.getReplica().isCutOff() && !otherFollower.getReplica().isCutOff());

    assertThat(leader.getReplica().isCutOff()).isTrue();
  }

  @Test
  void followerThatReachesOnlyAnotherFollowerIsCutOff() {
    group.getNetwork().blockLink(leader.getNodeId(), follower.getNodeId());
    group.runFor(1400);

    group.runWhileChecking(
        "only that follower is cut off",
        3000,
        () -> follower.getReplica().isCutOff() && !otherFollower.getReplica().isCutOff());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void leaderThatReceivesNothingIsReplacedWithinTwoSeconds(long seed) {
    startGroup(seed);

    group.getNetwork().blockDirection(follower.getNodeId(), leader.getNodeId());
    group.getNetwork().blockDirection(otherFollower.getNodeId(), leader.getNodeId());

    fixture.awaitOtherLeader(leader, 1800);
  }

  /**
   * The link between the leader and one follower is blocked for 20 s. Expected: the term does not
   * change; sends stay within their limit.
   */
  @Test
  void f04BlockedLinkToOneFollowerLeavesLeadershipStable() {
    group.getNetwork().blockLink(leader.getNodeId(), follower.getNodeId());
    fixture.setLoadEnabled(false); // The follower's log stays current, so only stickiness stops it.
    fixture.assertLeaderStableFor(leader, 10_000);
    fixture.setLoadEnabled(true);
    fixture.awaitCommands(100);
    group.getNetwork().clearFaults();
    fixture.assertLeaderStableFor(leader, 3000);
    assertThat(follower.getStatus().term()).isEqualTo(leader.getStatus().term());
  }

  @Test
  void leaderWithSlowLinkIsReplacedButItsSlowSuccessorIsNot() {
    startEndlessTransfer(leader, 60_000);
    fixture.awaitOtherLeader(leader, 2000);
    var successor = group.findLeader().orElseThrow();

    startEndlessTransfer(successor, 60_000);
    fixture.assertLeaderStableFor(successor, 10_000);
  }

  private void startEndlessTransfer(SimulatedNode<CheckedMachine> sender, long bytesPerSecond) {
    var receivers = group.getOtherNodes(sender);
    receivers.forEach(
        node -> group.getNetwork().blockDirection(sender.getNodeId(), node.getNodeId()));
    group.setStepListener(
        () ->
            receivers.forEach(
                node ->
                    node.getReplica().onPeerTransferProgress(sender.getNodeId(), bytesPerSecond)));
  }

  @Test
  void longTransferFromLeaderCausesNoElection() {
    startEndlessTransfer(leader, 1_800_000);
    fixture.assertLeaderStableFor(leader, 10_000);

    group.setStepListener(() -> {});
    fixture.awaitOtherLeader(leader, 2000);
  }

  /** The follower leads another group, whose entries share the connection with its responses. */
  @Test
  void longTransferFromFollowerCausesNoElection() {
    otherFollower.kill();
    group.getNetwork().blockDirection(follower.getNodeId(), leader.getNodeId());
    group.setStepListener(
        () -> leader.getReplica().onPeerTransferProgress(follower.getNodeId(), 60_000));
    fixture.assertLeaderStableFor(leader, 10_000);
  }

  @Test
  void pauseOfAllNodesCausesNoElection() {
    List<VoteRequest> requests = recordMessages(VoteRequest.class);
    group.getNodes().forEach(node -> node.setPaused(true));
    group.runFor(10_000);
    for (SimulatedNode<CheckedMachine> node : group.getNodes()) {
      node.setPaused(false);
      node.getReplica().poll();
    }
    fixture.assertLeaderStableFor(leader, 3000);
    assertThat(requests).isEmpty();
  }

  @Test
  void closedConnectionToLiveLeaderCausesNoElection() {
    fixture.setLoadEnabled(false);
    group.getNetwork().blockDirection(leader.getNodeId(), follower.getNodeId());
    group.runFor(10);
    follower.getReplica().onPeerDisconnected(leader.getNodeId());
    fixture.assertLeaderStableFor(leader, 500);
    group.getNetwork().clearFaults();
    fixture.assertLeaderStableFor(leader, 2000);
    assertThat(follower.getStatus().leaderId()).isEqualTo(leader.getNodeId());
  }

  @Test
  void voteIsNotSentBeforeItIsDurable() {
    fixture.setLoadEnabled(false);
    follower.getExecutors().markerWriter.setPaused(true);
    List<VoteResponse> responses = recordMessages(VoteResponse.class);
    leader.kill();
    fixture.assertNoLeaderFor(5000);
    assertThat(responses)
        .isNotEmpty()
        .noneMatch(response -> response.isGranted() && !response.isPreVote());
    follower.clearFaults();
    fixture.awaitOtherLeader(leader, 3000);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void slowDisksAndNetworkStillElectStableLeader(long seed) {
    startGroup(seed);
    group.getNodes().forEach(node -> node.setMaxDiskDelayMs(300));
    group.getNetwork().setMaxDelayMs(150);
    leader.kill();
    fixture.awaitOtherLeader(leader, 20_000);
    fixture.assertLeaderStableFor(group.awaitLeader(), 10_000);
  }

  @Test
  void nodeGrantsOneVotePerTermAcrossPowerLoss() {
    leader.kill();
    otherFollower.kill();
    List<VoteResponse> responses = recordMessages(VoteResponse.class);
    VoteRequest request =
        new VoteRequest(
            /* isPreVote= */ false,
            follower.getVoter().directoryId(),
            new LogPoint(99, 1, 4096, 0));
    for (SimulatedNode<CheckedMachine> candidate : List.of(leader, otherFollower, leader)) {
      // A running candidate answers the voter's query for its history.
      for (PeerMessage message : List.of(new HistoryUpdate(false, List.of(), List.of()), request)) {
        follower
            .getReplica()
            .handlePeerMessage(
                candidate.getNodeId(),
                encodeMessage(SimulatedGroup.CLUSTER_ID, candidate, 100, message));
      }
      group.runFor(20);
      follower.cutPower();
      follower.start();
      group.runFor(1100);
    }
    assertThat(responses).extracting(VoteResponse::isGranted).containsExactly(true, false, true);
  }

  @Test
  void singleVoterCommitsAndRecovers() {
    GroupFixture single = new GroupFixture(1, 1);
    single.awaitCommands(300);
    SimulatedNode<CheckedMachine> node = single.group.awaitLeader();
    assertThat(node.getReplica().getLog().getMajorityWallTimeMs()).isEqualTo(node.getWallTimeMs());
    node.cutPower();
    node.start();
    single.assertConvergence();
    node.stop();
  }

  @Test
  void transferMakesTargetLeader() {
    assertThat(transferLeadership(otherFollower.getNodeId())).isTrue();
    fixture.awaitOtherLeader(leader, 100);
    assertThat(group.awaitLeader()).isEqualTo(otherFollower);
    fixture.assertConvergence();
  }

  @Test
  void transferBeforeGracefulStopChoosesLiveFollower() {
    follower.cutPower();
    group.runFor(200);
    assertThat(transferLeadership(-1)).isTrue();
    assertThat(group.awaitLeader()).isEqualTo(otherFollower);
    leader.stop();
  }

  /**
   * Leadership is transferred to a follower that lags by more than the replication window.
   * Expected: the transfer fails; sends stay within their limit.
   */
  @Test
  void f07TransferToLaggingFollowerIsRefusedWhileCommitsContinue() {
    follower.getExecutors().logWriter.setPaused(true);
    fixture.awaitCommands(200);
    long term = leader.getStatus().term();
    int commandCount = fixture.history.size();
    assertThat(transferLeadership(follower.getNodeId())).isFalse();
    assertThat(leader.getStatus())
        .extracting(ReplicaStatus::role, ReplicaStatus::term)
        .containsExactly(Role.LEADER, term);
    assertThat(fixture.history).hasSizeGreaterThan(commandCount + 50);
  }
}
