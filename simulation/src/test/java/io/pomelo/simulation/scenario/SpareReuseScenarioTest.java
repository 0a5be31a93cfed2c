package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.server.ReplicaLimits;
import io.pomelo.simulation.cluster.ClusterOperator;
import io.pomelo.simulation.cluster.ClusterSettings;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.LogCapture;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Idle clusters with nodes of release 0.4.0, which record no departures. */
class SpareReuseScenarioTest {
  private static final long TIMEOUT_NANOS = 60 * Kernel.SECOND;

  private final Kernel kernel = new Kernel(1, null);

  @Test
  void replacedFounderJoinsNoOtherGroupAtFormatVersion4() {
    SimulatedCluster cluster = startCluster(/* spareCount= */ 1);
    Machine founder = cluster.getMachines().getFirst();
    Runnable restart = Scenario.stopNode(founder);
    kernel.runUntil(
        "node 0 is replaced",
        TIMEOUT_NANOS,
        () -> cluster.listUnassignedMachines().contains(founder));
    restart.run();
    kernel.runUntil("node 0 is a spare", TIMEOUT_NANOS, () -> founder.getConfig().isSpare());

    Runnable otherRestart = Scenario.stopNode(cluster.getMachines().get(3));
    kernel.runFor(15 * Kernel.SECOND);

    assertThat(cluster.listUnassignedMachines()).containsExactly(founder);
    otherRestart.run();
    Scenario.stopNode(cluster.getMachines().get(1));
    kernel.runUntil(
        "node 0 has returned to group 0",
        TIMEOUT_NANOS,
        () -> cluster.getBrokerGroups().getFirst().getMachines().contains(founder));
  }

  @Test
  void spareWithoutTheFormatVersionReplacesNoMember() {
    SimulatedCluster cluster = startCluster(/* spareCount= */ 2);
    Machine member = cluster.getMachines().get(3);
    // It is in the zone of node 3, and would thus be preferred.
    Machine outdatedSpare = cluster.getMachines().get(6);
    List<Machine> upgradedMachines =
        cluster.getMachines().stream().filter(machine -> !machine.equals(outdatedSpare)).toList();
    upgradedMachines.forEach(machine -> machine.setMaxFormatVersion(FormatVersion.V5));
    upgradedMachines.stream().map(Scenario::stopNode).toList().forEach(Runnable::run);
    new ClusterOperator(kernel, cluster).repeatFinalization();
    kernel.runUntil(
        "the upgrade is final",
        TIMEOUT_NANOS,
        () ->
            member.findReplicas().isPresent()
                && Scenario.getReplica(member).getFormatVersion() == FormatVersion.V5);

    Scenario.stopNode(member);
    kernel.runUntil(
        "node 3 is replaced",
        TIMEOUT_NANOS,
        () -> cluster.listUnassignedMachines().contains(member));

    assertThat(cluster.listUnassignedMachines())
        .as("unassigned nodes")
        .containsExactlyInAnyOrder(member, outdatedSpare);
  }

  private SimulatedCluster startCluster(int spareCount) {
    LogCapture.installFilter();
    ReplicaLimits limits =
        new ReplicaLimits(
            new BrokerOptions(64 << 20, 1L << 30),
            Scenario.REPLICA_OPTIONS,
            Scenario.REPLICA_OPTIONS);
    SimulatedCluster cluster =
        new SimulatedCluster(
            kernel,
            new ClusterSettings(2, Kernel.MILLISECOND, Kernel.MILLISECOND, 1 << 20, limits)
                .withNodes(/* replicaCount= */ 3, spareCount),
            /* spareGroupCount= */ 0);
    cluster.getMachines().forEach(machine -> machine.setMaxFormatVersion(FormatVersion.V4));
    cluster.bootstrapNodes();
    kernel.runUntil("every group has a leader", TIMEOUT_NANOS, cluster::isHealthy);
    ClusterOperator operator = new ClusterOperator(kernel, cluster);
    operator.registerSpares();
    operator.changeSetting(ClusterSetting.REPLACEMENT_DELAY, "3s");
    kernel.runFor(4 * Kernel.SECOND);
    return cluster;
  }
}
