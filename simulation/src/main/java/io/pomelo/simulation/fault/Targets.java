package io.pomelo.simulation.fault;

import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.ReplicaGroup;
import io.pomelo.simulation.cluster.SimulatedCluster;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.network.Host;
import io.pomelo.simulation.workload.ClientMachine;
import io.pomelo.simulation.workload.SimulatedWorkload;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the machine that a fault affects, and adds the choice to the trace. */
final class Targets {
  private final Kernel kernel;
  private final SimulatedCluster cluster;
  private final SimulatedWorkload workload;
  private @Nullable Machine forcedMachine;

  Targets(Kernel kernel, SimulatedCluster cluster, SimulatedWorkload workload) {
    this.kernel = kernel;
    this.cluster = cluster;
    this.workload = workload;
  }

  /** Returns a node's machine; about half are those of leaders. */
  Machine chooseMachine() {
    if (forcedMachine != null) {
      return chooseFrom(List.of(forcedMachine));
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
    return target;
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
