package io.pomelo.broker.retention.measurement;

import io.pomelo.raft.machine.ReplicatedLog;

/**
 * The capacity on which replicated decisions rest. An expiry cannot be undone, so neither one disk
 * nor one sample lowers it: a leader that alone lacks space hands over instead.
 */
public final class GroupCapacity {
  /** Exceeds the age of a free space query, which omits the files that were deleted after it. */
  private static final long PERIOD_MS = 1500;

  private final ReplicatedLog replica;
  private final long budgetBytes;
  private long periodEndMs = Long.MIN_VALUE;

  // The highest samples of the current period and of the previous one.
  private long currentBytes;
  private long previousBytes;

  private long quotaCapacityBytes;

  public GroupCapacity(ReplicatedLog replica, long budgetBytes) {
    this.replica = replica;
    this.budgetBytes = budgetBytes;
    currentBytes = budgetBytes;
    quotaCapacityBytes = budgetBytes;
  }

  /** Records this replica's momentary capacity. */
  public void recordSample(long capacityBytes, boolean isShortOfSpace, long nowMs) {
    if (nowMs < periodEndMs) {
      currentBytes = Math.max(currentBytes, capacityBytes);
      return;
    }
    periodEndMs = nowMs + PERIOD_MS;
    previousBytes = currentBytes;
    currentBytes = capacityBytes;
    if (replica.isLeader() && !isShortOfSpace) {
      quotaCapacityBytes = getCapacityBytes();
    } else {
      quotaCapacityBytes = Math.max(quotaCapacityBytes, getLocalBytes());
    }
  }

  /** Returns this replica's highest recent capacity. */
  public long getLocalBytes() {
    return Math.max(previousBytes, currentBytes);
  }

  /** Returns, on the leader, its own capacity or that of a majority, whichever is higher. */
  public long getCapacityBytes() {
    return getLocalBytes() >= budgetBytes
        ? budgetBytes
        : Math.clamp(replica.getMajorityCapacityBytes(), getLocalBytes(), budgetBytes);
  }

  /**
   * As {@link #getCapacityBytes}, but does not fall while space is short. Disks that another
   * program fills then cause DISK_FULL, which clients retry, and no quota refuses or drops
   * messages.
   */
  public long getQuotaCapacityBytes() {
    return quotaCapacityBytes;
  }
}
