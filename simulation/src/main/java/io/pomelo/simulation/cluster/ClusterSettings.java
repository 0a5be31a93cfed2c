package io.pomelo.simulation.cluster;

import io.pomelo.broker.core.BrokerOptions;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.raft.config.ReplicaOptions;
import io.pomelo.raft.config.ScrubOptions;
import io.pomelo.server.ReplicaLimits;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.simulation.kernel.Kernel;
import io.pomelo.simulation.kernel.SeededRandom;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.log.LogOptions;

/**
 * The shape, speed and limits of a run's cluster. The limits are so small that a few thousand
 * messages cause checkpoints, cache misses, recycling, compaction and snapshots.
 *
 * @param pushLimitBytes the unread bytes at which a client's connection is not writable
 */
public record ClusterSettings(
    int groupCount,
    long maxNetworkLatencyNanos,
    long maxDiskLatencyNanos,
    long pushLimitBytes,
    ReplicaLimits limits,
    int replicaCount,
    int spareCount) {
  private static final int KIBIBYTE = 1 << 10;
  private static final int MEBIBYTE = 1 << 20;

  /** Creates groups of three nodes, without spares. */
  public ClusterSettings(
      int groupCount,
      long maxNetworkLatencyNanos,
      long maxDiskLatencyNanos,
      long pushLimitBytes,
      ReplicaLimits limits) {
    this(
        groupCount,
        maxNetworkLatencyNanos,
        maxDiskLatencyNanos,
        pushLimitBytes,
        limits,
        NodeConfig.NODES_PER_GROUP,
        0);
  }

  /** With spares, the nodes are also spread over three zones. */
  public ClusterSettings withNodes(int newReplicaCount, int newSpareCount) {
    return new ClusterSettings(
        groupCount,
        maxNetworkLatencyNanos,
        maxDiskLatencyNanos,
        pushLimitBytes,
        limits,
        newReplicaCount,
        newSpareCount);
  }

  public static ClusterSettings drawSettings(SeededRandom random) {
    long diskBytes = random.nextLogUniform(3 * MEBIBYTE, 32 * MEBIBYTE);
    return new ClusterSettings(
        random.nextBoolean(0.8) ? 1 : random.nextInt(2, 4),
        random.nextLogUniform(100 * Kernel.MICROSECOND, 5 * Kernel.MILLISECOND),
        random.nextLogUniform(200 * Kernel.MICROSECOND, 10 * Kernel.MILLISECOND),
        random.nextLogUniform(4 * KIBIBYTE, MEBIBYTE),
        new ReplicaLimits(
            new BrokerOptions(
                random.nextLogUniform(MEBIBYTE, 4 * MEBIBYTE),
                diskBytes,
                /* copiesTimerBodies= */ true,
                /* minLinkCount= */ (int) (diskBytes % 4) * 2),
            drawReplicaOptions(random, diskBytes),
            drawReplicaOptions(random, 512 * KIBIBYTE)));
  }

  /** Varies around the shares of {@code diskBytes} that a real node uses. */
  private static ReplicaOptions drawReplicaOptions(SeededRandom random, long diskBytes) {
    int batchBytes = (int) random.nextLogUniform(8 * KIBIBYTE, 128 * KIBIBYTE);
    return new ReplicaOptions(
        new LogOptions(
            Blocks.alignUp(random.nextLogUniform(diskBytes / 128, diskBytes / 64)),
            /* tailCacheBytes= */ random.nextLogUniform(16 * KIBIBYTE, MEBIBYTE),
            /* maxRecycledSegments= */ random.nextInt(5),
            /* directIo= */ random.nextBoolean(0.8),
            /* concurrentMarkers= */ batchBytes % 2 == 0),
        batchBytes,
        /* maxInflightBytes= */ batchBytes * random.nextLong(8, 17),
        /* checkpointIntervalBytes= */ random.nextLogUniform(diskBytes / 128, diskBytes / 32),
        /* catchUpRetentionBytes= */ random.nextLogUniform(diskBytes / 16, diskBytes / 10),
        /* rebuildBytesPerSecond= */ random.nextLogUniform(2 * MEBIBYTE, 64 * MEBIBYTE),
        /* minFreeDiskBytes= */ diskBytes / 9,
        new ScrubOptions(
            random.nextLogUniform(256 * KIBIBYTE, 16 * MEBIBYTE),
            random.nextLogUniform(1000, 30_000)),
        FormatVersion.CURRENT);
  }
}
