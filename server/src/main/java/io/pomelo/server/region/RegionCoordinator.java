package io.pomelo.server.region;

import io.pomelo.controller.Controller;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.region.ChangeRegionsRequest;
import io.pomelo.protocol.region.Region;
import io.pomelo.protocol.region.RegionPlan;
import io.pomelo.protocol.region.RegionReport;
import io.pomelo.protocol.region.ReplicaReport;
import io.pomelo.protocol.region.ReplicaReport.State;
import io.pomelo.raft.Replica;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.ControllerPlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs on the controller's leader. It keeps the plan's nodes current, decides a switchover by
 * handing the controller over, and publishes the addresses of a region that has become the primary.
 */
final class RegionCoordinator {

  /** A new leader has asked all nodes by then. */
  private static final long FIRST_REPORT_TIMEOUT_MS = 2000;

  private final Replica<Controller> leader;
  private final RegionStore store;
  private final RegionGossip gossip;
  private final Clock clock;
  private final long term;
  private final long startTimeMs;

  RegionCoordinator(
      Replica<Controller> leader, RegionStore store, RegionGossip gossip, Clock clock) {
    this.leader = leader;
    this.store = store;
    this.gossip = gossip;
    this.clock = clock;
    term = leader.getStatus().term();
    startTimeMs = clock.getMonotonicMs();
  }

  boolean isCurrent() {
    return leader.isLeader() && leader.getStatus().term() == term;
  }

  private Topology getTopology() {
    return leader.getStateMachine().getMetadata().getTopology();
  }

  /** After a failover back, the topology names this region, but the other has had a later one. */
  private boolean isPublished() {
    return store.getChangeCount() == 0
        || (store.getLocalRegion().isPublishedIn(getTopology())
            && getTopology().version() >= store.getPlan().failoverTerm());
  }

  void publishRegion() {
    if (leader.getLog().getUnappliedBytes() == 0 && !isPublished()) {
      leader
          .getStateMachine()
          .proposeRegionChange(store.getLocalRegion().translateTopology(getTopology()));
    }
  }

  /** Follows replaced nodes, erased disks, and added and removed groups. */
  void refreshPlan() {
    RegionPlan plan = store.getPlan();
    if (isPublished() && gossip.isSpreadingPlan() && isPlanConfirmed()) {
      Region standby =
          plan.isStandbyFenced() ? plan.getStandby() : createStandby(plan.getStandby().nodes());
      if (!describePrimary().equals(plan.getPrimary()) || !standby.equals(plan.getStandby())) {
        revisePlan(standby, plan.fenceTerm());
      }
    }
  }

  /**
   * Returns whether a majority of the controller's nodes has answered this leader, and no node has
   * a newer plan. A revision of an older plan would undo changes, or exchange the regions' roles.
   */
  private boolean isPlanConfirmed() {
    List<RegionReport> reports = listLocalReports();
    List<Integer> controllerIds = getTopology().controllerNodeIds();
    long voteCount =
        reports.stream().filter(report -> controllerIds.contains(report.node().nodeId())).count();
    // Nodes that were rebuilt or added without a standby may all lack the plan.
    boolean hasWaited =
        store.getChangeCount() > 0
            || reports.size() == getTopology().nodes().size()
            || clock.getMonotonicMs() - startTimeMs >= FIRST_REPORT_TIMEOUT_MS;
    return hasWaited
        && 2 * voteCount > controllerIds.size()
        && reports.stream().allMatch(report -> store.getPlan().version().covers(report.version()));
  }

  private List<RegionReport> listLocalReports() {
    return getTopology().nodes().stream()
        .flatMap(node -> gossip.findReportSince(node.nodeId(), startTimeMs).stream())
        .toList();
  }

  /** A leader that the plan does not list finds its region by the other nodes of the topology. */
  private void fetchPlan() {
    listLocalReports().stream()
        .flatMap(report -> Stream.ofNullable(report.plan()))
        .forEach(plan -> store.adoptPlan(plan, region -> region.isPublishedIn(getTopology())));
    gossip.queryAllNodes();
  }

