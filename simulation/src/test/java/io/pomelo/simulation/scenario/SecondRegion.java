package io.pomelo.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.Broker;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.AddGroupRequest;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.node.TransferLeadershipRequest;
import io.pomelo.protocol.region.ChangeRegionsRequest;
import io.pomelo.protocol.region.ChangeRegionsRequest.Action;
import io.pomelo.protocol.region.ExchangeRegionsRequest;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.protocol.region.RegionReport;
import io.pomelo.raft.Replica;
import io.pomelo.server.NodeReplicas;
import io.pomelo.simulation.cluster.Machine;
import io.pomelo.simulation.cluster.ReplicaGroup;
import io.pomelo.simulation.cluster.SingleRequest;
import io.pomelo.simulation.fault.UndoList;
import io.pomelo.simulation.kernel.EventLoop;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.simulation.network.Host;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Adds a standby region to a scenario, and sends the requests of the operator's commands. */
final class SecondRegion {
  private static final long RETRY_INTERVAL_MS = 100;
  private static final long CHANGE_TIMEOUT_MS = 15_000;

  private final Scenario scenario;
  private List<List<Machine>> regions;
  private final Host host;
  private final EventLoop eventLoop;
  private List<Integer> standbyNodeIds = List.of();
  private long epoch;

  SecondRegion(Scenario scenario) {
    this.scenario = scenario;
    host = new Host(scenario.kernel, "standby-command", Kernel.MILLISECOND);
    eventLoop =
        new EventLoop(
            new SimulatedProcess(
                scenario.kernel,
                host.getName(),
                failure -> scenario.kernel.failRun("a command failed: " + failure, failure)),
            () -> {});
    regions =
        List.of(List.copyOf(scenario.cluster.getMachines()), scenario.cluster.startSecondRegion());
    scenario.runForMs(10);
    addStandby();
  }

  /** Gives each group of the topology its standby nodes, and waits for their copies. */
  void addStandby() {
    assertThat(tryAddStandby()).as("the refusal of the standby").isEmpty();
  }

  /** As {@link #addStandby}, but returns the controller's last refusal, if any. */
  Optional<String> tryAddStandby() {
    List<Machine> machines = getStandby().stream().filter(this::isInTopology).toList();
    Optional<String> refusal = trySetStandby(machines);
    if (refusal.isEmpty()) {
      awaitStandby();
    }
    return refusal;
  }

  /** Returns the controller's last refusal, if any. */
  Optional<String> tryRemoveStandby() {
    return trySetStandby(List.of());
  }

  /** The request has the epoch that the controller's leader reports, as with one --server. */
  private Optional<String> trySetStandby(List<Machine> machines) {
    List<NodeDescriptor> nodes =
        machines.stream().map(machine -> fetchReport(machine).node()).toList();
    long deadlineMs = scenario.kernel.getWallTimeMs() + CHANGE_TIMEOUT_MS;
    while (true) {
      Machine leader = awaitControllerLeader();
      long leaderEpoch = fetchReport(leader).version().epoch();
      Optional<String> refusal =
          tryChange(leader, new ChangeRegionsRequest(Action.SET_STANDBY, leaderEpoch, nodes));
      if (refusal.isEmpty()) {
        standbyNodeIds = nodes.stream().map(NodeDescriptor::nodeId).toList();
        if (leaderEpoch == 0) {
          // At format version 4, the epochs start again once every node has been rebuilt.
          regions = List.of(getPrimary(), getStandby());
          epoch = 0;
        }
      }
      if (refusal.isEmpty() || scenario.kernel.getWallTimeMs() >= deadlineMs) {
        return refusal;
      }
      scenario.runForMs(RETRY_INTERVAL_MS);
    }
  }

  /** Sends one request, and returns the controller's refusal, if any. */
  Optional<String> trySwitchover() {
    return tryChange(
        awaitControllerLeader(), new ChangeRegionsRequest(Action.SWITCH_OVER, epoch, List.of()));
  }

  private Optional<String> tryChange(Machine leader, ChangeRegionsRequest change) {
    CompletableFuture<Optional<String>> response = new CompletableFuture<>();
    SingleRequest.sendRequest(
        host,
        eventLoop,
        leader,
        FrameType.CHANGE_REGIONS,
        change,
        _ -> response.complete(Optional.empty()),
        (_, error) -> response.complete(Optional.of(error.message())));
    return scenario.awaitResult(response);
  }

