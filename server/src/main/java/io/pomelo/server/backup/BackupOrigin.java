package io.pomelo.server.backup;

import io.pomelo.protocol.RestoreGeneration;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Topology;
import io.pomelo.protocol.node.NodeDescriptor;
import io.pomelo.protocol.region.RegionPlan;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells a cluster from its restored copies, which have the same id and may use the same store.
 *
 * @param regions {@link RegionPlan#NONE} if the cluster has never had a standby, or its plan is
 *     unknown
 */
record BackupOrigin(Topology topology, RegionPlan regions) {
  /**
   * Returns whether this cluster is {@code earlier} at a later time. A restore always leaves
   * generation 0. Two restores of one backup may have the same generation, but not the same nodes.
   */
  boolean isContinuationOf(BackupOrigin earlier) {
    if (getGeneration() == 0 && earlier.getGeneration() == 0) {
      return true;
    }
    return (getGeneration() == earlier.getGeneration() || hasFailedOverSince(earlier))
        && !Collections.disjoint(collectNodes(), earlier.collectNodes());
  }

  /** Returns whether a backup of {@code earlier} may have data that a rejoin has yet to deliver. */
  boolean mayLackDataOf(BackupOrigin earlier) {
    return earlier.topology.version() < regions.fenceTerm();
  }

  private boolean hasFailedOverSince(BackupOrigin earlier) {
    return getGeneration() > earlier.getGeneration()
        && getGeneration() == RestoreGeneration.getGeneration(regions.failoverTerm());
  }

  private long getGeneration() {
    return RestoreGeneration.getGeneration(topology.version());
  }

  private Set<NodeMetadata> collectNodes() {
    return Stream.concat(
            topology.nodes().stream(),
            Stream.of(regions.first(), regions.second())
                .flatMap(region -> region.nodes().stream())
                .map(NodeDescriptor::toMetadata))
        .collect(Collectors.toSet());
  }
}