  private void revisePlan(Region standby, long fenceTerm) {
    store.adoptPlan(
        store.getPlan().revise(describePrimary(), standby, fenceTerm, clock.getWallTimeMs()));
    gossip.broadcastPlan();
  }

  /** Keeps the directory ids, which name a failover's first voters to a node that has missed it. */
  private Region describePrimary() {
    return store.getLocalRegion().followTopology(getTopology());
  }

  private NodeDescriptor updateDirectory(NodeDescriptor node) {
    return new NodeDescriptor(
        node.nodeId(),
        node.groupId(),
        gossip
            .findReport(node, /* isRemote= */ true)
            .map(RegionReport::node)
            .orElse(node)
            .directoryId(),
        node.clientAddress(),
        node.peerAddress());
  }

  private Region createStandby(List<NodeDescriptor> candidates) {
    return placeController(
        candidates.stream()
            .filter(node -> node.groupId() < 0 || getTopology().findGroup(node.groupId()) != null)
            .toList());
  }

  private Region placeController(List<NodeDescriptor> standbyNodes) {
    List<NodeDescriptor> nodes =
        standbyNodes.stream()
            .map(this::updateDirectory)
            .sorted(Comparator.comparingInt(NodeDescriptor::nodeId))
            .toList();
    List<NodeMetadata> hosts =
        nodes.stream().filter(node -> node.groupId() >= 0).map(NodeDescriptor::toMetadata).toList();
    if (hosts.isEmpty()) {
      return Region.EMPTY;
    }
    List<Integer> currentIds = store.getRemoteRegion().controllerNodeIds();
    if (!currentIds.isEmpty()
        && hosts.stream().map(NodeMetadata::nodeId).toList().containsAll(currentIds)) {
      return new Region(nodes, currentIds);
    }
    return new Region(
        nodes,
        ControllerPlacement.selectNodeIds(
            hosts,
            ControllerPlacement.countMembers(hosts),
            _ -> "",
            _ -> false,
            Comparator.comparing(node -> !currentIds.contains(node.nodeId()))));
  }

  /** Throws a PomeloException unless the change has been made or, for a switchover, proposed. */
  void changeRegions(ChangeRegionsRequest change) {
    if (!isPublished()) {
      throw newDelay("the last switchover or failover has not finished");
    }
    if (!isPlanConfirmed()) {
      fetchPlan();
      throw newDelay(
          "the controller's leader has not compared its region plan with a majority of the controller's nodes; start those nodes, and repeat the command");
    }
    RegionPlan plan = store.getPlan();
    if (change.epoch() != plan.getEpoch()) {
      throw newRefusal(
          "the cluster's epoch is %d, not %d; see 'pomelo cluster standby status', and repeat the command"
              .formatted(plan.getEpoch(), change.epoch()));
    }
    // An unapplied command may hand the controller over, add a group or start a replacement.
    if (leader.getLog().getUnappliedBytes() > 0) {
      throw newDelay("the controller is applying another change");
    }
    switch (change.action()) {
      case SET_STANDBY -> setStandby(change.standbyNodes());
      case SWITCH_OVER -> switchOver();
      case END_FENCE -> endFence(change.standbyNodes());
    }
  }

  /** Lists the nodes of a group that the primary lacks once, so that they end their fence too. */
  private void endFence(List<NodeDescriptor> nodes) {
    if (store.getPlan().isStandbyFenced()) {
      checkStandbyNodes(nodes);
      revisePlan(nodes.isEmpty() ? store.getPlan().getStandby() : placeController(nodes), 0);
    }
  }

  private void checkStandbyNodes(List<NodeDescriptor> nodes) {
    if (new Region(nodes, List.of()).isPublishedIn(getTopology())) {
      throw newRefusal("a node of the primary region cannot be its standby");
    }
    if (nodes.stream().map(NodeDescriptor::nodeId).distinct().count() < nodes.size()) {
      throw newRefusal("two nodes of the standby region have the same node id");
    }
  }

