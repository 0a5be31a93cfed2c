package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.node.CommitPoint;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNetwork;
import io.pomelo.raft.simulation.SimulatedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Injects random faults under load. The group and its machines check safety at every step; progress
 * is checked whenever the faults stop. Set {@code pomelo.firstSeed} and {@code pomelo.seedCount} to
 * reproduce one run or to run more.
 */
class RandomFaultTest {
  private static final int ROUND_COUNT = 3;
  private static final int FAULTS_PER_ROUND = 10;

  private GroupFixture fixture;
  private SimulatedGroup<CheckedMachine> group;
  private RandomGenerator random;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("pomelo.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("pomelo.seedCount", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void groupStaysSafeAndRecovers(long seed) {
    checkSeed(seed, () -> {});
  }

  /** Before each fault, every replica is told all commits that were witnessed so far. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void witnessesNeverObjectToAGroupThatHasLostNothing(long seed) {
    Set<CommitPoint> commits = new LinkedHashSet<>();
    checkSeed(
        seed,
        () -> {
          for (SimulatedNode<CheckedMachine> node : group.getNodes()) {
            if (node.isRunning()) {
              Replica<CheckedMachine> replica = node.getReplica();
              assertThat(replica.getLog().getRestoreGeneration()).isZero();
              commits.add(replica.getStoredCommit());
              commits.forEach(commit -> replica.recordWitnessedCommit(commit, "the test"));
            }
          }
        });
  }

  private void checkSeed(long seed, Runnable beforeFault) {
    try {
      runSeed(seed, beforeFault);
    } catch (AssertionError | RuntimeException | IOException e) {
      throw new AssertionError(
          "reproduce with -Dpomelo.firstSeed=" + seed + " -Dpomelo.seedCount=1: " + e, e);
    }
  }

  private void runSeed(long seed, Runnable beforeFault) throws IOException {
    fixture = new GroupFixture(seed, seed % 5 == 4 ? 5 : 3);
    group = fixture.group;
    random = group.getRandom();
    SimulatedNode<CheckedMachine> damagedNode = chooseNode(group);
    for (int round = 0; round < ROUND_COUNT; round++) {
      SimulatedNode.DiskImage oldDisk = damagedNode.copyDisk();
      for (int fault = 0; fault < FAULTS_PER_ROUND; fault++) {
        group.runFor(random.nextInt(random.nextBoolean() ? 100 : 2000));
        beforeFault.run();
        injectFault(group);
      }
      group.clearFaults();
      fixture.assertConvergence();
      // Only one node at a time loses durable data, which is what a majority tolerates.
      damageDisk(damagedNode, oldDisk);
      damagedNode = chooseNode(group);
    }
    group.clearFaults();
    fixture.assertConvergence();
    group.getNodes().forEach(SimulatedNode::stop);
  }

  static void injectFault(SimulatedGroup<CheckedMachine> group) {
    RandomGenerator random = group.getRandom();
    SimulatedNode<CheckedMachine> node =
        random.nextBoolean()
            ? chooseNode(group)
            : group.findLeader().orElseGet(() -> chooseNode(group));
    SimulatedNetwork network = group.getNetwork();
    if (!node.isRunning()) {
      node.clearFaults();
      return;
    }
    switch (random.nextInt(20)) {
      case 0 -> node.kill();
      case 1 -> node.cutPower();
      case 2, 3 -> node.cutPowerAfter(random.nextInt(100));
      case 4 -> {
        group.getNodes().forEach(SimulatedNode::cutPower);
        group.getOtherNodes(node).forEach(SimulatedNode::start);
      }
      case 5 -> node.setPaused(true);
      case 6, 7 -> group.isolateNode(node);
      case 8 -> network.blockDirection(node.getNodeId(), chooseNode(group).getNodeId());
      case 9 -> network.setFaultProbability(random.nextDouble(0.3));
      case 10 -> network.setMaxDelayMs(random.nextInt(200));
      case 11 -> node.setDiskStalled(true);
      case 12 ->
          (random.nextBoolean() ? node.getExecutors().logWriter : node.getExecutors().markerWriter)
              .setPaused(true);
      case 13 -> node.setMaxDiskDelayMs(random.nextInt(40));
      case 14 -> node.setClockOffsetMs(random.nextLong(-600_000, 600_000));
      case 15 -> node.getReplica().transferLeadership(-1, isTransferred -> {});
      case 16 -> network.clearFaults();
      default -> group.clearFaults();
    }
  }

  private void damageDisk(SimulatedNode<CheckedMachine> node, SimulatedNode.DiskImage oldDisk)
      throws IOException {
    node.kill();
    switch (random.nextInt(5)) {
      case 0 -> node.eraseDisk();
      case 1 -> node.restoreDisk(oldDisk, /* isInPlace= */ false);
      case 2 -> GroupFixture.flipLogBit(node, fixture.history.getLast().position() - 1);
      case 3 -> {
        for (Path file : node.getFileSystem().listFilesRecursively(SimulatedNode.DIRECTORY)) {
          if (file.getFileName().toString().startsWith("checkpoint-") && random.nextBoolean()) {
            node.getFileSystem().flipBit(file, 20);
          }
        }
      }
      default -> {}
    }
    node.start();
  }

  private static SimulatedNode<CheckedMachine> chooseNode(SimulatedGroup<CheckedMachine> group) {
    return group.getNodes().get(group.getRandom().nextInt(group.getNodes().size()));
  }
}
