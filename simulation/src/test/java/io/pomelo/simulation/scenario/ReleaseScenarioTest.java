package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.raft.Replica;
import io.pomelo.server.ReplicaFactory;
import io.pomelo.server.ReplicaLimits;
import io.pomelo.simulation.check.ReleaseChecker;
import io.pomelo.simulation.cluster.ClusterOperator;
import io.pomelo.simulation.cluster.ClusterSettings;
import io.pomelo.simulation.cluster.Disk;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.LogCapture;
import io.pomelo.simulation.kernel.RecoveryPath;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One group with spares and without clients, in which changes of a setting are the writes. */
class ReleaseScenarioTest {
  private Kernel kernel;
  private SimulatedCluster cluster;
  private ClusterOperator operator;
  private int writeCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("pomelo.seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void nodeWithAbandonedEntriesKeepsThemAndSucceedsNoMember(long seed) {
    startCluster(seed, /* spareCount= */ 2);
    Runnable restartSurvivor = Scenario.stopNode(getMachine(2));
    commitEntries();
    Runnable restartLost = Scenario.stopNode(getMachine(0));
    restartSurvivor.run();
    promoteNode2();
    awaitReplacement(0);

    restartLost.run();
    kernel.runFor(10 * Kernel.SECOND);

    assertThat(countReleases()).as("releases").isZero();
    assertThat(listCauses(0)).contains(HealthCause.LOG_DIVERGED);
    Scenario.stopNode(getMachine(1));
    awaitReplacement(1);
    assertThat(cluster.listUnassignedMachines()).containsExactly(getMachine(0), getMachine(1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void nodeWithAbandonedControllerEntriesKeepsThem(long seed) throws IOException {
    startCluster(seed, /* spareCount= */ 1);
    Runnable restartSurvivor = Scenario.stopNode(getMachine(2));
    commitEntries();
    Runnable restartLost = Scenario.stopNode(getMachine(0));
    Runnable restartDamaged = Scenario.stopNode(getMachine(1));
    discardLog(getMachine(1), ReplicaFactory.CONTROLLER_NAME);
    restartDamaged.run();
    restartSurvivor.run();
    kernel.runFor(5 * Kernel.SECOND);
    operator.promoteReplica(
        List.of(getMachine(2), getMachine(1)), List.of(0), /* isController= */ true);
    commitEntries();
    awaitReplacement(0);

    restartLost.run();
    kernel.runFor(10 * Kernel.SECOND);

    assertThat(countReleases()).as("releases").isZero();
    assertThat(listCauses(0)).doesNotContain(HealthCause.LOG_DIVERGED);
    assertThat(getMachine(0).findReplicas().orElseThrow().listHealthIssues())
        .filteredOn(issue -> issue.cause() == HealthCause.LOG_DIVERGED)
        .singleElement()
        .satisfies(issue -> assertThat(issue.message()).containsIgnoringCase("controller"));
  }

  @Test
  void abandonedEntriesOfARemovedGroupAreKeptUntilTheyAreDiscarded() throws IOException {
    startCluster(/* seed= */ 1, /* groupCount= */ 2, /* spareCount= */ 1);
    Machine lost = getMachine(5);
    Runnable restartSurvivor = Scenario.stopNode(getMachine(3));
    commitEntries();
    Runnable restart = Scenario.stopNode(lost);
    getMachine(4).killProcess();
    getMachine(4).getDisk().eraseFiles();
    restartSurvivor.run();
    kernel.runFor(3 * Kernel.SECOND);
    operator.promoteReplica(
        List.of(getMachine(3), getMachine(4)), List.of(5), /* isController= */ false);
    awaitReplacement(5);
    operator.drainGroup(1);
    runUntil("group 1 is removed", () -> cluster.listRemovedGroupIds().contains(1));

    restart.run();
    kernel.runFor(10 * Kernel.SECOND);

    assertThat(countReleases()).as("releases").isZero();
    Machine controller = cluster.getControllerGroup().findLeader().orElseThrow();
    assertThat(controller.findReplicas().orElseThrow().listHealthIssues())
        .extracting(HealthIssue::cause)
        .contains(HealthCause.LOG_DIVERGED);
    restart = Scenario.stopNode(lost);
    discardLog(lost, ReplicaFactory.BROKER_NAME);
    restart.run();
    runUntil("node 5 is a spare", () -> lost.getConfig().isSpare());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void nodeWhoseEntriesHaveSurvivedAPromotionIsErased(long seed) {
    startCluster(seed, /* spareCount= */ 1);
    Runnable restart = Scenario.stopNode(getMachine(0));
    commitEntries();
    promoteNode2();
    awaitReplacement(0);

    restart.run();

    runUntil("node 0 is a spare", () -> getMachine(0).getConfig().isSpare());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void releasedNodeJoinsNoGroupBeforeItsErasure(long seed) {
    startCluster(seed, /* spareCount= */ 1);
    getMachine(2).setDrainNanos(20 * Kernel.SECOND);
    Runnable restart = Scenario.stopNode(getMachine(2));
    awaitReplacement(2);
    restart.run();
    runUntil("node 2 is released", () -> countReleases() == 1);

    Scenario.stopNode(getMachine(1));

    awaitReplacement(1);
  }

  @Test
  void replacedVoterWithADamagedPlanVotesUntilItsSuccessorDoes() {
    startCluster(/* seed= */ 1, /* spareCount= */ 1);
    Machine replaced = getMachine(2);
    Runnable restart = Scenario.stopNode(replaced);
    operator.changeSetting(ClusterSetting.REPLACEMENT_DELAY, "3s");
    runUntil("node 2 is replaced", () -> cluster.listUnassignedMachines().contains(replaced));
    Runnable restartSuccessor = Scenario.stopNode(getMachine(3));
    operator.changeSetting(ClusterSetting.REPLACEMENT_DELAY, ClusterSetting.NEVER);
    replaced.getDisk().flipBit(replaced.getConfig().getPlanFile());

    restart.run();
    kernel.runFor(5 * Kernel.SECOND);

    assertThat(countReleases()).as("releases").isZero();
    long commitPosition = Scenario.getReplica(replaced).getStatus().commitPosition();
    Runnable restartMember = Scenario.stopNode(getMachine(1));
    commitEntries();
    assertThat(Scenario.getReplica(replaced).getStatus().commitPosition())
        .isGreaterThan(commitPosition);
    restartMember.run();
    restartSuccessor.run();
    runUntil("node 2 is a spare", () -> replaced.getConfig().isSpare());
  }

  private void startCluster(long seed, int spareCount) {
    startCluster(seed, /* groupCount= */ 1, spareCount);
  }

  private void startCluster(long seed, int groupCount, int spareCount) {
    LogCapture.installFilter();
    kernel = new Kernel(seed, null);
    BrokerOptions options = new BrokerOptions(64 << 20, 1L << 30);
    ClusterSettings settings =
        new ClusterSettings(
            groupCount,
            Kernel.MILLISECOND,
            Kernel.MILLISECOND,
            1 << 20,
            new ReplicaLimits(options, Scenario.REPLICA_OPTIONS, Scenario.REPLICA_OPTIONS));
    cluster = new SimulatedCluster(kernel, settings.withNodes(3, spareCount), 0);
    cluster.addObserver(new ReleaseChecker(kernel, settings.replicaCount()));
    cluster.bootstrapNodes();
    runUntil("the group has a leader", cluster::isHealthy);
    operator = new ClusterOperator(kernel, cluster);
    operator.registerSpares();
    commitEntries();
  }

  private void commitEntries() {
    for (int count = kernel.getRandom().nextInt(1, 5); count > 0; count--) {
      operator.changeSetting(ClusterSetting.REBUILD_RATE, (100 + writeCount++) + "MiB");
    }
    kernel.runFor(3 * Kernel.SECOND);
  }

  /** Node 0 must be down. Node 1 loses its disk. */
  private void promoteNode2() {
    getMachine(1).killProcess();
    getMachine(1).getDisk().eraseFiles();
    kernel.runFor(3 * Kernel.SECOND);
    operator.promoteSurvivor(List.of(getMachine(2), getMachine(1)), List.of(0));
    commitEntries();
  }

  private static void discardLog(Machine machine, String replicaName) throws IOException {
    Path directory = Disk.DATA_DIRECTORY.resolve(replicaName);
    machine.getDisk().getFileSystem().deleteRecursively(directory);
    Replica.createEmptyVoter(directory, machine.getDisk().getFileSystem());
  }

  private void awaitReplacement(int nodeId) {
    operator.changeSetting(ClusterSetting.REPLACEMENT_DELAY, "3s");
    runUntil(
        "node " + nodeId + " is replaced",
        () -> cluster.listUnassignedMachines().contains(getMachine(nodeId)) && cluster.isHealthy());
  }

  private List<HealthCause> listCauses(int nodeId) {
    List<HealthIssue> issues = new ArrayList<>();
    Scenario.getReplica(getMachine(nodeId)).collectHealthIssues(issues);
    return issues.stream().map(HealthIssue::cause).toList();
  }

  private long countReleases() {
    return kernel.getTrace().getCounts().getOrDefault(RecoveryPath.REPLACED_NODE_RELEASED, 0L);
  }

  private void runUntil(String description, BooleanSupplier condition) {
    kernel.runUntil(description, 60 * Kernel.SECOND, condition);
  }

  private Machine getMachine(int nodeId) {
    return cluster.getMachines().get(nodeId);
  }
}