  private void setStandby(List<NodeDescriptor> nodes) {
    if (leader.getFormatVersion() < FormatVersion.V4) {
      throw newRefusal("a standby needs format version 4; finish the upgrade first");
    }
    leader.getStateMachine().checkGroupsUpgraded("a standby");
    if (!nodes.isEmpty() && store.getPlan().isStandbyFenced()) {
      throw newRefusal(describeFence());
    }
    checkStandbyNodes(nodes);
    Region standby = new Region(nodes, List.of());
    for (int groupId : nodes.stream().map(NodeDescriptor::groupId).distinct().toList()) {
      int expectedCount = getTopology().listGroupNodes(groupId).size();
      if (groupId >= 0 && standby.listMembers(groupId).size() != expectedCount) {
        throw newRefusal(
            "group %d has %d nodes in the standby region; expected %d, as in the primary"
                .formatted(groupId, standby.listMembers(groupId).size(), expectedCount));
      }
    }
    for (GroupMetadata group : getTopology().groups()) {
      checkGroupAcceptsPlan(group.groupId());
      if (!store.getRemoteRegion().listMembers(group.groupId()).stream()
          .allMatch(node -> standby.hasAddress(node.clientAddress()))) {
        checkSwitchoverFinished(group.groupId());
      }
    }
    revisePlan(createStandby(nodes), 0);
  }

  /** A node of release 0.4.0 repeats the last failover on a group that was added since. */
  private void checkGroupAcceptsPlan(int groupId) {
    if (leader.getFormatVersion() < FormatVersion.V5
        && store.getPlan().isFailover()
        && !store.getPlan().hasStandby()
        && store.getLocalRegion().listMembers(groupId).isEmpty()) {
      throw newRefusal(
          "group %d was added after a failover, so a standby needs format version 5; upgrade all nodes, and run 'pomelo cluster finalize-upgrade'"
              .formatted(groupId));
    }
  }

  /** Until a majority has taken over, the group needs the handover from its standby nodes. */
  private void checkSwitchoverFinished(int groupId) {
    RegionPlan plan = store.getPlan();
    if (plan.getEpoch() == 0 || plan.isFailover()) {
      return;
    }
    int memberCount = plan.getPrimary().listMembers(groupId).size();
    int activeCount =
        Stream.of(State.SERVING, State.LEADING, State.MEMBER)
            .mapToInt(state -> listReplicas(groupId, /* isRemote= */ false, state).size())
            .sum();
    if (2 * activeCount <= memberCount) {
      throw newDelay(
          "group %d may still need its standby nodes: only %d of its %d replicas in the primary region answer and have finished the last switchover. Start its nodes and connect the regions, or run 'pomelo cluster standby failover' if a region is lost"
              .formatted(groupId, activeCount, memberCount));
    }
  }

  /** The committed handover of the controller's log is the decision; each group then follows. */
  private void switchOver() {
    RegionPlan plan = store.getPlan();
    if (!plan.hasStandby()) {
      throw newRefusal("the cluster has no standby; add one with 'pomelo cluster standby add'");
    }
    if (plan.isStandbyFenced()) {
      throw newRefusal(describeFence());
    }
    if (leader.getStateMachine().isReplacingNodes()) {
      throw newDelay("a node is being replaced");
    }
    refreshPlan();
    Region.listRaftGroupIds(getTopology()).forEach(this::checkReadyForSwitchover);
    leader.handOver(
        plan.getEpoch() + 1,
        plan.failoverTerm(),
        RegionAgent.listVoters(store.getRemoteRegion(), Region.CONTROLLER));
  }

  private void checkReadyForSwitchover(int groupId) {
    String name = ClusterView.describeGroup(groupId);
    int memberCount = store.getRemoteRegion().listMembers(groupId).size();
    if (memberCount == 0) {
      throw newRefusal(describeMissingGroup(groupId));
    }
    long readyCount = listReplicas(groupId, /* isRemote= */ true, State.STANDBY).size();
    if (2 * readyCount <= memberCount) {
      throw newDelay(
          "only %d of the %d standby replicas of %s answer and have its state"
              .formatted(readyCount, memberCount, name));
    }
    long lagMs =
        listReplicas(groupId, /* isRemote= */ false, State.SERVING).stream()
            .mapToLong(ReplicaReport::lagMs)
            .max()
            .orElseThrow(() -> newDelay(name + " has no leader that serves"));
    if (lagMs > RegionPlan.MAX_SWITCHOVER_LAG_MS) {
      throw newDelay(
          "the standby of %s is %d ms behind; expected at most %d ms"
              .formatted(name, lagMs, RegionPlan.MAX_SWITCHOVER_LAG_MS));
    }
    if (groupId != Region.CONTROLLER) {
      checkObjectStore(groupId);
    }
  }

