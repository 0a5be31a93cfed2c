package io.pomelo.simulation.cluster;

import io.pomelo.broker.Broker;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.ClusterIds;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.raft.config.RemoteNodeIds;
import io.pomelo.server.NodeReplicas;
import io.pomelo.server.admin.ControllerPlacement;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.layout.ClusterShape;
import io.pomelo.simulation.kernel.Kernel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machines of a run, and their Raft groups. */
public final class SimulatedCluster {

  private final Kernel kernel;
  private final ClusterSettings settings;
  private final ClusterShape shape;
  private final Map<Integer, Integer> lastGroupIdsByNodeId = new HashMap<>();
  private final List<Machine> machines;

  /** Includes the machines whose addresses are not published. */
  private final List<Machine> allMachines = new ArrayList<>();

  /** The founding machines and those of the second region, once there is one. */
  private final List<Machine> firstRegion = new ArrayList<>();

  private final List<Machine> secondRegion = new ArrayList<>();

  private final List<ReplicaGroup> brokerGroups = new ArrayList<>();
  private final ReplicaGroup controllerGroup;

  /** The groups that must be healthy: from the start of their addition until their shutdown. */
  private final Set<Integer> groupIdsInService = new TreeSet<>();

  /** The groups that any version of the topology has had. */
  private final Set<Integer> registeredGroupIds = new TreeSet<>();

  private final List<ClusterObserver> observers = new ArrayList<>();
  private @Nullable BootstrapPlan plan;
  private @Nullable SimulatedStore objectStore;
  private boolean hasShutDownGroup;

  /**
   * The nodes of {@code spareGroupCount} further groups run from the start, without belonging to
   * the cluster.
   */
  public SimulatedCluster(Kernel kernel, ClusterSettings settings, int spareGroupCount) {
    this.kernel = kernel;
    this.settings = settings;
    shape =
        new ClusterShape(
            settings.groupCount() + spareGroupCount,
            settings.replicaCount(),
            settings.spareCount());
    machines =
        IntStream.range(0, shape.countNodes())
            .mapToObj(this::createMachine)
            .collect(Collectors.toCollection(ArrayList::new));
    IntStream.range(0, shape.groupCount())
        .forEach(
            groupId ->
                brokerGroups.add(
                    new ReplicaGroup(
                        () ->
                            machines.stream()
                                .filter(machine -> getAssignedGroupId(machine) == groupId)
                                .toList(),
                        replicas ->
                            Optional.of(replicas)
                                .filter(_ -> replicas.getGroupId() == groupId)
                                .map(NodeReplicas::getBrokerReplica))));
    IntStream.range(0, settings.groupCount()).forEach(groupIdsInService::add);

    controllerGroup =
        new ReplicaGroup(
            () -> getTopology().controllerNodeIds().stream().map(machines::get).toList(),
            NodeReplicas::findControllerReplica);
  }

  /** Starts all nodes on empty disks, and gives them one plan as {@code cluster bootstrap} does. */
  public void bootstrapNodes() {
    machines.forEach(Machine::startProcess);
    kernel.runFor(Kernel.MILLISECOND);
    List<NodeInstance> instances =
        listMachinesInService().stream()
            .map(machine -> machine.findInstance().orElseThrow())
            .toList();
    List<NodeDescriptor> nodes =
        instances.stream().map(instance -> instance.findDescriptor().orElseThrow()).toList();
    plan =
        new BootstrapPlan(
            ClusterIds.createId(
                new UUID(kernel.getRandom().nextLong(), kernel.getRandom().nextLong()),
                machines.getFirst().getLimits().brokerReplica().maxFormatVersion()),
            nodes,
            selectControllerNodeIds(nodes));
    instances.forEach(instance -> instance.acceptPlan(getPlan()));
  }

  private List<Integer> selectControllerNodeIds(List<NodeDescriptor> nodes) {
    int memberCount =
        ControllerPlacement.countMembers(settings.groupCount(), settings.replicaCount());
    return IntStream.range(0, memberCount)
        .mapToObj(index -> index * nodes.size() / memberCount)
        .toList();
  }

  /**
   * Returns the node's group in the last topology that has listed it, or else that with which it
   * was configured.
   */
  private int getAssignedGroupId(Machine machine) {
    int nodeId = machine.getConfig().nodeId();
    NodeMetadata node =
        plan == null || settings.spareCount() == 0 ? null : getTopology().findNode(nodeId);
    if (node != null) {
      lastGroupIdsByNodeId.put(nodeId, node.groupId());
    }
    return lastGroupIdsByNodeId.getOrDefault(nodeId, shape.getGroupId(nodeId));
  }

