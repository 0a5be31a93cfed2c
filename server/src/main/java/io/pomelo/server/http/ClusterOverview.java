package io.pomelo.server.http;

import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metrics.LatencyHistogram;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.protocol.node.NodeHealth;
import io.pomelo.protocol.node.NodeStatus;
import io.pomelo.server.admin.ClusterHealth;
import io.pomelo.server.admin.ClusterView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * All nodes' roles and metrics. The console derives its charts from consecutive overviews.
 *
 * @param nodeId the node that serves the console
 * @param latencyBoundsSeconds the finite upper bounds of a histogram's buckets
 */
record ClusterOverview(
    UUID clusterId,
    int nodeId,
    ClusterHealth health,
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

  static ClusterOverview fromView(ClusterView view, ClusterHealth health, int nodeId) {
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
    return new ClusterOverview(
        view.plan().clusterId(),
        nodeId,
        health,
        nodes,
        Arrays.stream(LatencyHistogram.getBoundsSeconds())
            .filter(Double::isFinite)
            .boxed()
            .toList());
  }
}
