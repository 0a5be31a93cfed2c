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
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Runs on the controller's leader. It keeps the plan's nodes current, decides a switchover by
 * handing the controller over, and publishes the addresses of a region that has become the primary.
 */
final class RegionCoordinator {

  /** A new leader has asked all nodes by then. */
  private static final long FIRST_REPORT_TIMEOUT_MS = 2000;

  private static final UUID UNKNOWN_DIRECTORY = new UUID(0, 0);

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
    if (isPublished() && plan.hasStandby()) {
      Region standby =
          plan.isStandbyFenced() ? plan.getStandby() : createStandby(plan.getStandby().nodes());
      if (!describePrimary().equals(plan.getPrimary()) || !standby.equals(plan.getStandby())) {
        revisePlan(standby, plan.fenceTerm());
      }
    }
  }

  private void revisePlan(Region standby, long fenceTerm) {
    store.adoptPlan(
        store.getPlan().revise(describePrimary(), standby, fenceTerm, clock.getWallTimeMs()));
    gossip.broadcastPlan();
  }

  /** Keeps the directory ids, which name a failover's first voters to a node that has missed it. */
  private Region describePrimary() {
    return new Region(
        getTopology().nodes().stream()
            .map(
                node ->
                    new NodeDescriptor(
                        node.nodeId(),
                        node.groupId(),
                        store
                            .getLocalRegion()
                            .findNode(node.nodeId())
                            .map(NodeDescriptor::directoryId)
                            .orElse(UNKNOWN_DIRECTORY),
                        node.clientAddress(),
                        node.peerAddress()))
            .toList(),
        getTopology().controllerNodeIds());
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
    List<NodeDescriptor> nodes =
        candidates.stream()
            .filter(node -> node.groupId() < 0 || getTopology().findGroup(node.groupId()) != null)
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
    RegionPlan plan = store.getPlan();
    if (change.epoch() != plan.getEpoch()) {
      throw newRefusal("the cluster's epoch is " + plan.getEpoch() + ", not " + change.epoch());
    }
    if (!isPublished()) {
      throw newDelay("the last switchover or failover has not finished");
    }
    switch (change.action()) {
      case SET_STANDBY -> setStandby(change.standbyNodes());
      case SWITCH_OVER -> switchOver();
      case END_FENCE -> revisePlan(plan.getStandby(), 0);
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
    Region standby = new Region(nodes, List.of());
    if (standby.isPublishedIn(getTopology())) {
      throw newRefusal("a node of the primary region cannot be its standby");
    }
    if (nodes.stream().map(NodeDescriptor::nodeId).distinct().count() < nodes.size()) {
      throw newRefusal("two nodes of the standby region have the same node id");
    }
    for (int groupId : nodes.stream().map(NodeDescriptor::groupId).distinct().toList()) {
      int expectedCount = getTopology().listGroupNodes(groupId).size();
      if (groupId >= 0 && standby.listMembers(groupId).size() != expectedCount) {
        throw newRefusal(
            "group %d has %d nodes in the standby region; expected %d, as in the primary"
                .formatted(groupId, standby.listMembers(groupId).size(), expectedCount));
      }
    }
    revisePlan(createStandby(nodes), 0);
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
    // An unapplied command may add a group or start a replacement.
    if (leader.getLog().getUnappliedBytes() > 0) {
      throw newDelay("the controller is applying another change");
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
