package io.pomelo.raft.config;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.storage.log.LogOptions;

/**
 * The resource limits of one replica. Replicas of a group may use different values.
 *
 * @param batchBytes the size limit of an entry, a peer message and one poll's apply work. A single
 *     command may exceed it.
 * @param maxInflightBytes the log bytes sent to a follower that it has not reported durable
 * @param checkpointIntervalBytes the log bytes between checkpoints, which a restart replays
 * @param catchUpRetentionBytes the log bytes kept only because a lagging follower needs them
 * @param rebuildBytesPerSecond the rate at which a learner gains on the leader, and the rate of a
 *     snapshot transfer
 * @param minFreeDiskBytes the free space below which a leader transfers leadership to a follower
 *     that has enough
 * @param maxFormatVersion the version that the replica reports, above which its group does not move
 */
public record ReplicaOptions(
    LogOptions log,
    int batchBytes,
    long maxInflightBytes,
    long checkpointIntervalBytes,
    long catchUpRetentionBytes,
    long rebuildBytesPerSecond,
    long minFreeDiskBytes,
    ScrubOptions scrub,
    int maxFormatVersion) {
  public ReplicaOptions {
    checkPositive("batchBytes", batchBytes);
    checkPositive("maxInflightBytes", maxInflightBytes);
    checkPositive("checkpointIntervalBytes", checkpointIntervalBytes);
    checkPositive("catchUpRetentionBytes", catchUpRetentionBytes);
    checkPositive("rebuildBytesPerSecond", rebuildBytesPerSecond);
  }

  /** Creates options with defaults for the limits that do not depend on the disk's size. */
  public ReplicaOptions(
      LogOptions log,
      long checkpointIntervalBytes,
      long catchUpRetentionBytes,
      long minFreeDiskBytes) {
    this(
        log,
        1 << 20,
        8 << 20,
        checkpointIntervalBytes,
        catchUpRetentionBytes,
        128 << 20,
        minFreeDiskBytes);
  }

  /** Creates options with the default scrub. */
  public ReplicaOptions(
      LogOptions log,
      int batchBytes,
      long maxInflightBytes,
      long checkpointIntervalBytes,
      long catchUpRetentionBytes,
      long rebuildBytesPerSecond,
      long minFreeDiskBytes) {
    this(
        log,
        batchBytes,
        maxInflightBytes,
        checkpointIntervalBytes,
        catchUpRetentionBytes,
        rebuildBytesPerSecond,
        minFreeDiskBytes,
        ScrubOptions.DEFAULT,
        FormatVersion.CURRENT);
  }

  public ReplicaOptions withScrub(ScrubOptions newScrub) {
    return new ReplicaOptions(
        log,
        batchBytes,
        maxInflightBytes,
        checkpointIntervalBytes,
        catchUpRetentionBytes,
        rebuildBytesPerSecond,
        minFreeDiskBytes,
        newScrub,
        maxFormatVersion);
  }

  /** Is lower than usual only in a test that writes the data of an older version. */
  public int getMinServingVersion() {
    return Math.min(maxFormatVersion, FormatVersion.MIN_SERVING);
  }

  public ReplicaOptions withMaxFormatVersion(int version) {
    return new ReplicaOptions(
        log,
        batchBytes,
        maxInflightBytes,
        checkpointIntervalBytes,
        catchUpRetentionBytes,
        rebuildBytesPerSecond,
        minFreeDiskBytes,
        scrub,
        version);
  }

  static void checkPositive(String name, long value) {
    if (value <= 0) {
      throw new IllegalArgumentException(name + " is " + value + ", but must be positive");
    }
  }
}
