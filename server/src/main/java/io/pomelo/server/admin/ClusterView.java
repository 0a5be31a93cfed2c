package io.pomelo.server.admin;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.protocol.node.NodeVersion;
import io.pomelo.protocol.node.ReplicaSummary;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.support.ConcurrentTasks;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * What all nodes of a running cluster reported at about one time.
 *
 * @param reports by node id; a node that did not answer has none
 */
public record ClusterView(
    NodeConnector connector, BootstrapPlan plan, Map<Integer, NodeHealth> reports) {
  /** Stands for the controller wherever a group id is expected. */
  public static final int CONTROLLER = -1;

  /** Throws if a node's release is too old for this one. */
  public ClusterView {
    reports.forEach(
        (nodeId, report) ->
            report.status().version().checkSupport(nodeId, FormatVersion.MIN_SERVING));
  }

  /** Queries every node of the cluster that one of {@code servers} belongs to. */
  public static ClusterView fetchView(NodeConnector connector, Collection<HostPort> servers)
      throws IOException {
    BootstrapPlan plan = connector.fetchPlan(servers, NodeClient.STATUS_TIMEOUT);
    return fetchReports(connector, plan, plan.topology().nodes());
  }

  private static ClusterView fetchReports(
      NodeConnector connector, BootstrapPlan plan, List<NodeMetadata> nodes) {
    Map<Integer, NodeHealth> reports = new ConcurrentHashMap<>();
    ConcurrentTasks.tryForEach(
        nodes,
        node -> {
          NodeHealth report =
              connector.createClient(HostPort.parse(node.clientAddress())).fetchHealth();
          UUID clusterId = report.status().clusterId();
          if (clusterId == null || clusterId.equals(plan.clusterId())) {
            reports.put(node.nodeId(), report);
          }
        });
    return new ClusterView(connector, plan, reports);
  }

  public NodeClient createClient(NodeMetadata node) {
    return connector.createClient(HostPort.parse(node.clientAddress()));
  }

  public static String describeGroup(int groupId) {
    return groupId == CONTROLLER ? "the controller" : "group " + groupId;
  }

  /** Returns a new view of the same plan. */
  ClusterView fetchAllGroups() {
    return fetchReports(connector, plan, plan.topology().nodes());
  }

  /** Returns a new view that has reports of one group's nodes only. */
  public ClusterView fetchGroup(int groupId) {
    return fetchReports(connector, plan, listMembers(groupId));
  }

  /** Like {@link #fetchGroup}, but finds a controller that has moved to other nodes since. */
  public ClusterView fetchCurrentGroup(int groupId) throws IOException {
    BootstrapPlan current =
        groupId == CONTROLLER
            ? connector.fetchPlan(
                plan.topology().nodes().stream()
                    .map(node -> HostPort.parse(node.clientAddress()))
                    .toList(),
                NodeClient.STATUS_TIMEOUT)
            : plan;
    return new ClusterView(connector, current, Map.of()).fetchGroup(groupId);
  }

  /** Returns the ids of the broker groups, followed by {@link #CONTROLLER}. */
  public List<Integer> listRaftGroupIds() {
    return Stream.concat(
            plan.topology().groups().stream().map(GroupMetadata::groupId), Stream.of(CONTROLLER))
        .toList();
  }

  /** Returns whether too few running members vote for an election, and none follows a leader. */
  boolean lacksMajority(int groupId) {
    return !isLeaderKnown(groupId) && !hasVotingMajority(groupId);
  }

  /** Returns whether most members run, and are no learners. */
  boolean hasVotingMajority(int groupId) {
    List<NodeMetadata> members = listMembers(groupId);
    long voterCount =
        members.stream()
            .flatMap(member -> findReplica(groupId, member).stream())
            .filter(replica -> replica.role() != NodeRole.LEARNER)
            .count();
    return 2 * voterCount > members.size();
  }

  /** Unlike {@link #findLeader}, this includes a leader that does not serve yet. */
  public boolean isLeaderKnown(int groupId) {
    return listMembers(groupId).stream()
        .flatMap(member -> findReplica(groupId, member).stream())
        .anyMatch(replica -> replica.leaderId() >= 0);
  }

  /** Returns whether {@code member} does not lead, and reports a diverged log of any replica. */
  public boolean isDiverged(int groupId, NodeMetadata member) {
    NodeHealth report = reports.get(member.nodeId());
    return report != null
        && getRole(groupId, member) != NodeRole.LEADER
        && report.issues().stream().anyMatch(issue -> issue.cause() == HealthCause.LOG_DIVERGED);
  }

  /** Returns the version of a node that has answered. */
  public NodeVersion getVersion(NodeMetadata node) {
    return Objects.requireNonNull(reports.get(node.nodeId())).status().version();
  }

  /**
   * Returns whether a member of the controller outside {@code restoredNodeIds} runs with its data.
   * One suffices, because empty replicas elect it unanimously.
   */
  public boolean hasSurvivingController(List<Integer> restoredNodeIds) {
    return listMembers(CONTROLLER).stream()
        .filter(member -> !restoredNodeIds.contains(member.nodeId()))
        .map(member -> getRole(CONTROLLER, member))
        .anyMatch(role -> role != NodeRole.DOWN && role != NodeRole.LEARNER);
  }

  /** Refuses a node whose release lacks the format version of the group's leader, if it has one. */
  void checkFormatSupport(int groupId, NodeStatus node) throws IOException {
    NodeMetadata leader = findLeader(groupId).orElse(null);
    int supportedVersion = node.version().maxFormatVersion();
    if (leader == null || getVersion(leader).maxFormatVersion() <= supportedVersion) {
      return;
    }
    try (RemoteReplica replica = new RemoteReplica(this, groupId, leader)) {
      int formatVersion = replica.describeLog().formatVersion();
      if (formatVersion > supportedVersion) {
        throw NodeReplacement.newRefusal(
            "%s uses format version %d, which release %s of node %d lacks; upgrade that node first"
                .formatted(
                    describeGroup(groupId),
                    formatVersion,
                    node.version().release(),
                    node.node().nodeId()));
      }
    }
  }

  /** Throws a refusal that names {@code feature} if the controller is below {@code version}. */
  public void checkControllerVersion(String feature, int version) throws IOException {
    if (!hasControllerVersion(version)) {
      throw NodeReplacement.newRefusal(
          "%s needs format version %d in the controller; finish the upgrade with 'pomelo cluster finalize-upgrade'"
              .formatted(feature, version));
    }
  }

  boolean hasControllerVersion(int version) throws IOException {
    NodeMetadata leader = getLeader(CONTROLLER);
    if (getVersion(leader).maxFormatVersion() < version) {
      return false;
    }
    try (RemoteReplica replica = new RemoteReplica(this, CONTROLLER, leader)) {
      return replica.describeLog().formatVersion() >= version;
    }
  }

  public NodeMetadata getNode(int nodeId) {
    NodeMetadata node = plan.topology().findNode(nodeId);
    if (node == null) {
      throw new PomeloException(ErrorCode.INVALID_ARGUMENT, "the cluster has no node " + nodeId);
    }
    return node;
  }

  public List<NodeMetadata> listMembers(int groupId) {
    return groupId == CONTROLLER
        ? plan.topology().controllerNodeIds().stream().map(this::getNode).toList()
        : plan.topology().nodes().stream().filter(node -> node.groupId() == groupId).toList();
  }

  /** Returns the role of a member of the group; a node without a replica counts as down. */
  public NodeRole getRole(int groupId, NodeMetadata member) {
    return findReplica(groupId, member).map(ReplicaSummary::role).orElse(NodeRole.DOWN);
  }

  public NodeMetadata getLeader(int groupId) throws IOException {
    return findLeader(groupId)
        .orElseThrow(() -> new IOException(describeGroup(groupId) + " has no leader"));
  }

  Optional<NodeMetadata> findLeader(int groupId) {
    return listMembers(groupId).stream()
        .filter(member -> getRole(groupId, member) == NodeRole.LEADER)
        .max(Comparator.comparingLong(member -> findReplica(groupId, member).orElseThrow().term()));
  }

  public Optional<ReplicaSummary> findReplica(int groupId, NodeMetadata member) {
    return Optional.ofNullable(reports.get(member.nodeId()))
        .filter(report -> groupId == CONTROLLER || report.status().node().groupId() == groupId)
        .map(
            report ->
                groupId == CONTROLLER ? report.status().controller() : report.status().broker());
  }
}
