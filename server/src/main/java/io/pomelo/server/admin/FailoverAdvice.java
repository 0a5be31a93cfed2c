package io.pomelo.server.admin;

import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.server.config.HostPort;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Tells the operator of a group without a leader what the other region has of it. */
final class FailoverAdvice {
  private FailoverAdvice() {}

  /** Returns the advice by group id. It omits the groups that no other region can take over. */
  static Map<Integer, String> fetchAdvice(ClusterView view, Collection<HostPort> servers) {
    if (view.listRaftGroupIds().stream().allMatch(view::isLeaderKnown)
        || !mayHaveStandby(view, servers)) {
      return Map.of();
    }
    try {
      RegionFailover failover =
          RegionFailover.prepareFailover(RegionView.fetchView(view.connector(), servers));
      return view.listRaftGroupIds().stream()
          .flatMap(
              groupId ->
                  failover.findDataTime(groupId).stream().map(time -> Map.entry(groupId, time)))
          .collect(
              Collectors.toMap(
                  Map.Entry::getKey,
                  entry ->
                      "the region of %s has its data until %s, and takes over after 'pomelo cluster standby failover'"
                          .formatted(failover.listAddresses().getFirst(), entry.getValue())));
    } catch (IOException | PomeloException e) {
      // The cluster has no standby, or the failover would be refused.
      return Map.of();
    }
  }

  /** Saves a cluster that has never had a standby another timeout for its silent nodes. */
  private static boolean mayHaveStandby(ClusterView view, Collection<HostPort> servers) {
    List<String> primaryAddresses =
        view.plan().topology().nodes().stream().map(NodeMetadata::clientAddress).toList();
    return !primaryAddresses.containsAll(servers.stream().map(HostPort::toString).toList())
        || view.reports().values().stream()
            .flatMap(report -> report.metrics().stream())
            .anyMatch(sample -> sample.metric() == Metric.REGION_EPOCH);
  }
}
