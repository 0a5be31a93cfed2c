package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.node.CommitPoint;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.raft.message.HistoryUpdate;
import io.pomelo.raft.message.VoteRequest;
import io.pomelo.raft.message.VoteResponse;
import io.pomelo.raft.simulation.SimulatedNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The leader and the follower commit while the other follower is down. All stop, and the follower
 * is rolled back in place, so that only the old leader has those commits.
 */
class VolumeRollbackTest extends ThreeNodeTestBase {
  private CommitPoint lostCommit = CommitPoint.NONE;
  private List<CheckedMachine.AppliedCommand> lostHistory = List.of();
  private int sharedCommandCount;

  @Test
  void ownWitnessKeepsRolledBackReplicaFromVoting() throws IOException {
    rollBackFollower(/* beginsTerm= */ false);
    follower.start();
    follower.getReplica().checkStoredCommit(lostCommit, "the test");
    otherFollower.start();

    assertGroupWaitsForOldLeader();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void witnessAtEitherReplicaPreventsElection(long seed) throws IOException {
    startGroup(seed);
    rollBackFollower(seed % 4 < 2);
    follower.start();
    otherFollower.start();
    (seed % 2 == 0 ? follower : otherFollower)
        .getReplica()
        .recordWitnessedCommit(lostCommit, "the test");

    assertGroupWaitsForOldLeader();
  }

  @Test
  @ExpectedFailure(bug = "rollback-without-witness-loses-entries", message = "no node leads")
  void groupWithoutAWitnessWaitsForTheOldLeader() throws IOException {
    rollBackFollower(/* beginsTerm= */ false);

    follower.start();
    otherFollower.start();

    fixture.assertNoLeaderFor(5000);
  }

  @Test
  void witnessDoesNotBlockGroupWithDeadNodeAndLaggingRestart() {
    otherFollower.kill();
    fixture.awaitCommands(50);
    CommitPoint commit = leader.getReplica().getStoredCommit();
    leader.kill();
    CommitPoint ownCommit = follower.getReplica().getStoredCommit();
    follower.cutPower();

    for (SimulatedNode<CheckedMachine> node : List.of(follower, otherFollower)) {
      node.start();
      node.getReplica().recordWitnessedCommit(commit, "the test");
    }
    follower.getReplica().checkStoredCommit(ownCommit, "the test");

    fixture.assertConvergence(List.of(follower, otherFollower));
    assertThat(group.awaitLeader().getReplica().getLog().getRestoreGeneration()).isZero();
  }

  @Test
  void groupRolledBackAsWholeStartsNewGenerationAndThenIgnoresOldWitnesses() throws IOException {
    rollBackGroup(/* beginsTerm= */ true);
    for (SimulatedNode<CheckedMachine> node : group.getNodes()) {
      node.start();
      node.getReplica().recordWitnessedCommit(lostCommit, "the test");
    }
    fixture.assertConvergence();
    assertThat(group.awaitLeader().getReplica().getLog().getRestoreGeneration()).isPositive();

    leader.kill();
    follower.getReplica().recordWitnessedCommit(lostCommit, "the test");
    fixture.assertConvergence(List.of(follower, otherFollower));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void witnessAfterTheElectionStartsOneNewGeneration(long seed) throws IOException {
    startGroup(seed);
    rollBackGroup(/* beginsTerm= */ false);
    group.getNodes().forEach(SimulatedNode::start);
    fixture.assertConvergence();
    assertThat(group.awaitLeader().getReplica().getLog().getRestoreGeneration()).isZero();

    Replica<CheckedMachine> informed = group.getNodes().get((int) (seed % 3)).getReplica();
    informed.recordWitnessedCommit(lostCommit, "the test");
    group.runFor(2000);
    fixture.assertConvergence();
    assertThat(group.awaitLeader().getReplica().getLog().getRestoreGeneration()).isPositive();

    informed.recordWitnessedCommit(lostCommit, "the test");
    fixture.assertLeaderStableFor(group.awaitLeader(), 2000);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void divergedLogIsNamedAndKeptUntilOneSideIsDiscarded(long seed) throws IOException {
    startGroup(seed);
    rollBackFollower(/* beginsTerm= */ seed % 3 > 0);
    forgetLostCommands();
    group.forgetLeaders();
    follower.start();
    otherFollower.start();
    fixture.setLoadEnabled(true);
    fixture.awaitCommands(group.getRandom().nextInt(3, 25));
    group.runFor(10);
    fixture.setLoadEnabled(false);
    group.runFor(1500);

    // Each machine checks what it applies against one history, so none may follow the other side.
    leader.start();
    group.runUntil("the divergence is named", 10_000, this::isDivergenceReported);
    group.runFor(5000);
    assertThat(leader.getStatus().endPosition()).isGreaterThanOrEqualTo(lostCommit.endPosition());
    group.runUntil("the divergence is still named", 5000, this::isDivergenceReported);

    group.getNodes().forEach(SimulatedNode::kill);
    if (seed % 2 == 0) {
      discardLog(leader);
    } else {
      discardLog(follower);
      discardLog(otherFollower);
      fixture.history.clear();
      fixture.history.addAll(lostHistory);
    }
    group.getNodes().forEach(SimulatedNode::start);
    fixture.assertConvergence();
    assertThat(isDivergenceReported()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void divergedLogBelowTheStartOfTheLeadersLogIsKept(long seed) throws IOException {
    startGroup(seed);
    assertLogKeptAfterPrefixDeletion(/* repeatsTerm= */ false);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void divergedLogIsKeptIfTheGroupHasRepeatedItsTerm(long seed) throws IOException {
    startGroup(seed);
    assertLogKeptAfterPrefixDeletion(/* repeatsTerm= */ true);
  }

  @Test
  void divergedLogIsKeptIfBothLeadersOfItsTermBeganAtTheSameUptime() throws IOException {
    rollBackFollower(
        () -> {
          leader.kill();
          electAtFixedUptime(leader);
          commitLostCommands(/* beginsTerm= */ false);
        });
    forgetLostCommands();
    group.forgetLeaders();
    follower.start();
    electAtFixedUptime(otherFollower);
    assertThat(otherFollower.getStatus().term()).isEqualTo(lostCommit.term());

    assertOldLeaderKeepsLogAfterPrefixDeletion();
  }

  /** Only this checksum tells apart two leaders that began one term at the same position. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void replicaThatCrashesAtTheStartOfATermRecordsItsChecksum(long seed) {
    startGroup(seed);
    settleLog();
    long position = leader.getStatus().endPosition();
    follower.setPaused(true);
    assertThat(transferLeadership(otherFollower.getNodeId())).isTrue();
    group.runUntil("the new leader serves", 2000, otherFollower.getReplica()::isLeader);
    // The log knows its last entry without a read.
    long secondPosition =
        otherFollower.getReplica().getLog().propose(1, Unpooled.wrappedBuffer(new byte[100]));
    group.runFor(100);
    // The crash then precedes the save of the term's boundary.
    follower.setSyncDelayMs(20);
    follower.setPaused(false);
    group.runUntil(
        "both entries are durable",
        2000,
        () -> follower.getStatus().durablePosition() > secondPosition);
    follower.cutPower();
    follower.start();
    group.runFor(1500);

    List<HistoryUpdate> updates = recordMessages(HistoryUpdate.class);
    leader.kill();
    leader.start();
    group.runFor(500);

    assertThat(updates)
        .hasSizeGreaterThanOrEqualTo(3)
        .extracting(update -> update.boundaries().getLast())
        .allSatisfy(boundary -> assertThat(boundary.position()).isEqualTo(position))
        .allSatisfy(boundary -> assertThat(boundary.firstChecksum()).as("checksum").isNotZero())
        .containsOnly(updates.getFirst().boundaries().getLast());
  }

  /** Starts {@code candidate}, and pauses it so that it counts the deciding vote after 5 s. */
  private void electAtFixedUptime(SimulatedNode<CheckedMachine> candidate) {
    group
        .getNetwork()
        .setFilter(
            (header, _, message) -> {
              if (message instanceof VoteResponse vote && vote.isGranted() && !vote.isPreVote()) {
                candidate.setPaused(true);
              }
              return header.nodeId() == candidate.getNodeId() || !(message instanceof VoteRequest);
            });
    candidate.start();
    long uptimeMs = group.runUntil("the vote is granted", 5000, () -> !candidate.isRunning());
    group.runFor(5000 - uptimeMs);
    candidate.setPaused(false);
    group.awaitLeader();
    group.getNetwork().setFilter((_, _, _) -> true);
  }

  private void assertLogKeptAfterPrefixDeletion(boolean repeatsTerm) throws IOException {
    rollBackFollower(/* beginsTerm= */ repeatsTerm);
    forgetLostCommands();
    if (repeatsTerm) {
      group.forgetLeaders();
    }
    follower.start();
    otherFollower.start();
    assertOldLeaderKeepsLogAfterPrefixDeletion();
  }

  private void assertOldLeaderKeepsLogAfterPrefixDeletion() {
    fixture.setLoadEnabled(true);
    List<SimulatedNode<CheckedMachine>> survivors = List.of(follower, otherFollower);
    group.runUntil(
        "the log prefix is deleted",
        60_000,
        () ->
            survivors.stream()
                .allMatch(node -> node.getStatus().startPosition() > lostCommit.endPosition()));
    fixture.setLoadEnabled(false);
    survivors.forEach(SimulatedNode::cutPower);
    survivors.forEach(SimulatedNode::start);
    group.awaitLeader();

    leader.start();

    group.runWhileChecking(
        "the log is kept",
        5000,
        () -> leader.getStatus().endPosition() == lostCommit.endPosition());
    assertThat(isDivergenceReported()).isTrue();
  }

  private void rollBackFollower(boolean beginsTerm) throws IOException {
    rollBackFollower(() -> commitLostCommands(beginsTerm));
  }

  private void rollBackFollower(Runnable commitCommands) throws IOException {
    settleLog();
    otherFollower.kill();
    SimulatedNode.DiskImage image = follower.copyDisk();
    commitCommands.run();
    leader.kill();
    follower.restoreDisk(image, /* isInPlace= */ true);
    // Drops the messages in flight, which could reveal the rollback.
    group.runFor(100);
  }

  private void rollBackGroup(boolean beginsTerm) throws IOException {
    settleLog();
    List<SimulatedNode.DiskImage> images = new ArrayList<>();
    for (SimulatedNode<CheckedMachine> node : group.getNodes()) {
      images.add(node.copyDisk());
    }
    commitLostCommands(beginsTerm);
    for (SimulatedNode<CheckedMachine> node : group.getNodes()) {
      node.restoreDisk(images.get(node.getNodeId()), /* isInPlace= */ true);
    }
    forgetLostCommands();
  }

  private void settleLog() {
    fixture.setLoadEnabled(false);
    group.runFor(1500);
    sharedCommandCount = fixture.history.size();
  }

  /** With {@code beginsTerm}, the next election among the others repeats the lost term. */
  private void commitLostCommands(boolean beginsTerm) {
    if (beginsTerm) {
      // Only the old leader can win this election.
      group
          .getNetwork()
          .setFilter(
              (header, _, message) ->
                  header.nodeId() == leader.getNodeId() || !(message instanceof VoteRequest));
      leader.kill();
      leader.start();
      group.awaitLeader();
      group.getNetwork().setFilter((_, _, _) -> true);
    }
    fixture.setLoadEnabled(true);
    fixture.awaitCommands(12);
    fixture.setLoadEnabled(false);
    group.runFor(1500);
    lostCommit = follower.getReplica().getStoredCommit();
    lostHistory = List.copyOf(fixture.history);
  }

  private void forgetLostCommands() {
    fixture.history.subList(sharedCommandCount, fixture.history.size()).clear();
  }

  private void assertGroupWaitsForOldLeader() {
    fixture.assertNoLeaderFor(5000);
    assertThat(listIssues())
        .anyMatch(issue -> issue.message().contains("the test saw the group commit " + lostCommit));
    leader.start();
    fixture.assertConvergence();
  }

  static void discardLog(SimulatedNode<CheckedMachine> node) throws IOException {
    node.getFileSystem().deleteRecursively(SimulatedNode.DIRECTORY);
    Replica.createEmptyVoter(SimulatedNode.DIRECTORY, node.getFileSystem());
  }

  private boolean isDivergenceReported() {
    return listIssues().stream().anyMatch(issue -> issue.cause() == HealthCause.LOG_DIVERGED);
  }

  private List<HealthIssue> listIssues() {
    List<HealthIssue> issues = new ArrayList<>();
    group.getNodes().stream()
        .filter(SimulatedNode::isRunning)
        .forEach(node -> node.getReplica().collectHealthIssues(issues));
    return issues;
  }
}
