package io.pomelo.controller.healing;

import io.netty.buffer.ByteBuf;
import io.pomelo.controller.metadata.CatalogStep;
import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.metadata.NodeRegistry;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.RecoveryEvent;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.BootstrapPlan;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import io.pomelo.protocol.node.NodeProbe;
import io.pomelo.protocol.node.NodeProfile;
import io.pomelo.protocol.node.NodeReport;
import io.pomelo.protocol.security.CredentialTable;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.raft.machine.ReplicatedLog;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes all nodes for one term of leadership, registers their profiles, and carries out the
 * decisions of a {@link ReplacementPolicy}. A replacement is one change of the topology, to which
 * the leader of each Raft group then adjusts its membership.
 */
public final class NodeMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMonitor.class);
  private static final long MAX_PROBE_INTERVAL_MS = 1000;
  private static final long MIN_PROBES_PER_DELAY = 5;

  private final MetadataCatalog catalog;
  private final ReplicatedLog log;
  private final Proposer proposer;
  private final Clock clock;
  private final NodeLiveness liveness;
  private final ReplacementPolicy policy;

  private ReplacementPolicy.Decision decision = ReplacementPolicy.Decision.NONE;
  private long nextProbeTimeMs;

  public NodeMonitor(MetadataCatalog catalog, ReplicatedLog log, Proposer proposer, Clock clock) {
    this.catalog = catalog;
    this.log = log;
    this.proposer = proposer;
    this.clock = clock;
    liveness = new NodeLiveness(this::getTimeMs);
    nextProbeTimeMs = getTimeMs();
    policy = new ReplacementPolicy(catalog, liveness, log::getFormatVersion, nextProbeTimeMs);
  }

  /** Call it a few times a second. {@code plan} is what a spare needs to join. */
  public void poll(NodeRequestSender sender, BootstrapPlan plan) {
    long nowMs = getTimeMs();
    if (nowMs < nextProbeTimeMs || log.getFormatVersion() < FormatVersion.V4) {
      return;
    }
    nextProbeTimeMs =
        nowMs + Math.min(MAX_PROBE_INTERVAL_MS, policy.getDelayMs() / MIN_PROBES_PER_DELAY);
    List<HealthIssue> previousIssues = decision.issues();
    policy.setFounders(plan.nodes());
    decision = policy.makeDecision(nowMs, Instant.ofEpochMilli(clock.getWallTimeMs()));
    decision.issues().stream()
        .filter(
            issue ->
                issue.cause() == HealthCause.REPLACEMENT_BLOCKED && !previousIssues.contains(issue))
        .forEach(issue -> LOGGER.warn("{}", issue.message()));
    if (log.getUnappliedBytes() == 0) {
      proposeChange();
    }
    catalog.getMetadata().getNodes().forEach(node -> probeNode(node, sender, plan));
  }

  /** Returns whether a member has been missing for {@code replacement-delay}, outside an outage. */
  public boolean isLost(int nodeId) {
    return decision.lostNodeIds().contains(nodeId);
  }

  /**
   * Returns whether the node has just answered, with a replica of its group and the controller's
   * format version.
   */
  public boolean isServing(NodeMetadata node) {
    return liveness
        .findReport(node.nodeId())
        .filter(
            report ->
                report.groupId() == node.groupId()
                    && report.maxFormatVersion() >= log.getFormatVersion())
        .isPresent();
  }

  /** Returns an empty string if the node has no zone, or has never answered. */
  public String getZone(int nodeId) {
    return catalog.getRegistry().getZone(nodeId);
  }

  public List<HealthIssue> listHealthIssues() {
    return decision.issues();
  }

  public void collectMetrics(List<MetricSample> samples) {
    samples.add(
        MetricSample.ofCount(Metric.RUNNING_REPLACEMENTS, policy.listRebuildingNodes().size()));
    collectZoneCounts(Metric.REGISTERED_NODES, catalog.getMetadata().getNodes(), samples);
    collectZoneCounts(Metric.MISSING_NODES, policy.listMissingNodes(), samples);
    collectZoneCounts(Metric.AVAILABLE_SPARES, policy.listAvailableSpares(), samples);
  }

  private void collectZoneCounts(
      Metric metric, List<NodeMetadata> nodes, List<MetricSample> samples) {
    Map<String, Integer> countsByZone = new TreeMap<>();
    catalog.getMetadata().getNodes().forEach(node -> countsByZone.put(getZone(node.nodeId()), 0));
    nodes.forEach(node -> countsByZone.merge(getZone(node.nodeId()), 1, Integer::sum));
    countsByZone.forEach(
        (zone, count) ->
            samples.add(new MetricSample(metric, zone.isEmpty() ? "none" : zone, count)));
  }

  private void proposeChange() {
    List<NodeProfile> changedProfiles =
        catalog.getMetadata().getNodes().stream()
            .flatMap(node -> liveness.findReport(node.nodeId()).stream())
            .map(NodeReport::profile)
            .filter(
                profile ->
                    !catalog
                        .getRegistry()
                        .findProfile(profile.nodeId())
                        .equals(Optional.of(profile)))
            .toList();
    ReplacementPolicy.Exchange exchange = decision.exchange();
    SortedMap<Integer, Long> newGenerations = findNewGenerations();
    if (!changedProfiles.isEmpty() || !newGenerations.isEmpty()) {
      proposer.proposeCommand(
          NodeRegistry.COMMAND_TYPE, NodeRegistry.createCommand(changedProfiles, newGenerations));
    } else if (exchange != null) {
      int memberId = exchange.member().nodeId();
      LOGGER.warn(
          RecoveryEvent.REPLACEMENT_STARTED.getMarker(),
          "Replacing node {} of group {}, which {}, by node {}",
          memberId,
          exchange.member().groupId(),
          exchange.reason(),
          exchange.successor().nodeId());
      proposer.proposeCommand(
          CatalogStep.COMMAND_TYPE,
          new CatalogStep(
              catalog.getMetadata().getVersion(),
              CatalogStep.Action.EXCHANGE_NODES,
              List.of(memberId, exchange.successor().nodeId())));
    }
  }

  /** Returns, by group id, the leaders' restore generations that the registry lacks. */
  private SortedMap<Integer, Long> findNewGenerations() {
    SortedMap<Integer, Long> generations = new TreeMap<>();
    if (log.getFormatVersion() >= FormatVersion.V5) {
      catalog.getMetadata().getNodes().stream()
          .flatMap(node -> liveness.findReport(node.nodeId()).stream())
          .filter(NodeReport::isLeader)
          .filter(
              report ->
                  report.restoreGeneration()
                      > catalog.getRegistry().getRestoreGeneration(report.groupId()))
          .forEach(
              report -> generations.merge(report.groupId(), report.restoreGeneration(), Math::max));
    }
    return generations;
  }

  private void probeNode(NodeMetadata node, NodeRequestSender sender, BootstrapPlan plan) {
    ClusterMetadata metadata = catalog.getMetadata();
    liveness.recordProbe(node.nodeId());
    sender.sendRequest(
        node.nodeId(),
        FrameType.PROBE_NODE,
        new NodeProbe(
            metadata.getClusterId(),
            node.nodeId(),
            metadata.getTopology().version(),
            policy.findReleasedDirectoryId(node),
            metadata.getSettings(),
            listPreferredLeaderIds(node),
            node.hasGroup() ? CredentialTable.EMPTY : metadata.getCredentials(),
            log.getFormatVersion()),
        new NodeRequestSender.Callback() {
          @Override
          public void onResponse(ByteBuf body) {
            NodeReport report = NodeReport.decode(body);
            liveness.recordReport(report);
            // A member learns the topology from its group's leader, but a spare or a replica of
            // another group may have no connection to one.
            boolean hasOtherGroup =
                report.groupId() != node.groupId() && report.topologyVersion() > 0;
            if ((hasOtherGroup || !node.hasGroup())
                && report.topologyVersion() < plan.topology().version()) {
              sender.sendRequest(
                  node.nodeId(), FrameType.BOOTSTRAP, plan, NodeRequestSender.IGNORE_OUTCOME);
            }
          }

          @Override
          public void onFailure(ErrorCode errorCode, ErrorResponse error) {
            // The node counts as silent.
          }
        });
  }

  private List<Integer> listPreferredLeaderIds(NodeMetadata node) {
    String zone = catalog.getMetadata().getSettings().getValue(ClusterSetting.LEADER_ZONE);
    return zone.isEmpty()
        ? List.of()
        : catalog.getMetadata().listGroupNodes(node.groupId()).stream()
            .map(NodeMetadata::nodeId)
            .filter(nodeId -> getZone(nodeId).equals(zone))
            .toList();
  }

  private long getTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }
}
