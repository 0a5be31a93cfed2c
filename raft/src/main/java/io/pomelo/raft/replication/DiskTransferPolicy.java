package io.pomelo.raft.replication;

import io.pomelo.raft.config.RaftTimeouts;
import io.pomelo.raft.state.LocalHealth;
import io.pomelo.raft.state.LogPositions;
import io.pomelo.raft.state.ReplicaContext;
import io.pomelo.storage.log.CommitLog;
import java.util.concurrent.TimeUnit;

/** Decides when a leader's disk is so slow that another node should lead. */
final class DiskTransferPolicy {
  private static final long READ_TRANSFER_INTERVAL_MS = 30_000;

  private final ReplicaContext context;
  private final CommitLog log;
  private final LogPositions positions;
  private final LocalHealth health;
  private final Quorum quorum;
  private final CommitLatency commitLatency;
  private final DiskLagMonitor diskLag;

  DiskTransferPolicy(
      ReplicaContext context,
      CommitLog log,
      LogPositions positions,
      LocalHealth health,
      Quorum quorum) {
    this.context = context;
    this.log = log;
    this.positions = positions;
    this.health = health;
    this.quorum = quorum;
    commitLatency = new CommitLatency(context, log, positions);
    diskLag = new DiskLagMonitor(context, log, positions);
  }

  /** Advances the measurements of all voters; call it at each poll. */
  void measureDisks() {
    commitLatency.updateSample();
    diskLag.recordPosition(log.getDurable().endPosition(), commitLatency);
    quorum.measureDiskLag(commitLatency);
  }

  /**
   * Requires evidence that another disk works. Commits are none: they may have stopped, since a
   * lagging follower needs reads from this disk.
   */
  boolean isStallTransferDue() {
    return isStallTooLong() && hasFollowerSyncedMore();
  }

  void recordTransfer() {
    health.setNextTransferTimeMs(context.getTimeMs() + RaftTimeouts.DISK_TRANSFER_INTERVAL_MS);
  }

  /**
   * Two nodes that cannot read the same entry would otherwise transfer leadership to each other
   * endlessly.
   */
  boolean isReadTransferAllowed() {
    return health.isBlockedByDamage()
        || health.isDiskFull()
        || context.getTimeMs() >= health.getNextReadTransferTimeMs();
  }

  void recordReadTransfer() {
    health.setNextReadTransferTimeMs(context.getTimeMs() + READ_TRANSFER_INTERVAL_MS);
  }

  private boolean isStallTooLong() {
    long stallMs = TimeUnit.NANOSECONDS.toMillis(log.getWriteStallNanos());
    if (!isTransferCostly()) {
      return stallMs >= RaftTimeouts.DISK_STALL_MS;
    }
    boolean isBlocking =
        isApplyWaiting() || quorum.getReplicators().stream().anyMatch(Replicator::isReading);
    return stallMs >= RaftTimeouts.MAX_DISK_WAIT_MS
        && (isBlocking || stallMs >= commitLatency.getSlowLatencyMs());
  }

  boolean isSlowDiskTransferDue() {
    long slowTimeMs = diskLag.getSlowTimeMs();
    if (isTransferCostly()) {
      return isApplyWaiting() && slowTimeMs >= RaftTimeouts.MAX_DISK_WAIT_MS;
    }
    return slowTimeMs
        >= (isApplyWaiting() ? RaftTimeouts.URGENT_SLOW_DISK_MS : RaftTimeouts.SLOW_DISK_MS);
  }

  private boolean isApplyWaiting() {
    return positions.getApplicablePosition() < positions.getCommitPosition();
  }

  /** An election needs several writes in a row, so it takes seconds if the other disks are slow. */
  private boolean isTransferCostly() {
    return context.getTimeMs() < health.getNextTransferTimeMs()
        || commitLatency.getSlowLatencyMs() >= RaftTimeouts.DISK_STALL_MS;
  }

  private boolean hasFollowerSyncedMore() {
    return quorum.getReplicators().stream()
        .anyMatch(
            replicator -> {
              FollowerProgress progress = replicator.getProgress();
              return progress != null
                  && progress.getDurablePosition() > log.getDurable().endPosition();
            });
  }
}
