package io.pomelo.raft;

import io.pomelo.raft.simulation.SimulatedNode;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileDamage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The two cases that need a torn last entry to be distinguished from a corrupt one. */
class LastEntryTest extends ThreeNodeTestBase {
  @BeforeEach
  void stopLoad() {
    fixture.setLoadEnabled(false);
    group.runFor(500);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void twoNodesElectALeaderAfterAPowerLossWithTornWrites(long seed) {
    startGroup(seed);
    stopLoad();
    List<SimulatedNode<CheckedMachine>> survivors = List.of(follower, otherFollower);
    // The entry is written, and the power fails before it is synced.
    survivors.forEach(node -> node.setDiskStalled(true));
    proposeText("x".repeat(3000));
    group.runFor(20);
    for (SimulatedNode<CheckedMachine> node : survivors) {
      node.cutPowerAfter(1);
      node.getExecutors().logWriter.setPaused(false);
    }
    group.runUntil(
        "the power has failed", 100, () -> survivors.stream().noneMatch(SimulatedNode::isStarted));
    leader.cutPower();

    survivors.forEach(SimulatedNode::start);

    fixture.assertConvergence(survivors);
  }

  @Test
  void noNodeLeadsWithoutAnAcknowledgedEntryWhoseCopiesAreAllDamaged() throws IOException {
    damageAcknowledgedEntry();

    group.getNodes().forEach(SimulatedNode::start);

    fixture.assertNoLeaderFor(10_000);
  }

  @Test
  void noNodeLeadsWithoutAnAcknowledgedEntryWhoseMarkerIsDamagedToo() throws IOException {
    Path markerFile = SimulatedNode.DIRECTORY.resolve("log/marker");
    for (int slot = 0; slot < 2; slot++) {
      startGroup(1);
      stopLoad();
      damageAcknowledgedEntry();
      follower.getFileSystem().flipBit(markerFile, (long) slot * Blocks.SIZE);
      follower.getFileSystem().flipBit(markerFile, (long) slot * Blocks.SIZE + Blocks.SIZE / 2);

      follower.start();
      otherFollower.start();

      fixture.assertNoLeaderFor(10_000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void noNodeLeadsWithoutAnAcknowledgedEntryWhoseMarkerBlockIsZeroed(int slot) throws IOException {
    damageAcknowledgedEntry();
    FileDamage.ZEROED_BLOCK.damageFile(
        follower.getFileSystem(),
        SimulatedNode.DIRECTORY.resolve("log/marker"),
        (long) slot * Blocks.SIZE);

    follower.start();
    otherFollower.start();

    fixture.assertNoLeaderFor(10_000);
  }

  private void damageAcknowledgedEntry() throws IOException {
    otherFollower.kill();
    // Neither a manifest nor a checkpoint records the entry.
    for (SimulatedNode<CheckedMachine> node : List.of(leader, follower)) {
      node.getExecutors().preallocation.setPaused(true);
      node.getExecutors().background.setPaused(true);
    }
    long position = proposeText("acknowledged");
    group.runUntil(
        "the command is applied", 100, () -> leader.getStatus().appliedPosition() > position);
    for (SimulatedNode<CheckedMachine> node : List.of(leader, follower)) {
      node.cutPower();
      GroupFixture.flipLogBit(node, position);
    }
  }
}
