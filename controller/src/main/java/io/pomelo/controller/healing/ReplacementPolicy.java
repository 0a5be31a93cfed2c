package io.pomelo.controller.healing;

import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.metadata.Operation;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Units;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.ReplaceNodeRequest;
import io.pomelo.protocol.metadata.SettingTable;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.node.NodeProfile;
import io.pomelo.protocol.node.NodeReport;
import io.pomelo.raft.config.RaftTimeouts;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which node is replaced next, and which replaced ones may erase their data. All decisions
 * follow from the topology and the nodes' reports, so a new leader needs no record of earlier ones.
 */
final class ReplacementPolicy {
  /** A node counts toward an outage after this absence, or after half the delay if that is less. */
  private static final long MAX_MISSING_THRESHOLD_MS = 10_000;

  /** Default budgets differ slightly between equal machines. */
  private static final double MIN_BUDGET_RATIO = 0.9;

  private static final int ALL_NODES_PERCENT = 100;

  record Exchange(NodeMetadata member, NodeMetadata successor, String reason) {}

  /**
   * @param exchange null if no replacement can start
   * @param lostNodeIds the members that have been missing for the delay, outside an outage
   */
  record Decision(@Nullable Exchange exchange, Set<Integer> lostNodeIds, List<HealthIssue> issues) {
    static final Decision NONE = new Decision(null, Set.of(), List.of());
  }

  private final MetadataCatalog catalog;
  private final NodeLiveness liveness;

  /** The controller's, which no group exceeds. */
  private final IntSupplier formatVersion;

  /** The delay starts again after a pause, and after an outage, whose nodes return one by one. */
  private long outageTimeMs;

  /**
   * It also starts again after an operator's replacement in the group, which has its own timeout.
   */
  private final Map<Integer, Long> operationTimesByGroupId = new HashMap<>();

  /**
   * When a member was last missing, or the spares changed. Running nodes move only after the delay.
   */
  private long changeTimeMs;

  private List<NodeMetadata> availableSpares = List.of();
  private List<NodeDescriptor> founders = List.of();

  ReplacementPolicy(
      MetadataCatalog catalog, NodeLiveness liveness, IntSupplier formatVersion, long nowMs) {
    this.formatVersion = formatVersion;
    this.catalog = catalog;
    this.liveness = liveness;
    outageTimeMs = nowMs;
    changeTimeMs = nowMs;
  }

  void setFounders(List<NodeDescriptor> founders) {
    this.founders = founders;
  }

  /** Returns Long.MAX_VALUE if replacement is turned off. */
  long getDelayMs() {
    String delay = getSettings().getValue(ClusterSetting.REPLACEMENT_DELAY);
    return delay.equals(ClusterSetting.NEVER)
        ? Long.MAX_VALUE
        : Units.parseDuration(delay).toMillis();
  }