  /** If the leader cannot use the store either, a switchover makes nothing worse. */
  private void checkObjectStore(int groupId) {
    boolean hasLeaderFailure =
        store.getLocalRegion().listMembers(groupId).stream()
            .flatMap(node -> gossip.findReport(node, /* isRemote= */ false).stream())
            .filter(
                report -> report.findReplica(groupId).filter(ReplicaReport::isLeader).isPresent())
            .anyMatch(report -> !report.storeFailure().isEmpty());
    for (NodeDescriptor node : store.getRemoteRegion().listMembers(groupId)) {
      String failure =
          gossip.findReport(node, /* isRemote= */ true).map(RegionReport::storeFailure).orElse("");
      if (!failure.isEmpty() && !hasLeaderFailure) {
        throw newDelay(
            "node "
                + node.nodeId()
                + " of the standby region cannot use the object store: "
                + failure);
      }
    }
  }

  /** Omits the nodes that lack the newest plan, whose voters the handovers will name. */
  private List<ReplicaReport> listReplicas(int groupId, boolean isRemote, State state) {
    return (isRemote ? store.getRemoteRegion() : store.getLocalRegion())
        .listMembers(groupId).stream()
            .flatMap(node -> gossip.findReport(node, isRemote).stream())
            .filter(report -> report.version().covers(store.getPlan().version()))
            .filter(report -> !report.isFenced())
            .flatMap(report -> report.findReplica(groupId).stream())
            .filter(replica -> replica.state() == state)
            .toList();
  }

  /** Returns what keeps the standby region from taking over, apart from its lag. */
  List<String> listProblems() {
    RegionPlan plan = store.getPlan();
    if (!plan.hasStandby()) {
      return List.of();
    }
    if (plan.isStandbyFenced()) {
      return List.of(describeFence());
    }
    List<String> problems = new ArrayList<>();
    for (GroupMetadata group : getTopology().groups()) {
      if (plan.getStandby().listMembers(group.groupId()).isEmpty()) {
        problems.add(describeMissingGroup(group.groupId()));
      }
    }
    for (NodeDescriptor node : plan.getStandby().nodes()) {
      String name = "node " + node.nodeId() + " at " + node.clientAddress();
      RegionReport report = gossip.findReport(node, /* isRemote= */ true).orElse(null);
      if (report == null) {
        if (clock.getMonotonicMs() - startTimeMs >= FIRST_REPORT_TIMEOUT_MS) {
          problems.add(name + " does not answer");
        }
      } else if (hasReplicaInState(report, State.DIVERGED)) {
        problems.add(
            name
                + " has entries that the primary lacks; stop it, and run 'pomelo storage discard-log'");
      } else if (report.isFenced()
          || report.clusterId() == null
          || hasReplicaInState(report, State.INCOMPLETE)) {
        problems.add(name + " has no complete copy yet");
      } else if (!report.storeFailure().isEmpty()) {
        problems.add(name + " cannot use the object store: " + report.storeFailure());
      }
    }
    return problems;
  }

  private static boolean hasReplicaInState(RegionReport report, State state) {
    return Stream.of(report.broker(), report.controller())
        .anyMatch(replica -> replica != null && replica.state() == state);
  }

  private static String describeFence() {
    return "the old primary is fenced since the failover; run 'pomelo cluster standby rejoin' when it is back, or 'pomelo cluster standby remove' if it is lost";
  }

  private static String describeMissingGroup(int groupId) {
    return "group %d has no standby nodes; add them with 'pomelo cluster standby add'"
        .formatted(groupId);
  }

  private static PomeloException newRefusal(String reason) {
    return new PomeloException(ErrorCode.INVALID_ARGUMENT, reason);
  }

  private static PomeloException newDelay(String reason) {
    return new PomeloException(ErrorCode.REPLICA_UNAVAILABLE, reason);
  }
}
