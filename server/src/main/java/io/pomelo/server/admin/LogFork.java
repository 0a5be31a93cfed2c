package io.pomelo.server.admin;

import io.pomelo.protocol.inspection.RecordIdRanges;
import java.util.List;

/**
 * Where the log of a fenced group and that of the cluster's group begin to differ.
 *
 * @param sharedEndPosition the cluster has every record below this position
 * @param maxEndPosition the cluster has no record from this position on
 */
record LogFork(long sharedEndPosition, long maxEndPosition) {
  /**
   * A leader's first entries precede its epoch, so they extend the previous one by ids that a lost
   * record may have had. They have no records, and each has about 100 bytes.
   */
  static final int MAX_EPOCH_EXCESS_BYTES = 4096;

  static LogFork ofEntry(long position) {
    return new LogFork(position, position);
  }

  /**
   * Compares the epochs of two copies of a log.
   *
   * @param shippedPosition what the standby had copied at the failover, at least
   * @param termPositions where the cluster's replicas see the failover's term begin, if they know
   */
  static LogFork findFork(
      RecordIdRanges fenced,
      RecordIdRanges cluster,
      long shippedPosition,
      List<Long> termPositions) {
    int epochIndex = cluster.findLastSharedEpoch(fenced);
    if (epochIndex == 0) {
      // The group may have been removed since the failover, and another one added with its id.
      return ofEntry(Math.min(shippedPosition, fenced.endPosition()));
    }
    long clusterEnd = cluster.getEndPosition(epochIndex);
    long maxEnd = Math.min(clusterEnd, fenced.getEndPosition(epochIndex));
    long minClusterEnd = Math.max(0, clusterEnd - MAX_EPOCH_EXCESS_BYTES);
    for (long position : termPositions) {
      // Any other term boundary is not the one that has ended the shared epoch.
      if (position >= minClusterEnd && position <= maxEnd) {
        return ofEntry(position);
      }
    }
    long minEnd = Math.min(maxEnd, minClusterEnd);
    return new LogFork(
        shippedPosition <= maxEnd ? Math.max(shippedPosition, minEnd) : minEnd, maxEnd);
  }
}
