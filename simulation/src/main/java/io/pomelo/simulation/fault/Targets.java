package io.pomelo.simulation.fault;

import io.pomelo.simulation.check.DiskChecker;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.ReplicaGroup;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.network.Host;
import io.pomelo.simulation.workload.ClientMachine;
import io.pomelo.simulation.workload.SimulatedWorkload;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the machine that a fault affects, and adds the choice to the trace. */
final class Targets {
  private static final double UNASSIGNED_SHARE = 0.15;

  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final SimulatedWorkload workload;
  private final Runnable outageListener;
  private final Set<Machine> affectedMachines = new HashSet<>();
  private @Nullable Machine forcedMachine;

  Targets(
      Kernel kernel,
      SimulatedCluster cluster,
      SimulatedWorkload workload,
      Runnable outageListener) {
    this.kernel = kernel;
    this.cluster = cluster;
    this.workload = workload;
    this.outageListener = outageListener;
  }

  /** Returns a node's machine; about half are those of leaders. */
  Machine chooseMachine() {
    if (forcedMachine != null) {
      return chooseFrom(List.of(forcedMachine));
    }
    if (cluster.getSettings().spareCount() > 0
        && kernel.getRandom().nextBoolean(UNASSIGNED_SHARE)) {
      return chooseFrom(cluster.listUnassignedMachines());
    }
    ReplicaGroup group = kernel.getRandom().chooseElement(cluster.getBrokerGroups());
    return chooseFrom(
        group
            .findLeader()
            .filter(_ -> kernel.getRandom().nextBoolean(0.25))
            .map(List::of)
            .orElse(group.getMachines()));
  }

  /**
   * Fixes the result of {@link #chooseMachine}, or makes it random again if {@code machine} is
   * null.
   */
  void forceMachine(@Nullable Machine machine) {
    forcedMachine = machine;
  }

  <T> T chooseFrom(List<T> candidates) {
    T target = kernel.getRandom().chooseElement(candidates);
    kernel.getTrace().recordEvent("fault", "affects " + target);
    if (target instanceof Machine machine) {
      markAffected(machine);
    }
    return target;
  }

  /** Begins an outage once faults or unrepaired damage affect a majority of one broker group. */
  void markAffected(Machine machine) {
    affectedMachines.add(machine);
    List<Machine> group =
        cluster.findBrokerGroup(machine).map(ReplicaGroup::getMachines).orElse(List.of());
    if (group.stream()
            .filter(
                member ->
                    affectedMachines.contains(member) || DiskChecker.hasUnrepairedDamage(member))
            .count()
        > (cluster.getSettings().replicaCount() - 1) / 2) {
      beginOutage();
    }
  }

  /** Excuses late timers until the cluster has recovered. */
  void beginOutage() {
    outageListener.run();
  }

  void onClusterHealthy() {
    affectedMachines.clear();
  }

  List<Host> listNodeHosts() {
    return cluster.getMachines().stream().map(Machine::getHost).toList();
  }

  List<Host> listAllHosts() {
    return Stream.concat(
            listNodeHosts().stream(), workload.getClients().stream().map(ClientMachine::getHost))
        .toList();
  }
}