  Decision makeDecision(long nowMs, Instant wallTime) {
    List<NodeMetadata> missingNodes = listMissingNodes();
    List<NodeMetadata> rebuildingNodes = listRebuildingNodes();
    List<HealthIssue> issues = new ArrayList<>(listKeptReplicaIssues());
    rebuildingNodes.forEach(
        node ->
            issues.add(
                new HealthIssue(
                    HealthCause.REPLACEMENT_RUNNING,
                    "Node %d is not yet a voter of group %d, whose replica it rebuilds"
                        .formatted(node.nodeId(), node.groupId()))));
    List<NodeMetadata> spares = listAvailableSpares();
    if (!missingNodes.isEmpty() || !spares.equals(availableSpares)) {
      changeTimeMs = nowMs;
    }
    availableSpares = spares;
    String pauseEnd = getSettings().getValue(ClusterSetting.REPLACEMENT_PAUSED_UNTIL);
    if (!pauseEnd.isEmpty() && wallTime.isBefore(Instant.parse(pauseEnd))) {
      outageTimeMs = nowMs;
      changeTimeMs = nowMs;
      missingNodes.stream()
          .filter(node -> liveness.getAbsenceMs(node.nodeId()) >= getDelayMs())
          .forEach(
              node -> issues.add(createRefusal(node, "replacement-paused-until is " + pauseEnd)));
      return new Decision(null, Set.of(), issues);
    }
    String outage = findOutage(missingNodes);
    if (outage != null) {
      outageTimeMs = nowMs;
      issues.add(
          new HealthIssue(
              HealthCause.REPLACEMENT_BLOCKED,
              outage
                  + ", so no node is replaced; if they are lost for good, run 'pomelo cluster config set max-missing-percent=100'"));
      return new Decision(null, Set.of(), issues);
    }
    for (Operation operation : catalog.getOperations().getRunningOperations()) {
      if (operation.request() instanceof ReplaceNodeRequest replacement) {
        operationTimesByGroupId.put(replacement.node().groupId(), nowMs);
      }
    }
    long delayMs = getDelayMs();
    Exchange exchange = null;
    Set<Integer> lostNodeIds = new TreeSet<>();
    for (NodeMetadata node : missingNodes) {
      long startTimeMs =
          Math.max(
              outageTimeMs, operationTimesByGroupId.getOrDefault(node.groupId(), outageTimeMs));
      long absenceMs = liveness.getAbsenceMs(node.nodeId());
      if (Math.min(absenceMs, nowMs - startTimeMs) < delayMs) {
        continue;
      }
      lostNodeIds.add(node.nodeId());
      NodeReport leader = liveness.findLeaderReport(node.groupId()).orElse(null);
      boolean isStalled = liveness.getDiskStallMs(node.nodeId()) >= delayMs;
      NodeMetadata successor = selectSuccessor(node, spare -> mayJoinGroupOf(spare, node));
      if (leader == null) {
        issues.add(createRefusal(node, "its group has no leader"));
      } else if (successor == null) {
        issues.add(createRefusal(node, describeLackOfSpares(node)));
      } else if (exchange == null
          && (isStalled || leader.getSilenceMs(node.nodeId()) >= delayMs)
          && isBelowConcurrencyLimit(rebuildingNodes, missingNodes)) {
        exchange =
            new Exchange(
                node,
                successor,
                (isStalled ? "has completed no write for " : "has not answered for ")
                    + absenceMs / 1000
                    + " s");
      }
    }
    if (missingNodes.isEmpty() && rebuildingNodes.isEmpty() && nowMs - changeTimeMs >= delayMs) {
      exchange = findZoneRepair();
    }
    return new Decision(exchange, lostNodeIds, issues);
  }

  private boolean mayJoinGroupOf(NodeMetadata spare, NodeMetadata member) {
    return hasStoreOfGroup(spare, member.groupId())
        && (getSettings().getValue(ClusterSetting.SPARE_REUSE).equals(ClusterSetting.ANY_GROUP)
            || !hasServedOtherGroup(spare, member.groupId()));
  }

  /** A spare of release 0.4.0 does not report its object store, and is assumed to have it. */
  private boolean hasStoreOfGroup(NodeMetadata spare, int groupId) {
    UUID storeId = liveness.findLeaderReport(groupId).map(NodeReport::storeId).orElse(null);
    return storeId == null
        || liveness
            .findReport(spare.nodeId())
            .filter(
                report ->
                    report.maxFormatVersion() < FormatVersion.V5
                        || storeId.equals(report.storeId()))
            .isPresent();
  }

  /** The registry lacks the departures from before format version 5. */
  private boolean hasServedOtherGroup(NodeMetadata spare, int groupId) {
    return catalog.getRegistry().hasServedOtherGroup(spare, groupId)
        || founders.stream()
            .anyMatch(
                founder ->
                    founder.clientAddress().equals(spare.clientAddress())
                        && founder.groupId() != groupId);
  }

  private String describeLackOfSpares(NodeMetadata lostNode) {
    NodeMetadata excluded = selectSuccessor(lostNode, _ -> true);
    if (excluded != null && !hasStoreOfGroup(excluded, lostNode.groupId())) {
      return "spare %d cannot read the group's object store; give it the object-store of the members, or mount its volume"
          .formatted(excluded.nodeId());
    }
    return excluded == null
        ? "no spare with sufficient budgets runs on another host than its group; see 'pomelo cluster add-spare'"
        : "spare %d has served another group; add a spare, or if no client is of a release up to 0.4.0 or of RocketMQ before 4.9.5, run 'pomelo cluster config set spare-reuse=any-group'"
            .formatted(excluded.nodeId());
  }

  /** A replacement from another zone can leave one zone with a majority of the group. */
  private @Nullable Exchange findZoneRepair() {
    for (GroupMetadata group :
        availableSpares.isEmpty() ? List.<GroupMetadata>of() : getTopology().groups()) {
      List<NodeMetadata> members = getTopology().listGroupNodes(group.groupId());
      if (!group.isActive()
          || members.stream().map(this::getZone).anyMatch(String::isEmpty)
          || !isComplete(group.groupId())) {
        continue;
      }
      for (NodeMetadata member : members.reversed()) {
        long memberCount = countInZone(member, members);
        if (2 * memberCount > members.size()
            && liveness.findReport(member.nodeId()).filter(NodeReport::isLeader).isEmpty()) {
          NodeMetadata successor =
              selectSuccessor(
                  member,
                  spare ->
                      availableSpares.contains(spare)
                          && mayJoinGroupOf(spare, member)
                          && !getZone(spare).isEmpty()
                          && 2 * (countInZone(spare, members) + 1) < members.size());
          if (successor != null) {
            return new Exchange(
                member, successor, "gives zone " + getZone(member) + " a majority of the group");
          }
        }
      }
    }
    return null;
  }

