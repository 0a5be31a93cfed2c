package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.raft.simulation.SimulatedNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestoredDiskTest extends ThreeNodeTestBase {
  @Test
  void copiedDirectoryNeverHelpsElectLeaderWithoutData() throws IOException {
    SimulatedNode.DiskImage image = follower.copyDisk();
    otherFollower.kill();
    fixture.awaitCommands(50);
    leader.kill();
    follower.restoreDisk(image, /* isInPlace= */ false);
    assertGroupWaitsForOldLeader();
  }

  @Test
  void rollbackInPlaceIsDetectedByPeerHistory() throws IOException {
    SimulatedNode.DiskImage image = follower.copyDisk();
    group.runFor(1500);
    otherFollower.cutPower();
    fixture.awaitCommands(50);
    leader.kill();
    follower.restoreDisk(image, /* isInPlace= */ true);
    assertGroupWaitsForOldLeader();
  }

  @Test
  void restoredVoterDoesNotHelpDeposedLeaderCommit() throws IOException {
    Map<SimulatedNode<CheckedMachine>, SimulatedNode.DiskImage> images =
        Map.of(follower, follower.copyDisk(), otherFollower, otherFollower.copyDisk());
    leader.setPaused(true);
    group.isolateNode(leader);
    fixture.awaitCommands(20);
    SimulatedNode<CheckedMachine> newLeader = group.awaitLeader();
    SimulatedNode<CheckedMachine> restored = newLeader.equals(follower) ? otherFollower : follower;
    newLeader.kill();
    restored.restoreDisk(images.get(restored), /* isInPlace= */ false);
    group.runFor(100);
    restored.start();
    group.runFor(1500);
    group.getNetwork().clearFaults();
    leader.setPaused(false);
    long position = proposeText("conflicting");
    group.runWhileChecking(
        "the command is uncommitted", 3000, () -> leader.getStatus().commitPosition() < position);
    assertThat(restored.getStatus().endPosition()).isGreaterThan(position);
    newLeader.start();
    fixture.assertConvergence();
  }

  @Test
  void groupRestoredFromBackupStartsOnceAllReplicasHaveComparedLogs() throws IOException {
    for (SimulatedNode<CheckedMachine> node : group.getNodes()) {
      node.restoreDisk(node.copyDisk(), /* isInPlace= */ false);
    }
    assertGroupWaitsForOldLeader();
  }

  private void assertGroupWaitsForOldLeader() {
    follower.start();
    otherFollower.start();
    fixture.assertNoLeaderFor(5000);
    follower.cutPower();
    follower.start();
    assertThat(follower.getStatus().role()).isEqualTo(Role.LEARNER);
    fixture.assertNoLeaderFor(5000);
    leader.start();
    fixture.assertConvergence();
    leader.kill();
    fixture.assertConvergence(List.of(follower, otherFollower));
  }
}
