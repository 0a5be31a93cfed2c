package io.pomelo.server.admin;

import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.server.config.HostPort;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Finds the standby region of a {@link ClusterView}, which has only the primary's nodes. */
public final class StandbyLookup {
  private StandbyLookup() {}

  /**
   * Returns empty if the cluster has no standby, or {@code servers} no longer answer. {@code
   * servers} are those from which {@code view} was fetched.
   */
  public static Optional<RegionView> fetchRegions(ClusterView view, Collection<HostPort> servers) {
    try {
      return mayHaveStandby(view, servers)
          ? Optional.of(RegionView.fetchView(view.connector(), servers))
              .filter(regions -> regions.plan().hasStandby())
          : Optional.empty();
    } catch (IOException | PomeloException e) {
      return Optional.empty();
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