  private long countInZone(NodeMetadata node, List<NodeMetadata> nodes) {
    return nodes.stream().map(this::getZone).filter(getZone(node)::equals).count();
  }

  private static HealthIssue createRefusal(NodeMetadata node, String reason) {
    return new HealthIssue(
        HealthCause.REPLACEMENT_BLOCKED,
        "Node %d of group %d is not replaced, because %s"
            .formatted(node.nodeId(), node.groupId(), reason));
  }

  List<NodeMetadata> listMissingNodes() {
    return getTopology().listBrokerNodes().stream().filter(this::isMissing).toList();
  }

  private boolean isMissing(NodeMetadata node) {
    return liveness.getAbsenceMs(node.nodeId())
        >= Math.min(getDelayMs() / 2, MAX_MISSING_THRESHOLD_MS);
  }

  private boolean isDiskStalled(NodeMetadata node) {
    return liveness.getDiskStallMs(node.nodeId()) >= RaftTimeouts.DISK_STALL_MS;
  }

  /** Returns the members that are no voters yet. */
  List<NodeMetadata> listRebuildingNodes() {
    return getTopology().listBrokerNodes().stream()
        .filter(
            node ->
                liveness
                    .findVoterIds(node.groupId())
                    .filter(ids -> !ids.contains(node.nodeId()))
                    .isPresent())
        .toList();
  }

  /** Returns the spares that answer, support the format version, and have no replica. */
  List<NodeMetadata> listAvailableSpares() {
    return listUnassignedNodes(NodeMetadata.NO_GROUP);
  }

  /**
   * Returns the nodes outside all groups that answer, and hold a usable replica of {@code groupId}.
   * A node without a plan reports no group, whatever its directory holds.
   */
  private List<NodeMetadata> listUnassignedNodes(int groupId) {
    return getTopology().listSpareNodes().stream()
        .filter(node -> !isDiskStalled(node))
        .filter(
            node ->
                liveness
                    .findReport(node.nodeId())
                    .filter(report -> report.groupId() == groupId)
                    .filter(report -> report.maxFormatVersion() >= formatVersion.getAsInt())
                    .filter(report -> report.topologyVersion() > 0 && !report.isDiverged())
                    .isPresent())
        .toList();
  }

  /** One missing node is never an outage, however small its cluster or zone is. */
  private @Nullable String findOutage(List<NodeMetadata> missingNodes) {
    int maxPercent = getSettings().getInteger(ClusterSetting.MAX_MISSING_PERCENT);
    if (missingNodes.size() <= 1
        || maxPercent == ALL_NODES_PERCENT
        || getDelayMs() == Long.MAX_VALUE) {
      return null;
    }
    Map<String, List<NodeMetadata>> membersByZone =
        getTopology().listBrokerNodes().stream()
            .collect(Collectors.groupingBy(this::getZone, TreeMap::new, Collectors.toList()));
    for (Map.Entry<String, List<NodeMetadata>> zone : membersByZone.entrySet()) {
      if (!zone.getKey().isEmpty()
          && zone.getValue().size() > 1
          && missingNodes.containsAll(zone.getValue())) {
        return "All %d group members of zone %s are missing"
            .formatted(zone.getValue().size(), zone.getKey());
      }
    }
    int nodeCount = getTopology().listBrokerNodes().size() + availableSpares.size();
    return missingNodes.size() * ALL_NODES_PERCENT > maxPercent * nodeCount
        ? "%d of %d nodes are missing, which is over %d%%"
            .formatted(missingNodes.size(), nodeCount, maxPercent)
        : null;
  }

  /** A successor that has failed copies nothing. */
  private boolean isBelowConcurrencyLimit(
      List<NodeMetadata> rebuildingNodes, List<NodeMetadata> missingNodes) {
    return rebuildingNodes.stream().filter(node -> !missingNodes.contains(node)).count()
        < getSettings().getInteger(ClusterSetting.MAX_CONCURRENT_REPLACEMENTS);
  }