  boolean hasStandby() {
    return !standbyNodeIds.isEmpty();
  }

  private boolean isInTopology(Machine machine) {
    return scenario.cluster.getTopology().findNode(machine.getConfig().nodeId()) != null;
  }

  Machine awaitControllerLeader() {
    ReplicaGroup controller = scenario.cluster.getControllerGroup();
    scenario.runUntil("the controller has a leader", () -> controller.findLeader().isPresent());
    return controller.findLeader().orElseThrow();
  }

  /** Makes {@code target}, a member of the primary's controller, its leader. */
  void transferControllerLeadership(Machine target) {
    repeatRequest(
        FrameType.TRANSFER_LEADERSHIP,
        new TransferLeadershipRequest(/* controller= */ true, target.getConfig().nodeId()),
        () -> scenario.cluster.getControllerGroup().findLeader().equals(Optional.of(target)));
  }

  /** Restarts {@code machines} with empty disks. */
  void eraseMachines(List<Machine> machines) {
    for (Machine machine : machines) {
      machine.killProcess();
      machine.getDisk().eraseFiles();
    }
    scenario.runUntil(
        "the erased nodes run",
        () -> machines.stream().allMatch(machine -> machine.findInstance().isPresent()));
    scenario.runForMs(10);
  }

  /**
   * Adds a spare group in the primary region, as {@code cluster add-group} does.
   *
   * @param isIsolated whether the group elects a leader before another node can reach it
   */
  void addGroup(int groupId, boolean isIsolated) {
    scenario.cluster.assignSpareGroup(groupId, getPrimary());
    List<NodeDescriptor> nodes = scenario.cluster.tryEnlistGroup(groupId).orElseThrow();
    repeatRequest(
        FrameType.ADD_GROUP,
        new AddGroupRequest(
            new UUID(-1, groupId),
            nodes.stream().map(NodeDescriptor::toMetadata).toList(),
            nodes.stream().map(NodeDescriptor::directoryId).toList()),
        () -> scenario.cluster.getTopology().findGroup(groupId) != null);
    ReplicaGroup group = scenario.cluster.getBrokerGroups().get(groupId);
    List<Machine> others =
        scenario.cluster.listServers().stream()
            .filter(machine -> isIsolated && !group.getMachines().contains(machine))
            .toList();
    Runnable healLinks = blockLinks(group.getMachines(), others);
    scenario.cluster.offerPlan(groupId);
    scenario.runUntil("the added group has a leader", () -> group.findLeader().isPresent());
    healLinks.run();
    awaitPrimary();
  }

  List<Machine> getPrimary() {
    return regions.get((int) (epoch % 2));
  }

  List<Machine> getStandby() {
    return regions.get((int) ((epoch + 1) % 2));
  }

  static List<Machine> selectGroup(List<Machine> region, int groupId) {
    return region.stream().filter(machine -> machine.getConfig().groupId() == groupId).toList();
  }

  /** Blocks both directions until the result is run. */
  static Runnable blockLinks(List<Machine> firstSide, List<Machine> secondSide) {
    return new UndoList().blockBothDirections(listHosts(firstSide), listHosts(secondSide));
  }

  static List<Host> listHosts(List<Machine> machines) {
    return machines.stream().map(Machine::getHost).toList();
  }

  /** Waits until every standby replica has applied what the primary has now. */
  void awaitStandby() {
    awaitPrimary();
    Map<Integer, Long> positionsByGroupId = new HashMap<>();
    for (Machine machine : getPrimary()) {
      findBroker(machine)
          .ifPresent(
              replica ->
                  positionsByGroupId.merge(
                      machine.getConfig().groupId(), replica.getAppliedPosition(), Math::max));
    }
    scenario.runUntil(
        "the standby has caught up",
        () ->
            getStandby().stream()
                .filter(machine -> !machine.getConfig().isSpare())
                .filter(machine -> standbyNodeIds.contains(machine.getConfig().nodeId()))
                .allMatch(
                    machine ->
                        findBroker(machine)
                            .filter(replica -> replica.getRegion().isFollowingPrimary())
                            .filter(
                                replica ->
                                    replica.getAppliedPosition()
                                        >= positionsByGroupId.getOrDefault(
                                            machine.getConfig().groupId(), 0L))
                            .isPresent()));
  }

