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
import org.junit.jupiter.api.Test;

/** An idle cluster that has not finalized its upgrade from 0.4.0, and so records no departures. */
class SpareReuseScenarioTest {
  private static final long TIMEOUT_NANOS = 60 * Kernel.SECOND;

  private final Kernel kernel = new Kernel(1, null);

  @Test
  void replacedFounderJoinsNoOtherGroupAtFormatVersion4() {
    SimulatedCluster cluster = startCluster();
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

  private SimulatedCluster startCluster() {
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
                .withNodes(/* replicaCount= */ 3, /* spareCount= */ 1),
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
