package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The leader's disk stalls for 60 s; a timer is cancelled meanwhile. Expected: sends resume within
 * 2 s. Timers fire once and on time, the cancelled one never. No consumer loses its membership.
 */
class DiskFaultTest extends ThreeNodeTestBase {
  @Test
  void f05LeaderWithStalledDiskIsReplacedAndRejoinsAsFollower() {
    leader.setDiskStalled(true);
    fixture.awaitOtherLeader(leader, 2000);
    SimulatedNode<CheckedMachine> newLeader = group.awaitLeader();
    int commandCount = fixture.history.size();
    fixture.assertLeaderStableFor(newLeader, 60_000);
    assertThat(fixture.history).hasSizeGreaterThan(commandCount + 1000);
    assertThat(leader.getReplica().isLeader()).isFalse();
    leader.setDiskStalled(false);
    fixture.assertLeaderStableFor(newLeader, 3000);
    fixture.assertConvergence();
  }

  @Test
  void stalledLeaderIsReplacedWhileAFollowerNeedsReadsFromItsDisk() {
    long position = follower.getStatus().endPosition();
    follower.kill();
    group.runUntil(
        "the follower is behind the tail cache",
        10_000,
        () ->
            leader.getStatus().endPosition()
                > position + SimulatedGroup.SMALL_OPTIONS.catchUpRetentionBytes() * 3 / 4);
    leader.setDiskStalled(true);
    follower.start();

    fixture.awaitOtherLeader(leader, 3000);

    fixture.assertConvergence(List.of(follower, otherFollower));
  }

  @Test
  void stallOfAllDisksKeepsLeader() {
    group.getNodes().forEach(node -> node.setDiskStalled(true));
    fixture.assertLeaderStableFor(leader, 10_000);
    group.clearFaults();
    fixture.assertConvergence();
  }

  @Test
  void leaderThatWaitsForACorruptRecordIsReplacedAndRebuilt() {
    CheckedMachine blockedMachine = leader.getReplica().getStateMachine();
    blockedMachine.corruptRecord();
    fixture.awaitOtherLeader(leader, 2000);
    // Without load, the new leader keeps the log that the replica needs.
    fixture.setLoadEnabled(false);

    group.runUntil(
        "a snapshot replaces the blocked state machine",
        15_000,
        () -> !leader.getReplica().getStateMachine().equals(blockedMachine));

    fixture.setLoadEnabled(true);
    fixture.assertConvergence();
  }

  @Test
  void leaderWithFullDiskIsReplaced() {
    fillDisk(leader);
    fixture.awaitOtherLeader(leader, 2000);
    fixture.assertLeaderStableFor(group.awaitLeader(), 3000);
  }

  @Test
  void groupWithAllDisksFullKeepsLeader() {
    fixture.setLoadEnabled(false);
    group.getNodes().forEach(DiskFaultTest::fillDisk);
    group.runFor(2000);
    fixture.assertLeaderStableFor(group.awaitLeader(), 10_000);
  }

  /**
   * A bit flips inside one replica's log, and elections follow. Expected: the entry is repaired
   * from a peer; no replica truncates.
   */
  @Test
  void f11ReplicaWithFlippedBitVotesByItsMarkerAndIsRepaired() throws IOException {
    long position = commitWithoutOtherFollower();
    GroupFixture.flipLogBit(follower, position);
    follower.start();
    otherFollower.start();
    assertThat(follower.getStatus().endPosition()).isLessThan(position);
    fixture.assertNoLeaderFor(10_000);
    leader.start();
    fixture.assertConvergence();
    assertThat(transferLeadership(follower.getNodeId())).isTrue();
  }

