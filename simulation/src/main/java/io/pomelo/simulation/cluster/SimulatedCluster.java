package io.pomelo.simulation.cluster;

import io.pomelo.broker.Broker;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.server.NodeReplicas;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.simulation.kernel.Kernel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The machines of a run, and their Raft groups. */
public final class SimulatedCluster {
  private static final int GROUP_SIZE = NodeConfig.NODES_PER_GROUP;

  private final Kernel kernel;
  private final ClusterSettings settings;
  private final List<Machine> machines;
  private final List<Integer> controllerNodeIds;
  private final List<ReplicaGroup> groups = new ArrayList<>();
  private final List<ClusterObserver> observers = new ArrayList<>();
  private @Nullable BootstrapPlan plan;

  public SimulatedCluster(Kernel kernel, ClusterSettings settings) {
    this.kernel = kernel;
    this.settings = settings;
    machines =
        IntStream.range(0, settings.groupCount() * GROUP_SIZE)
            .mapToObj(nodeId -> new Machine(kernel, this, settings, nodeId))
            .toList();
    for (int nodeId = 0; nodeId < machines.size(); nodeId += GROUP_SIZE) {
      groups.add(
          new ReplicaGroup(
              machines.subList(nodeId, nodeId + GROUP_SIZE), NodeReplicas::getBrokerReplica));
    }
    controllerNodeIds =
        IntStream.range(0, GROUP_SIZE).mapToObj(index -> index * settings.groupCount()).toList();
    groups.add(
        new ReplicaGroup(
            controllerNodeIds.stream().map(machines::get).toList(),
            replicas -> replicas.findControllerReplica().orElseThrow()));
  }

  /** Starts all nodes on empty disks, and gives them one plan as {@code cluster bootstrap} does. */
  public void bootstrapNodes() {
    machines.forEach(Machine::startProcess);
    kernel.runFor(Kernel.MILLISECOND);
    List<NodeInstance> instances =
        machines.stream().map(machine -> machine.findInstance().orElseThrow()).toList();
    plan =
        new BootstrapPlan(
            new UUID(kernel.getRandom().nextLong(), kernel.getRandom().nextLong()),
            instances.stream().map(NodeInstance::getDescriptor).toList(),
            controllerNodeIds);
    instances.forEach(instance -> instance.acceptPlan(getPlan()));
  }

  public void addObserver(ClusterObserver observer) {
    observers.add(observer);
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  /** Returns the machines by node id. */
  public List<Machine> getMachines() {
    return machines;
  }

  /** Returns the broker groups by group id. */
  public List<ReplicaGroup> getBrokerGroups() {
    return groups.subList(0, settings.groupCount());
  }

  /** Returns whether all replicas vote and have caught up since {@link #raiseRecoveryPositions}. */
  public boolean isHealthy() {
    return groups.stream().allMatch(ReplicaGroup::isHealthy);
  }

  /** Returns whether the replicas of each group have the same log and have applied all of it. */
  public boolean isIdle() {
    return groups.stream().allMatch(ReplicaGroup::isIdle);
  }

  /** Returns whether every node runs a broker for which {@code condition} holds. */
  public boolean allBrokersMatch(Predicate<Broker> condition) {
    return machines.stream()
        .allMatch(
            machine ->
                machine
                    .findReplicas()
                    .map(replicas -> replicas.getBrokerReplica().getStateMachine())
                    .filter(condition)
                    .isPresent());
  }

  public boolean mayHoldDamage() {
    return machines.stream().anyMatch(machine -> machine.getDisk().mayHoldDamage());
  }

  public void raiseRecoveryPositions() {
    groups.forEach(ReplicaGroup::raiseRecoveryPosition);
  }

  /** Returns the status of every replica, with the controller's last. */
  public String describeReplicas() {
    return groups.stream().map(ReplicaGroup::toString).collect(Collectors.joining("\n"));
  }

  List<ClusterObserver> getObservers() {
    return observers;
  }

  BootstrapPlan getPlan() {
    return Objects.requireNonNull(plan);
  }
}
