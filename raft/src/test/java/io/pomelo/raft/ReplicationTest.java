package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.raft.message.AppendRequest;
import io.pomelo.raft.message.AppendResponse;
import io.pomelo.raft.message.Notification;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.file.Blocks;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ReplicationTest extends ThreeNodeTestBase {
  @Test
  void proposalsAreAppliedInOrderAtTheirReturnedPositions() {
    fixture.setLoadEnabled(false);
    int firstIndex = fixture.history.size();
    List<Long> positions =
        IntStream.of(0, 10, 5000, 100_000, 1)
            .mapToObj(size -> proposeText("x".repeat(size)))
            .toList();
    assertThat(leader.getReplica().getLog().getUnappliedBytes()).isGreaterThan(105_000);
    group.runFor(200);
    assertThat(fixture.history.subList(firstIndex, fixture.history.size()))
        .extracting(CheckedMachine.AppliedCommand::position)
        .isEqualTo(positions);
    assertThat(leader.getReplica().getLog().getUnappliedBytes()).isZero();
  }

  @Test
  void proposalsDuringWriteShareNextEntry() {
    fixture.setLoadEnabled(false);
    long startPosition = leader.getStatus().endPosition();
    group.getNodes().forEach(node -> node.getExecutors().logWriter.setPaused(true));
    for (int i = 0; i < 20; i++) {
      proposeText("command " + i);
      group.runFor(4);
    }
    group.clearFaults();
    group.runFor(100);
    assertThat(leader.getStatus().appliedPosition()).isEqualTo(startPosition + 2 * Blocks.SIZE);
  }

  @Test
  void followersWriteInParallelWithLeader() {
    fixture.setLoadEnabled(false);
    leader.getExecutors().logWriter.setPaused(true);
    long position = proposeText("parallel");
    group.runUntil(
        "a follower has applied the command",
        40,
        () -> follower.getStatus().appliedPosition() > position);
    assertThat(leader.getStatus().durablePosition()).isLessThan(position);
    assertThat(leader.getStatus().appliedPosition()).isGreaterThan(position);
  }

  @Test
  void entryIsNotCommittedBeforeMajorityHasSyncedIt() {
    follower.getExecutors().logWriter.setPaused(true);
    otherFollower.getExecutors().logWriter.setPaused(true);
    long position = proposeText("unsynced");
    group.runWhileChecking(
        "the command is uncommitted", 3000, () -> leader.getStatus().commitPosition() < position);
    otherFollower.clearFaults();
    group.runUntil(
        "the command is committed", 100, () -> leader.getStatus().commitPosition() > position);
  }

  @Test
  void leaderDoesNotCountItsOwnUnsyncedEntry() {
    leader.getExecutors().logWriter.setPaused(true);
    otherFollower.kill();
    long position = proposeText("synced once");
    group.runWhileChecking(
        "the command is uncommitted", 3000, () -> leader.getStatus().commitPosition() < position);
    assertThat(follower.getStatus().durablePosition()).isGreaterThan(position);
  }

  @Test
  void entryOfEarlierTermCommitsOnlyWithEntryOfCurrentTerm() {
    fixture.setLoadEnabled(false);
    otherFollower.kill();
    group.isolateNode(leader);
    long position = proposeText("x".repeat(20_000));
    group.runFor(2000);
    group.getNetwork().clearFaults();
    group
        .getNetwork()
        .setFilter(
            (header, targetId, message) ->
                !(message instanceof AppendRequest request
                    && request.entries().isReadable()
                    && request.previous().endPosition() > position));
    group.runWhileChecking(
        "the command is uncommitted", 3000, () -> leader.getStatus().commitPosition() < position);
    assertThat(follower.getStatus().durablePosition()).isGreaterThan(position);
    group.getNetwork().clearFaults();
    group.runUntil(
        "the command is committed", 200, () -> leader.getStatus().commitPosition() > position);
  }

  @Test
  void bytesInFlightToStalledFollowerAreBounded() {
    long durablePosition = follower.getStatus().endPosition();
    follower.getExecutors().logWriter.setPaused(true);
    long window = SimulatedGroup.SMALL_OPTIONS.maxInflightBytes();
    group.runUntil(
        "the leader is far ahead",
        10_000,
        () -> leader.getStatus().commitPosition() > durablePosition + 3 * window);
    assertThat(follower.getStatus().endPosition() - durablePosition)
        .isBetween(window, window + 4 * Blocks.SIZE);
  }

  /**
   * All nodes lose power at the instant of an acknowledgement, ten times. Expected: every
   * acknowledged message is delivered.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void f01PowerLossOnAllReplicasLosesNoAppliedCommand(long seed) {
    startGroup(seed);
    group.getOtherNodes(leader).forEach(node -> node.setMaxDiskDelayMs(10));
    fixture.awaitCommands(50);
    group.getNodes().forEach(SimulatedNode::cutPower);
    group.getOtherNodes(leader).forEach(SimulatedNode::start);
    fixture.awaitCommands(10);
    group.clearFaults();
    fixture.assertConvergence();
  }

  /**
   * A follower syncs an entry and loses power; the leader dies before it has announced the commit.
   * Expected: that follower is elected, and the message is delivered.
   */
  @Test
  void f02EntrySurvivesFollowerRestartAndLeaderKillBeforeCommitIsAnnounced() {
    fixture.setLoadEnabled(false);
    group.isolateNode(otherFollower);
    long position = proposeText("acknowledged");
    group
        .getNetwork()
        .setFilter(
            (header, targetId, message) ->
                !(message instanceof AppendRequest request && request.commitPosition() > position));
    group.runUntil(
        "the leader has applied the command",
        100,
        () -> leader.getStatus().appliedPosition() > position);
    assertThat(follower.getStatus().commitPosition()).isLessThan(position);
    follower.cutPower();
    follower.start();
    leader.kill();
    group.getNetwork().clearFaults();
    assertThat(group.awaitLeader()).isEqualTo(follower);
    fixture.assertConvergence(List.of(follower, otherFollower));
  }

  /** The race that etcd calls ABA: a write completes after its position has been overwritten. */
  @Test
  void completionOfTruncatedWriteAcknowledgesNothing() {
    fixture.setLoadEnabled(false);
    long commonPosition = leader.getStatus().endPosition();
    leader.getExecutors().logWriter.setPaused(true);
    group.isolateNode(leader);
    proposeText("x".repeat(20_000));
    fixture.awaitOtherLeader(leader, 2000);
    SimulatedNode<CheckedMachine> newLeader = group.awaitLeader();
    group.getNetwork().clearFaults();
    group.runUntil(
        "the entry is replaced",
        500,
        () -> leader.getStatus().endPosition() == newLeader.getStatus().endPosition());

    List<Long> reportedPositions = new ArrayList<>();
    group
        .getNetwork()
        .setFilter(
            (header, targetId, message) -> {
              if (header.nodeId() == leader.getNodeId()
                  && message instanceof AppendResponse response) {
                reportedPositions.add(response.durablePosition());
              }
              return true;
            });
    ManualExecutors.TaskQueue logWriter = leader.getExecutors().logWriter;
    logWriter.setPaused(false);
    assertThat(logWriter.runNext()).isTrue();
    logWriter.setPaused(true);
    group.runFor(300);
    assertThat(reportedPositions).containsOnly(commonPosition);
    group.clearFaults();
    fixture.assertConvergence();
  }

  @Test
  void leadershipIsConfirmedOnlyByLaterResponses() {
    assertThat(awaitResult(leader.getReplica().getLog()::confirmLeadership)).isTrue();
    assertThat(awaitResult(follower.getReplica().getLog()::confirmLeadership)).isFalse();
    group.isolateNode(leader);
    assertThat(awaitResult(leader.getReplica().getLog()::confirmLeadership)).isFalse();
  }

  @Test
  void followerReportsApplyLagAndLossOfLeaderContact() {
    follower.getExecutors().logWriter.setPaused(true);
    fixture.awaitCommands(20);
    assertThat(follower.getReplica().getLog().getApplyLagBytes()).isPositive();
    assertThat(follower.getReplica().getLog().hasRecentLeaderContact()).isTrue();
    follower.setPaused(true);
    group.runFor(1000);
    assertThat(follower.getReplica().getLog().hasRecentLeaderContact()).isFalse();
  }

  @Test
  void followerCannotPropose() {
    assertThatThrownBy(() -> follower.getReplica().getLog().propose(7, Unpooled.EMPTY_BUFFER))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("command type 7");
  }

  @Test
  void malformedAndForeignMessagesAreDropped() {
    ByteBuf valid = encodeHigherTermMessage(SimulatedGroup.CLUSTER_ID);
    List<ByteBuf> invalidMessages =
        List.of(
            encodeHigherTermMessage(new UUID(9, 9)),
            valid.copy(0, 30),
            valid.copy().setByte(0, 2),
            valid.copy().setByte(1, 99),
            Unpooled.EMPTY_BUFFER);
    invalidMessages.forEach(
        message -> leader.getReplica().handlePeerMessage(follower.getNodeId(), message));
    leader.getReplica().handlePeerMessage(otherFollower.getNodeId(), valid.copy());
    assertThat(leader.getReplica().isLeader()).isTrue();
    leader.getReplica().handlePeerMessage(follower.getNodeId(), valid);
    assertThat(leader.getReplica().isLeader()).isFalse();
  }

  @Test
  void entryDamagedInTransitIsSentAgain() {
    AtomicInteger damagedCount = new AtomicInteger();
    group
        .getNetwork()
        .setFilter(
            (header, targetId, message) -> {
              if (message instanceof AppendRequest request
                  && request.entries().isReadable()
                  && group.getRandom().nextInt(5) == 0) {
                int offset = request.entries().writerIndex() - 1;
                request.entries().setByte(offset, ~request.entries().getByte(offset));
                damagedCount.incrementAndGet();
              }
              return true;
            });
    fixture.awaitCommands(100);
    fixture.assertConvergence();
    assertThat(damagedCount).hasPositiveValue();
  }

  @Test
  void sameSeedGivesSameHistory() {
    List<List<CheckedMachine.AppliedCommand>> histories = new ArrayList<>();
    for (int run = 0; run < 2; run++) {
      startGroup(42);
      leader.eraseDisk();
      fixture.awaitCommands(500);
      leader.start();
      fixture.assertConvergence();
      histories.add(fixture.history);
    }
    assertThat(histories.get(0)).isEqualTo(histories.get(1));
  }

  private ByteBuf encodeHigherTermMessage(UUID clusterId) {
    return encodeMessage(clusterId, follower, 100, Notification.STALE_TERM);
  }
}