  /** Returns the group of the machine's last process, unless that was a spare. */
  public Optional<ReplicaGroup> findBrokerGroup(Machine machine) {
    return machine.getConfig().isSpare()
        ? Optional.empty()
        : Optional.of(brokerGroups.get(machine.getConfig().groupId()));
  }

  /** Returns the machines that no group lists. */
  public List<Machine> listUnassignedMachines() {
    return machines.stream()
        .filter(machine -> getAssignedGroupId(machine) == NodeMetadata.NO_GROUP)
        .toList();
  }

  /**
   * Starts an empty machine with the id of a node. It takes that node's index once it is published.
   */
  public Machine startReplacement(int nodeId) {
    Machine machine = createMachine(nodeId);
    machine.startProcess();
    return machine;
  }

  /** Starts an empty counterpart of each machine. They take the indexes once they are published. */
  public List<Machine> startSecondRegion() {
    firstRegion.addAll(machines);
    for (Machine original : firstRegion) {
      Machine machine = createMachine(original.getConfig().nodeId());
      machine.setMaxFormatVersion(original.getLimits().brokerReplica().maxFormatVersion());
      secondRegion.add(machine);
      machine.startProcess();
    }
    return List.copyOf(secondRegion);
  }

  /** Gives the nodes of {@code region} the indexes of a spare group, before it is added. */
  public void assignSpareGroup(int groupId, List<Machine> region) {
    region.stream()
        .filter(machine -> machine.getConfig().groupId() == groupId)
        .forEach(machine -> machines.set(machine.getConfig().nodeId(), machine));
  }

  /** Returns the machines that a client is configured with. */
  public List<Machine> listServers() {
    return secondRegion.isEmpty()
        ? machines
        : Stream.concat(firstRegion.stream(), secondRegion.stream()).toList();
  }

  /** Returns the id by which {@code target} knows {@code source}. */
  int toPeerId(Machine source, Machine target) {
    int nodeId = source.getConfig().nodeId();
    return secondRegion.contains(source) == secondRegion.contains(target)
        ? nodeId
        : RemoteNodeIds.toRemoteId(nodeId);
  }