  /** Waits until the metadata names the primary's nodes, and all of them vote. */
  void awaitPrimary() {
    scenario.runUntil(
        "the region of epoch " + epoch + " serves",
        () ->
            scenario.cluster.getMachines().stream()
                    .filter(this::isInTopology)
                    .allMatch(getPrimary()::contains)
                && scenario.cluster.isHealthy());
  }

  private static Optional<Replica<Broker>> findBroker(Machine machine) {
    return machine.findReplicas().map(NodeReplicas::getBrokerReplica);
  }

  /** Repeats the request until some node knows the decision. */
  void decideSwitchover() {
    repeatRequest(
        FrameType.CHANGE_REGIONS,
        new ChangeRegionsRequest(Action.SWITCH_OVER, epoch, List.of()),
        this::isDecided);
    epoch++;
  }

  private boolean isDecided() {
    return regions.stream()
        .flatMap(List::stream)
        .flatMap(machine -> machine.findReplicas().stream())
        .flatMap(replicas -> replicas.findControllerReplica().stream())
        .anyMatch(replica -> replica.getRegion().getEpoch().number() > epoch);
  }

  /** Ends the old primary's fence, as the last step of a rejoin does. */
  void endFence() {
    repeatRequest(
        FrameType.CHANGE_REGIONS,
        new ChangeRegionsRequest(Action.END_FENCE, epoch, List.of()),
        () ->
            findBroker(getStandby().getFirst())
                .filter(replica -> replica.getRegion().isFollowingPrimary())
                .isPresent());
  }

  void startFailover() {
    startFailover(getStandby());
  }

  /** Sends the plan of a failover to one node of {@code region}. */
  void startFailover(List<Machine> region) {
    Machine machine = region.getFirst();
    boolean isSecond = region.equals(regions.getLast());
    RegionReport report = fetchReport(machine);
    RegionPlan plan = Objects.requireNonNull(report.plan());
    RegionPlan next =
        plan.failOverTo(
            isSecond,
            new Region(
                region.stream()
                    .filter(this::isInTopology)
                    .map(
                        member ->
                            member.findInstance().isPresent()
                                ? fetchReport(member).node()
                                : plan.getRegion(isSecond)
                                    .findNode(member.getConfig().nodeId())
                                    .orElseThrow())
                    .toList(),
                plan.getRegion(isSecond).controllerNodeIds()),
            RestoreGeneration.computeNextValue(
                plan.failoverTerm(), scenario.kernel.getWallTimeMs()),
            List.of());
    // The two regions continue the same log differently from here on.
    scenario.cluster.forgetHistory();
    sendPlan(machine, next);
    epoch = next.getEpoch();
  }

  void sendPlan(Machine machine, RegionPlan plan) {
    sendRequest(
        machine,
        FrameType.EXCHANGE_REGIONS,
        new ExchangeRegionsRequest(scenario.cluster.getClusterId(), plan.version(), plan, null),
        _ -> {});
  }

  private void repeatRequest(FrameType type, Encodable request, BooleanSupplier isDone) {
    AtomicBoolean isStopped = new AtomicBoolean();
    sendRepeatedly(type, request, isStopped);
    scenario.runUntil("the controller has served " + request, isDone);
    isStopped.set(true);
  }

  private void sendRepeatedly(FrameType type, Encodable request, AtomicBoolean isStopped) {
    if (!isStopped.get()) {
      scenario
          .cluster
          .getControllerGroup()
          .findLeader()
          .ifPresent(leader -> sendRequest(leader, type, request, _ -> {}));
      scenario.kernel.scheduleEvent(
          RETRY_INTERVAL_MS * Kernel.MILLISECOND, () -> sendRepeatedly(type, request, isStopped));
    }
  }

  RegionReport fetchReport(Machine machine) {
    CompletableFuture<RegionReport> report = new CompletableFuture<>();
    sendRequest(
        machine,
        FrameType.EXCHANGE_REGIONS,
        ExchangeRegionsRequest.QUERY,
        body -> report.complete(RegionReport.decode(body)));
    return scenario.awaitResult(report);
  }

  private void sendRequest(
      Machine machine, FrameType type, Encodable body, Consumer<ByteBuf> onResponse) {
    SingleRequest.sendRequest(host, eventLoop, machine, type, body, onResponse, (_, _) -> {});
  }
}