  /**
   * Prefers a replaced node that has returned with the group's data, then the lost node's zone, and
   * then the zone with the fewest other members.
   */
  private @Nullable NodeMetadata selectSuccessor(
      NodeMetadata lostNode, Predicate<NodeMetadata> filter) {
    List<NodeMetadata> members = getTopology().listGroupNodes(lostNode.groupId());
    List<NodeMetadata> survivors = members.stream().filter(node -> !node.equals(lostNode)).toList();
    List<NodeMetadata> formerMembers = listUnassignedNodes(lostNode.groupId());
    return Stream.concat(formerMembers.stream(), availableSpares.stream())
        .filter(filter)
        .filter(node -> survivors.stream().noneMatch(node::sharesHost))
        .filter(node -> hasBudget(node, members, NodeProfile::memoryBudgetBytes))
        .filter(node -> hasBudget(node, members, NodeProfile::diskBudgetBytes))
        .min(
            Comparator.comparing((NodeMetadata node) -> !formerMembers.contains(node))
                .thenComparing(node -> !getZone(node).equals(getZone(lostNode)))
                .thenComparingLong(node -> countInZone(node, survivors))
                .thenComparingInt(NodeMetadata::nodeId))
        .orElse(null);
  }

  /** The group's limits follow from its smallest budgets, so those are what its data needs. */
  private boolean hasBudget(
      NodeMetadata node, List<NodeMetadata> members, ToLongFunction<NodeProfile> budget) {
    long requiredBytes =
        members.stream()
            .flatMap(member -> catalog.getRegistry().findProfile(member.nodeId()).stream())
            .mapToLong(budget)
            .min()
            .orElse(0);
    return catalog
        .getRegistry()
        .findProfile(node.nodeId())
        .filter(
            profile ->
                (double) budget.applyAsLong(profile) >= MIN_BUDGET_RATIO * (double) requiredBytes)
        .isPresent();
  }

  /**
   * Returns the data directory of {@code node} if it holds a replica that no Raft group needs: the
   * node has left the controller, and exactly the listed members of the replica's group are voters,
   * or that group was drained. The node erases it only after a comparison with those members' logs.
   */
  @Nullable UUID findReleasedDirectoryId(NodeMetadata node) {
    return liveness
        .findReport(node.nodeId())
        .filter(
            report ->
                report.groupId() != NodeMetadata.NO_GROUP && report.groupId() != node.groupId())
        // The erasure would block the node's replica thread.
        .filter(_ -> !isDiskStalled(node))
        .filter(_ -> node.hasGroup() || !getTopology().controllerNodeIds().contains(node.nodeId()))
        .filter(
            report ->
                isComplete(report.groupId())
                    || (catalog.getRegistry().isGroupDrained(report.groupId())
                        && !mayHaveAbandonedEntries(report)))
        .map(NodeReport::directoryId)
        .orElse(null);
  }

  /**
   * A drained group has no member with which to compare a log. Only the start of a restore
   * generation gives up committed entries, so the replica must have followed the last one.
   */
  private boolean mayHaveAbandonedEntries(NodeReport report) {
    return report.restoreGeneration() != NodeReport.NO_ENTRIES
        && report.restoreGeneration()
            < catalog.getRegistry().getRestoreGeneration(report.groupId());
  }

  private List<HealthIssue> listKeptReplicaIssues() {
    return getTopology().listSpareNodes().stream()
        .flatMap(node -> liveness.findReport(node.nodeId()).stream())
        .filter(report -> catalog.getRegistry().isGroupDrained(report.groupId()))
        .filter(this::mayHaveAbandonedEntries)
        .map(
            report ->
                new HealthIssue(
                    HealthCause.LOG_DIVERGED,
                    "Node %d keeps its log of the removed group %d, which was promoted or restored without it; once its entries are not needed, run 'pomelo storage discard-log' on that node"
                        .formatted(report.profile().nodeId(), report.groupId())))
        .toList();
  }

  private boolean isComplete(int groupId) {
    Set<Integer> memberIds =
        getTopology().listGroupNodes(groupId).stream()
            .map(NodeMetadata::nodeId)
            .collect(Collectors.toSet());
    return liveness
            .findLeaderReport(groupId)
            .filter(
                leader ->
                    leader.topologyVersion() >= getTopology().version()
                        && memberIds.equals(Set.copyOf(leader.voterIds())))
            .isPresent()
        && memberIds.stream()
            .allMatch(
                nodeId ->
                    liveness
                        .findReport(nodeId)
                        .filter(report -> report.groupId() == groupId && report.isVoting())
                        .isPresent());
  }

  private String getZone(NodeMetadata node) {
    return catalog.getRegistry().getZone(node.nodeId());
  }

  private Topology getTopology() {
    return catalog.getMetadata().getTopology();
  }

  private SettingTable getSettings() {
    return catalog.getMetadata().getSettings();
  }
}