  public Machine getMachine(String hostName) {
    return allMachines.stream()
        .filter(machine -> machine.getHost().getName().equals(hostName))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the machine that a node connects to if it knows {@code nodeId} as {@code node}. */
  Machine resolveNode(@Nullable NodeMetadata node, int nodeId) {
    return node == null || allMachines.size() == machines.size()
        ? machines.get(RemoteNodeIds.toLocalId(nodeId))
        : getMachine(HostPort.parse(node.peerAddress()).host());
  }

  Machine getMachineByNumber(int number) {
    return allMachines.get(number);
  }

  private Machine createMachine(int nodeId) {
    Machine machine =
        new Machine(kernel, this, settings, nodeId, shape.getGroupId(nodeId), allMachines.size());
    allMachines.add(machine);
    return machine;
  }

  /** Gives all nodes that start from now on an object store. */
  public SimulatedStore addObjectStore() {
    objectStore = new SimulatedStore(kernel);
    return objectStore;
  }

  public Optional<SimulatedStore> findObjectStore() {
    return Optional.ofNullable(objectStore);
  }

  public void addObserver(ClusterObserver observer) {
    observers.add(observer);
  }

  /** Drops the observers and the recovery positions, which assume that no commit is ever lost. */
  public void forgetHistory() {
    observers.clear();
    streamGroups().forEach(ReplicaGroup::resetRecoveryPosition);
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  /** Returns the machines by node id. */
  public List<Machine> getMachines() {
    return machines;
  }

  /** Returns the broker groups by group id, including spare and removed ones. */
  public List<ReplicaGroup> getBrokerGroups() {
    return brokerGroups;
  }

  public ReplicaGroup getControllerGroup() {
    return controllerGroup;
  }

  public List<Machine> listMachinesInService() {
    return machines.stream()
        .filter(machine -> groupIdsInService.contains(getAssignedGroupId(machine)))
        .toList();
  }

  /** Returns whether {@code machine} was outside the cluster at the start. */
  public boolean isSpare(Machine machine) {
    return machine.getConfig().nodeId() >= settings.groupCount() * settings.replicaCount();
  }

  public UUID getClusterId() {
    return getPlan().clusterId();
  }

  /** Returns the newest topology that any node has had. */
  public Topology getTopology() {
    return getPlan().topology();
  }

  /** Takes a spare group into service and describes its nodes, unless one of them is down. */
  public Optional<List<NodeDescriptor>> tryEnlistGroup(int groupId) {
    List<NodeDescriptor> nodes =
        brokerGroups.get(groupId).getMachines().stream()
            .flatMap(
                machine ->
                    machine
                        .findInstance()
                        .flatMap(NodeInstance::findDescriptor)
                        .filter(_ -> !machine.getDisk().mayHoldDamage())
                        .stream())
            .toList();
    if (nodes.size() < settings.replicaCount()) {
      return Optional.empty();
    }
    groupIdsInService.add(groupId);
    return Optional.of(nodes);
  }

  /**
   * Gives the plan to those nodes of a registered group that run without it. Returns whether all
   * have it.
   */
  public boolean offerPlan(int groupId) {
    List<Machine> waiting =
        brokerGroups.get(groupId).getMachines().stream()
            .filter(machine -> machine.findReplicas().isEmpty())
            .toList();
    waiting.forEach(
        machine -> machine.findInstance().ifPresent(instance -> instance.acceptPlan(getPlan())));
    return waiting.isEmpty();
  }

  /** Returns the groups that the controller has removed, and that are not shut down yet. */
  public List<Integer> listRemovedGroupIds() {
    return groupIdsInService.stream()
        .filter(
            groupId ->
                registeredGroupIds.contains(groupId) && getTopology().findGroup(groupId) == null)
        .toList();
  }

  public boolean hasRemovedGroup() {
    return hasShutDownGroup || !listRemovedGroupIds().isEmpty();
  }

  /** Stops the machines of a removed group for good, with everything on their disks. */
  public void shutDownGroup(int groupId) {
    hasShutDownGroup = true;
    groupIdsInService.remove(groupId);
    for (Machine machine : brokerGroups.get(groupId).getMachines()) {
      machine.blockRestart();
      machine.killProcess();
    }
  }

  /** Returns whether all replicas vote and have caught up since {@link #raiseRecoveryPositions}. */
  public boolean isHealthy() {
    return streamGroups().allMatch(ReplicaGroup::isHealthy);
  }

  /** Returns whether the replicas of each group have the same log and have applied all of it. */
  public boolean isIdle() {
    return streamGroups().allMatch(ReplicaGroup::isIdle);
  }

  /** Returns whether every node runs a broker for which {@code condition} holds. */
  public boolean allBrokersMatch(Predicate<Broker> condition) {
    return listMachinesInService().stream()
        .allMatch(
            machine ->
                machine
                    .findReplicas()
                    .map(replicas -> replicas.getBrokerReplica().getStateMachine())
                    .filter(condition)
                    .isPresent());
  }

  public boolean mayHoldDamage() {
    return listMachinesInService().stream().anyMatch(machine -> machine.getDisk().mayHoldDamage());
  }

  public void raiseRecoveryPositions() {
    streamGroups().forEach(ReplicaGroup::raiseRecoveryPosition);
  }

  /** Returns the status of every replica, with the controller's last. */
  public String describeReplicas() {
    return streamGroups().map(ReplicaGroup::toString).collect(Collectors.joining("\n"));
  }

  List<ClusterObserver> getObservers() {
    return observers;
  }

  private Stream<ReplicaGroup> streamGroups() {
    return Stream.concat(
        groupIdsInService.stream().map(brokerGroups::get), Stream.of(controllerGroup));
  }

  /** A node translates a topology that names the other region, which publishes nothing. */
  void recordPlan(BootstrapPlan nodePlan, Topology appliedTopology) {
    if (!secondRegion.isEmpty() && !nodePlan.topology().equals(appliedTopology)) {
      return;
    }
    if (registeredGroupIds.isEmpty() || nodePlan.topology().version() > getTopology().version()) {
      plan = nodePlan;
      getTopology()
          .nodes()
          .forEach(node -> machines.set(node.nodeId(), resolveNode(node, node.nodeId())));
      getTopology().groups().stream().map(GroupMetadata::groupId).forEach(registeredGroupIds::add);
    }
  }

  BootstrapPlan getPlan() {
    return Objects.requireNonNull(plan);
  }
}
