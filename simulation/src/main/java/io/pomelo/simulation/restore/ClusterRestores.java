package io.pomelo.simulation.restore;

import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.simulation.cluster.Disk;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.growth.GrowthEvent;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.RecoveryPath;
import io.pomelo.simulation.kernel.SeededRandom;
import java.util.List;
import java.util.function.Supplier;

/**
 * Takes one cold backup of all nodes, and returns to it several times. Each of the histories that
 * follow it is lost, but no id that one has issued may appear in another.
 */
public final class ClusterRestores {
  private static final long TIMEOUT_NANOS = 90 * Kernel.SECOND;
  private static final int MAX_CLOCK_ERROR_MS = 48 * 3_600_000;

  private final Kernel kernel;
  private final SeededRandom random;
  private final SimulatedCluster cluster;
  private final Supplier<Runnable> stopNodes;
  private final boolean hasGrowth;

  /** {@code stopNodes} stops all nodes gracefully, and returns the action that starts them. */
  public ClusterRestores(
      Kernel kernel, SimulatedCluster cluster, Supplier<Runnable> stopNodes, boolean hasGrowth) {
    this.hasGrowth = hasGrowth;
    this.kernel = kernel;
    this.random = kernel.getRandom();
    this.cluster = cluster;
    this.stopNodes = stopNodes;
  }

  /** Begins with a stopped cluster, which {@code firstStart} starts. */
  public void runRestores(Runnable firstStart) {
    startHistory(firstStart);
    SurvivingClient client = new SurvivingClient(kernel, cluster);
    if (hasGrowth) {
      startGrowth(client);
    }
    Runnable start = stopNodes.get();
    List<Machine> machines = cluster.listMachinesInService();
    List<Disk.Image> backup =
        machines.stream().map(machine -> machine.getDisk().createImage()).toList();

    for (int remaining = random.nextInt(2, 5); remaining > 0; remaining--) {
      startHistory(start);
      if (hasGrowth && random.nextBoolean()) {
        client.splitTopic();
      }
      client.useHistory();
      // The witness files are written once a second.
      kernel.runFor(2 * Kernel.SECOND);
      start = random.nextBoolean() ? stopNodes.get() : killNodes();
      if (remaining > 1) {
        boolean isInPlace = random.nextBoolean();
        for (int index = 0; index < machines.size(); index++) {
          machines.get(index).getDisk().restoreImage(backup.get(index), isInPlace);
        }
        kernel.getTrace().countEvent(RecoveryPath.CLUSTER_RESTORED);
        if (isInPlace && remaining == 2 && random.nextBoolean()) {
          // Nothing reveals this rollback, so a client that kept running would be misled.
          machines.forEach(machine -> machine.getDisk().eraseWitnesses());
          client.restartProcess();
          kernel.getTrace().countEvent(RecoveryPath.CLUSTER_ROLLED_BACK_WITHOUT_WITNESS);
        }
      }
    }
  }

  /** Ends at a random step of a move, which each history continues or repeats. */
  private void startGrowth(SurvivingClient client) {
    client.splitTopic();
    List<GroupMetadata> groups = cluster.getTopology().groups();
    if (groups.size() == 1) {
      return;
    }
    int groupId = random.chooseElement(groups).groupId();
    client.startMoves(groupId);
    for (long endNanos = kernel.getTimeNanos() + 5 * Kernel.SECOND;
        !hasMove() && kernel.getTimeNanos() < endNanos; ) {
      kernel.runFor(Kernel.MILLISECOND);
    }
    kernel.runFor(random.nextLogUniform(Kernel.MILLISECOND, 500 * Kernel.MILLISECOND));
    if (hasMove()) {
      kernel.getTrace().countEvent(GrowthEvent.BACKUP_DURING_MOVE);
    }
  }

  private boolean hasMove() {
    return !cluster.allBrokersMatch(broker -> broker.getMetadata().getShards().moves().isEmpty());
  }

  /** One clock may be wrong during the first elections. */
  private void startHistory(Runnable start) {
    Machine machine = random.chooseElement(cluster.listMachinesInService());
    int clockErrorMs =
        random.nextBoolean() ? 0 : random.nextInt(-MAX_CLOCK_ERROR_MS, MAX_CLOCK_ERROR_MS);
    machine.getClock().stepWallTime(clockErrorMs);
    cluster.forgetHistory();
    start.run();
    kernel.runUntil("the restored cluster is healthy", TIMEOUT_NANOS, cluster::isHealthy);
    machine.getClock().stepWallTime(-clockErrorMs);
  }

  private Runnable killNodes() {
    List<Runnable> restarts = cluster.getMachines().stream().map(Machine::blockRestart).toList();
    cluster.getMachines().forEach(Machine::killProcess);
    return () -> restarts.forEach(Runnable::run);
  }
}
