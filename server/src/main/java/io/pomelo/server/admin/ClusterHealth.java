package io.pomelo.server.admin;

import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.protocol.node.ReplicaSummary;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code pomelo cluster health}. A healthy cluster tolerates the loss of any one
 * node.
 */
public record ClusterHealth(
    boolean healthy, int nodeCount, int groupCount, List<Cause> causes, List<Warning> warnings) {
  /** In all releases, only its message shows which of a node's replicas has reported an issue. */
  private static final List<String> CONTROLLER_MESSAGE_PREFIXES =
      List.of("Replica controller ", "The standby of the controller ", "Standby region: ");

  /** An unsafe configuration or an unfinished upgrade, which leaves the cluster healthy. */
  public record Warning(String warning, List<Integer> nodeIds, String message) {}

  /**
   * One reason for being unhealthy.
   *
   * @param groupId null if the cause concerns the controller or a spare
   * @param nodeId the node that is down or reports the cause; null if the cause is a whole group
   */
  public record Cause(
      HealthCause cause, @Nullable Integer groupId, @Nullable Integer nodeId, String message) {}

  /**
   * Evaluates {@code view} without I/O. Missing leaders come first, then missing nodes, which cause
   * many other issues, then the issues of broker groups, and then all others.
   */
  public static ClusterHealth evaluateView(ClusterView view) {
    return evaluateView(view, Map.of(), Optional.empty());
  }

  /**
   * Like {@link #evaluateView(ClusterView)}, but also queries the controller, and the standby
   * region if a group has no leader, or an upgrade is not finalized. {@code servers} are those from
   * which {@code view} was fetched.
   */
  public static ClusterHealth evaluateRegions(ClusterView view, Collection<HostPort> servers) {
    return evaluateRegions(
        view,
        FailoverAdvice.isNeeded(view)
            ? StandbyLookup.fetchRegions(view, servers)
            : Optional.empty());
  }

  /** Like {@link #evaluateRegions(ClusterView, Collection)}, with the regions already fetched. */
  public static ClusterHealth evaluateRegions(ClusterView view, Optional<RegionView> regions) {
    return evaluateView(
            view,
            regions.map(both -> FailoverAdvice.createAdvice(view, both)).orElse(Map.of()),
            UpgradeFinalization.fetchStandbyAdvice(view))
        .addControllerWarnings(view);
  }

  private static ClusterHealth evaluateView(
      ClusterView view,
      Map<Integer, String> failoverAdviceByGroupId,
      Optional<String> standbyUpgradeAdvice) {
    List<NodeMetadata> nodes = view.plan().topology().nodes();
    List<Integer> groupIds =
        nodes.stream()
            .filter(NodeMetadata::hasGroup)
            .map(NodeMetadata::groupId)
            .distinct()
            .toList();
    List<Cause> causes = new ArrayList<>();
    for (int groupId : groupIds) {
      if (view.findLeader(groupId).isEmpty()) {
        causes.add(
            new Cause(
                HealthCause.NO_LEADER,
                groupId,
                null,
                describeNoLeader(view, groupId, failoverAdviceByGroupId.get(groupId))));
      }
    }
    if (view.findLeader(ClusterView.CONTROLLER).isEmpty()) {
      causes.add(
          new Cause(
              HealthCause.NO_CONTROLLER_LEADER,
              null,
              null,
              "The controller on nodes "
                  + view.plan().topology().controllerNodeIds()
                  + " has no leader, so topics and groups cannot change"
                  + getAdvice(
                      view,
                      ClusterView.CONTROLLER,
                      failoverAdviceByGroupId.get(ClusterView.CONTROLLER))));
    }
    List<Cause> nodeCauses = new ArrayList<>();
    for (NodeMetadata node : nodes) {
      for (HealthIssue issue : listIssues(node, view)) {
        nodeCauses.add(
            new Cause(
                issue.cause(),
                node.hasGroup() && !isReportedByController(issue) ? node.groupId() : null,
                node.nodeId(),
                issue.message()));
      }
    }
    nodeCauses.sort(
        Comparator.comparing((Cause cause) -> cause.cause() != HealthCause.NODE_DOWN)
            .thenComparing(cause -> cause.groupId() == null));
    causes.addAll(nodeCauses);
    addZoneCauses(view, causes);
    return new ClusterHealth(
        causes.stream().allMatch(cause -> cause.cause().isWarning()),
        nodes.size(),
        groupIds.size(),
        causes,
        Stream.of(
                UpgradeFinalization.listWarnings(view, standbyUpgradeAdvice),
                VolumeWarnings.listWarnings(view),
                listOrphanedReplicas(view))
            .flatMap(List::stream)
            .toList());
  }

  /** Such a replica is erased only if its group was drained. Otherwise it may be the last copy. */
  private static List<Warning> listOrphanedReplicas(ClusterView view) {
    List<Warning> warnings = new ArrayList<>();
    for (NodeMetadata node : view.plan().topology().listSpareNodes()) {
      NodeHealth report = view.reports().get(node.nodeId());
      if (report != null
          && report.status().broker() != null
          && view.plan().topology().findGroup(report.status().node().groupId()) == null) {
        warnings.add(
            new Warning(
                "replica_orphaned",
                List.of(node.nodeId()),
                "Node %d was replaced, and keeps a replica of group %d, which the cluster no longer has. Once its messages are not needed, stop the node, delete %s, and start it with 'group-id: none'"
                    .formatted(
                        node.nodeId(),
                        report.status().node().groupId(),
                        report.status().dataDirectory())));
      }
    }
    return warnings;
  }

  private static boolean isReportedByController(HealthIssue issue) {
    return issue.cause() == HealthCause.REPLACEMENT_RUNNING
        || issue.cause() == HealthCause.REPLACEMENT_BLOCKED
        || CONTROLLER_MESSAGE_PREFIXES.stream().anyMatch(issue.message()::startsWith);
  }

  private static String describeNoLeader(
      ClusterView view, int groupId, @Nullable String failoverAdvice) {
    boolean isEmpty =
        view.listMembers(groupId).stream()
            .map(member -> view.reports().get(member.nodeId()))
            .allMatch(report -> report != null && !hasTerm(report.status().broker()));
    return isEmpty && failoverAdvice == null
        ? "Group %d has no leader, and its nodes are empty. Unless it is being added, restore it from a backup"
            .formatted(groupId)
        : "Group "
            + groupId
            + " has no leader, and refuses sends"
            + getAdvice(view, groupId, failoverAdvice);
  }

  private static boolean hasTerm(@Nullable ReplicaSummary replica) {
    return replica != null && replica.term() > 0;
  }

  /** Returns the health with the warnings that need a request to the controller of {@code view}. */
  public ClusterHealth addControllerWarnings(ClusterView view) {
    return new ClusterHealth(
        healthy,
        nodeCount,
        groupCount,
        causes,
        Stream.concat(warnings.stream(), ConversionWarnings.fetchWarnings(view).stream()).toList());
  }

  /** With fewer than three zones, one of them has a majority in every placement. */
  private static void addZoneCauses(ClusterView view, List<Cause> causes) {
    if (view.reports().values().stream()
            .filter(report -> !report.status().isSpare())
            .map(NodeHealth::zone)
            .filter(zone -> !zone.isEmpty())
            .distinct()
            .count()
        < NodeConfig.NODES_PER_GROUP) {
      return;
    }
    for (int groupId : view.listRaftGroupIds()) {
      List<NodeMetadata> members = view.listMembers(groupId);
      members.stream()
          .map(NodeMetadata::nodeId)
          .collect(
              Collectors.groupingBy(
                  nodeId ->
                      Optional.ofNullable(view.reports().get(nodeId))
                          .map(NodeHealth::zone)
                          .orElse("")))
          .forEach(
              (zone, nodeIds) -> {
                if (!zone.isEmpty() && 2 * nodeIds.size() > members.size()) {
                  causes.add(
                      new Cause(
                          HealthCause.ZONE_NOT_REDUNDANT,
                          groupId == ClusterView.CONTROLLER ? null : groupId,
                          null,
                          "Zone %s has nodes %s, a majority of %s; %s"
                              .formatted(
                                  zone,
                                  nodeIds,
                                  ClusterView.describeGroup(groupId),
                                  groupId == ClusterView.CONTROLLER
                                      ? "it moves a member once all nodes have a zone"
                                      : "add a spare in another zone, or replace one of them")));
                }
              });
    }
  }

  private static String getAdvice(ClusterView view, int groupId, @Nullable String failoverAdvice) {
    if (failoverAdvice == null) {
      return view.lacksMajority(groupId) ? "; " + SurvivorPromotion.getAdvice(groupId) : "";
    }
    List<NodeRole> roles =
        view.listMembers(groupId).stream().map(member -> view.getRole(groupId, member)).toList();
    if (roles.contains(NodeRole.STANDBY)) {
      return "; it has yet to finish a switchover or failover. Connect the regions, or see 'pomelo cluster standby status'";
    }
    if (!view.lacksMajority(groupId)) {
      return "";
    }
    return roles.stream().allMatch(role -> role == NodeRole.DOWN || role == NodeRole.LEARNER)
        ? "; start its nodes. If they are lost, " + failoverAdvice
        : "; " + SurvivorPromotion.getAdvice(groupId) + ". Alternatively, " + failoverAdvice;
  }

  private static List<HealthIssue> listIssues(NodeMetadata node, ClusterView view) {
    NodeHealth report = view.reports().get(node.nodeId());
    String name = "Node " + node.nodeId() + " at " + node.clientAddress();
    if (!node.hasGroup() && !view.listMembers(ClusterView.CONTROLLER).contains(node)) {
      // The replica of a replaced node may report that it has no leader, and is erased soon
      // unless its log has diverged.
      return report != null
          ? report.issues().stream()
              .filter(issue -> issue.cause() == HealthCause.LOG_DIVERGED)
              .toList()
          : List.of(
              new HealthIssue(
                  HealthCause.SPARE_DOWN,
                  name
                      + " is a spare or was replaced, and does not answer; if it is lost for good, run 'pomelo cluster remove-spare "
                      + node.nodeId()
                      + "'"));
    }
    if (report == null) {
      return List.of(new HealthIssue(HealthCause.NODE_DOWN, name + " does not answer"));
    }
    return report.status().clusterId() == null
        ? List.of(
            new HealthIssue(
                HealthCause.NOT_BOOTSTRAPPED, name + " is empty, and no peer has reached it"))
        : report.issues();
  }
}
