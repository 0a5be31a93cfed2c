package io.pomelo.server;

import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.raft.config.ScrubOptions;
import io.pomelo.server.config.Budgets;
import io.pomelo.server.config.IoOptions;
import io.pomelo.storage.log.LogOptions;

/** The sizes that bound a node's broker and its two Raft replicas. */
public record ReplicaLimits(
    BrokerOptions broker, ReplicaOptions brokerReplica, ReplicaOptions controllerReplica) {
  private static final long MEBIBYTE = 1 << 20;

  /** The controller's log grows only with topic changes, so it needs a few MiB of each budget. */
  private static final ReplicaOptions CONTROLLER_OPTIONS =
      new ReplicaOptions(
          new LogOptions(
              /* segmentSize= */ MEBIBYTE,
              /* tailCacheBytes= */ MEBIBYTE,
              /* maxRecycledSegments= */ 2,
              /* directIo= */ true),
          /* checkpointIntervalBytes= */ 2 * MEBIBYTE,
          /* catchUpRetentionBytes= */ 4 * MEBIBYTE,
          /* minFreeDiskBytes= */ 8 * MEBIBYTE);

  /** The controller's log, with its spare segments and reserve, and its checkpoints. */
  private static final long CONTROLLER_DISK_BYTES = 20 * MEBIBYTE;

  public static ReplicaLimits deriveFrom(Budgets budgets, ScrubOptions scrub, IoOptions io) {
    return new ReplicaLimits(
        new BrokerOptions(
            budgets.memoryBytes(),
            budgets.diskBytes() - CONTROLLER_DISK_BYTES,
            io.copyTimerBodies()),
        deriveBrokerOptions(budgets, io).withScrub(scrub),
        CONTROLLER_OPTIONS.withScrub(scrub));
  }

  /**
   * The log keeps two checkpoint intervals whatever retention says, so the interval is a small
   * share of the disk budget. Its maximum bounds the replay at a restart. Segments become free
   * about one interval at a time, so as many are kept for reuse.
   */
  private static ReplicaOptions deriveBrokerOptions(Budgets budgets, IoOptions io) {
    long segmentSize =
        Math.clamp(Long.highestOneBit(budgets.diskBytes() / 128), 2 * MEBIBYTE, 64 * MEBIBYTE);
    long checkpointIntervalBytes = Math.min(budgets.diskBytes() / 32, 256 * MEBIBYTE);
    int maxRecycledSegments = (int) (checkpointIntervalBytes / segmentSize);
    return new ReplicaOptions(
        new LogOptions(
            segmentSize,
            budgets.getLogCacheBytes(),
            maxRecycledSegments,
            io.directLogWrites(),
            /* concurrentMarkers= */ true),
        checkpointIntervalBytes,
        /* catchUpRetentionBytes= */ budgets.diskBytes() / 10,
        // The broker refuses sends with less than a tenth free, so leadership moves before that.
        /* minFreeDiskBytes= */ budgets.diskBytes() / 9);
  }
}
