package io.pomelo.server.http;

import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metrics.LatencyHistogram;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.server.admin.ClusterHealth;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.RegionView;
import io.pomelo.server.admin.StandbyStatus;
import io.pomelo.server.config.NodeConfig;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * All nodes' roles and metrics. The console derives its charts from consecutive overviews.
 *
 * @param nodeId the node that serves the console; it is unique only within its region
 * @param address the client address of that node
 * @param timeMs the wall time of that node
 * @param server the value of {@code --server} in suggested commands
 * @param standby null if the cluster has no standby region
 * @param nodes those of the primary region
 * @param latencyBoundsSeconds the finite upper bounds of a histogram's buckets
 */
record ClusterOverview(
    UUID clusterId,
    int nodeId,
    String address,
    long timeMs,
    String server,
    ClusterHealth health,
    @Nullable StandbyStatus standby,
    List<NodeReport> nodes,
    List<Double> latencyBoundsSeconds) {
  /** {@code status} is null if the node did not answer, and {@code groupId} if it has no group. */
  record NodeReport(
      int nodeId,
      @Nullable Integer groupId,
      String zone,
      String address,
      @Nullable NodeStatus status,
      List<MetricSample> metrics) {}

  static ClusterOverview fromViews(
      ClusterView view, Optional<RegionView> regions, NodeConfig config) {
    List<NodeReport> nodes = new ArrayList<>();
    for (NodeMetadata node : view.plan().topology().nodes()) {
      NodeHealth report = view.reports().get(node.nodeId());
      nodes.add(
          new NodeReport(
              node.nodeId(),
              node.hasGroup() ? node.groupId() : null,
              report == null ? "" : report.zone(),
              node.clientAddress(),
              report == null ? null : report.status(),
              report == null ? List.of() : report.metrics()));
    }
    ClusterHealth health = ClusterHealth.evaluateRegions(view, regions);
    String address = config.clientAddress().toString();
    return new ClusterOverview(
        view.plan().clusterId(),
        config.nodeId(),
        address,
        System.currentTimeMillis(),
        selectServer(nodes, address),
        health,
        regions.map(StandbyStatus::evaluateView).orElse(null),
        nodes,
        Arrays.stream(LatencyHistogram.getBoundsSeconds())
            .filter(Double::isFinite)
            .boxed()
            .toList());
  }

  /** Most commands need a member of the primary region. Without one, only a failover can run. */
  private static String selectServer(List<NodeReport> nodes, String ownAddress) {
    List<String> memberAddresses =
        nodes.stream()
            .filter(node -> node.groupId() != null)
            .filter(node -> node.status() != null && node.status().broker() != null)
            .map(NodeReport::address)
            .toList();
    return memberAddresses.isEmpty() || memberAddresses.contains(ownAddress)
        ? ownAddress
        : memberAddresses.getFirst();
  }
}
