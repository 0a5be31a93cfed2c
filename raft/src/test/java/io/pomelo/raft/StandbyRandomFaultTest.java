package io.pomelo.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.protocol.node.CommitPoint;
import io.pomelo.raft.simulation.SimulatedGroup;
import io.pomelo.raft.simulation.SimulatedNode;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Switches over under random faults in both regions. Set {@code pomelo.firstSeed} and {@code
 * pomelo.seedCount} to reproduce one run or to run more.
 */
class StandbyRandomFaultTest {
  private static final int ROUND_COUNT = 3;
  private static final int FAULTS_PER_ROUND = 10;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("pomelo.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("pomelo.seedCount", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void bothRegionsKeepOneHistory(long seed) {
    try {
      runSeed(seed);
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "reproduce with -Dpomelo.firstSeed=" + seed + " -Dpomelo.seedCount=1: " + e, e);
    }
  }

  private static void runSeed(long seed) {
    TwoRegionFixture regions = new TwoRegionFixture(seed);
    SimulatedGroup<CheckedMachine> group = regions.group;
    RandomGenerator random = group.getRandom();
    Set<CommitPoint> commits = new LinkedHashSet<>();
    for (int round = 0; round < ROUND_COUNT; round++) {
      int switchoverIndex = random.nextInt(FAULTS_PER_ROUND);
      for (int fault = 0; fault < FAULTS_PER_ROUND; fault++) {
        if (fault == switchoverIndex) {
          regions.startSwitchover();
        }
        boolean isInSwitchover = fault >= switchoverIndex && fault < switchoverIndex + 3;
        group.runFor(random.nextInt(isInSwitchover || random.nextBoolean() ? 40 : 2000));
        reportCommits(group, commits);
        RandomFaultTest.injectFault(group);
      }
      group.clearFaults();
      regions.assertConvergence();
      if (random.nextBoolean()) {
        SimulatedNode<CheckedMachine> node = group.getNodes().get(random.nextInt(6));
        node.kill();
        node.eraseDisk();
        node.start();
        regions.assertConvergence();
      }
    }
    group.getNodes().forEach(SimulatedNode::stop);
  }

  /** A commit after a handover, which the next epoch replaces, must not count as a loss. */
  private static void reportCommits(
      SimulatedGroup<CheckedMachine> group, Set<CommitPoint> commits) {
    for (SimulatedNode<CheckedMachine> node : group.getNodes()) {
      if (node.isRunning() && node.getReplica().getRegion().isActive()) {
        Replica<CheckedMachine> replica = node.getReplica();
        assertThat(replica.getLog().getRestoreGeneration()).isZero();
        commits.add(replica.getStoredCommit());
        commits.forEach(commit -> replica.recordWitnessedCommit(commit, "the test"));
      }
    }
  }
}