  /**
   * The start of a replica's newest segment is zeroed, and it starts first. Expected: it does not
   * lead until it is repaired.
   */
  @Test
  void f13ReplicaWithZeroedSegmentStartCannotLead() throws IOException {
    long position = commitWithoutOtherFollower();
    try (FileHandle segment =
        follower.getFileSystem().open(GroupFixture.getSegmentFile(position), OpenMode.WRITE)) {
      segment.writeFully(ByteBuffer.allocate((int) GroupFixture.getSegmentOffset(position)), 0);
      segment.sync();
    }
    follower.start();
    group.runWhileChecking(
        "the damaged replica does not campaign",
        5000,
        () -> follower.getStatus().role() == Role.FOLLOWER);
    group.clearFaults();
    assertThat(group.awaitLeader()).isEqualTo(leader);
    fixture.assertConvergence();
  }

  @ParameterizedTest
  @ValueSource(strings = {"checkpoint-", "-20000"})
  void corruptCheckpointsOrStateFilesAreFetchedFromLeader(String namePart) throws IOException {
    fixture.awaitCommands(500);
    follower.kill();
    for (Path file : follower.getFileSystem().listFilesRecursively(SimulatedNode.DIRECTORY)) {
      if (file.getFileName().toString().contains(namePart)) {
        follower.getFileSystem().flipBit(file, 20);
      }
    }
    follower.start();
    assertThat(follower.getStatus().role()).isEqualTo(Role.LEARNER);
    fixture.assertConvergence();
  }

  @Test
  void leaderThatCannotReadOldEntryLetsAnotherReplicaSendIt() throws IOException {
    follower.kill();
    long position = proposeText("damaged later");
    fixture.awaitCommands(10);
    proposeText("x".repeat(20_000)); // Evicts the entry from the tail cache.

    fixture.setLoadEnabled(false);
    group.runFor(1000);
    GroupFixture.flipLogBit(leader, position);
    follower.start();
    fixture.awaitOtherLeader(leader, 3000);
    fixture.assertConvergence();
  }

  @Test
  void followersContinueWithoutAnUncommittedEntryWhoseOnlyCopyIsDamaged() throws IOException {
    fixture.setLoadEnabled(false);
    group.runFor(500);
    group.isolateNode(leader);
    long position = proposeText("damaged");
    group.runFor(20);
    proposeText("intact");
    group.runFor(20);
    group.getNodes().forEach(SimulatedNode::kill);
    GroupFixture.flipLogBit(leader, position);
    leader.start();
    group.runFor(10_000);
    assertThat(leader.getStatus().endPosition()).isGreaterThan(position);

    group.clearFaults();

    fixture.awaitOtherLeader(leader, 3000);
    fixture.assertConvergence();
  }

  @Test
  void singleVoterWithDamagedLogStops() throws IOException {
    GroupFixture single = new GroupFixture(1, 1);
    single.awaitCommands(3);
    SimulatedNode<CheckedMachine> node = single.group.awaitLeader();
    node.kill();
    // The first two entries, of 4096 bytes each, begin the term and raise the format version.
    GroupFixture.flipLogBit(node, single.history.getFirst().position() - 1);
    assertThatThrownBy(
            () -> {
              node.start();
              single.group.runWhileChecking(
                  "the node neither leads nor applies the damaged entry",
                  20_000,
                  () ->
                      !node.getReplica().isLeader() && node.getStatus().appliedPosition() <= 8192);
            })
        .hasMessageContainingAll("00000000000000000000.log", "log position 8192", "from a backup");
  }

  /** Commits a command on the leader and the first follower only, and then stops all nodes. */
  private long commitWithoutOtherFollower() {
    fixture.setLoadEnabled(false);
    group.runFor(500);
    otherFollower.kill();
    long position = proposeText("acknowledged");
    group.runUntil(
        "the command is applied", 100, () -> leader.getStatus().appliedPosition() > position);
    leader.kill();
    follower.kill();
    return position;
  }

  /** Leaves less than the free space that a leader needs. */
  private static void fillDisk(SimulatedNode<CheckedMachine> node) {
    node.getFileSystem()
        .setCapacityBytes(
            node.getFileSystem().getUsedBytes()
                + SimulatedGroup.SMALL_OPTIONS.minFreeDiskBytes() / 2);
  }
}
