package io.pomelo.broker.retention.measurement;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.timer.TimerService;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.storage.compaction.CompactedStore;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.log.LogRetention;
import java.util.function.LongSupplier;

/**
 * Measures this replica's files. <i>Used</i> bytes are on disk now. <i>Retained</i> bytes remain
 * once checkpoints have released what nothing references. The <i>capacity</i> is the disk budget,
 * or less if the device has less room.
 */
public final class DiskMeter {
  private final ReplicatedLog replica;
  private final LogRetention log;
  private final QueueIndexStore indexes;
  private final TimerService timers;
  private final CompactedStore compacted;
  private final LiveRecords liveRecords;
  private final long budgetBytes;
  private LongSupplier keyIndexSize = () -> 0;

  public DiskMeter(
      BrokerContext context, QueueTable queues, TimerService timers, LiveRecords liveRecords) {
    replica = context.log();
    log = context.logRetention();
    indexes = queues.getIndexStore();
    this.timers = timers;
    compacted = liveRecords.getCompactedStore();
    this.liveRecords = liveRecords;
    budgetBytes = context.options().diskBudgetBytes();
  }

  /** {@code size} returns the bytes of the key index on the disk. */
  public void setKeyIndexSize(LongSupplier size) {
    keyIndexSize = size;
  }

  public long getBudgetBytes() {
    return budgetBytes;
  }

  public long getUsedBytes() {
    return countBytesFrom(log.getStartPosition())
        - compacted.getSharedBytes(log.getStartPosition())
        + getRetiredQueueBytes()
        + compacted.getRetiredDiskBytes();
  }

  public long getRetainedBytes() {
    return countBytesFrom(getRetainedStartPosition());
  }

  public double getRetainedShare() {
    return (double) getRetainedBytes() / Math.max(1, getCapacityBytes());
  }

  /** Returns the position from which the log is retained. */
  public long getRetainedStartPosition() {
    return Math.max(log.getStartPosition(), liveRecords.getReleasedPosition());
  }

  /** Returns the retained bytes outside the log's entries and the compacted files. */
  public long getNonRecordBytes() {
    return countBytesFrom(log.getEndPosition()) - compacted.getDiskBytes();
  }

  /** Returns the size of the replaced index and schedule files that still exist. */
  public long getRetiredQueueBytes() {
    return indexes.getRetiredDiskBytes() + timers.getRetiredDiskBytes();
  }

  /** Returns the part of {@link #getRetiredQueueBytes} that a checkpoint still lists. */
  public long getProtectedQueueBytes() {
    return indexes.getProtectedDiskBytes() + timers.getProtectedDiskBytes();
  }

  /**
   * Returns a counter of the bytes that compaction has written, and of a share of those that it has
   * linked.
   */
  public long getCopiedBytes() {
    return compacted.getProgressBytes();
  }

  public long getCapacityBytes() {
    return computeCapacityBytes(getUsedBytes());
  }

  /** Segments that await reuse or deletion count as free, unless writes already lack space. */
  public long computeCapacityBytes(long usedBytes) {
    return log.getUsableDiskBytes() == 0
        ? Math.min(budgetBytes, usedBytes)
        : computeDeviceCapacityBytes(usedBytes);
  }

  /** Returns the capacity that the file system's free space implies, even if writes fail. */
  public long computeDeviceCapacityBytes(long usedBytes) {
    return usedBytes + Math.min(budgetBytes - usedBytes, log.getAvailableDiskBytes());
  }

  /** Returns the position below which the log must be deleted to free {@code reclaimedBytes}. */
  public long findPrefixEnd(long reclaimedBytes) {
    // Space is freed in whole segments, and never in the last one.
    return Math.clamp(
        log.getEndPosition() - log.getSegmentSize(),
        0,
        getRetainedStartPosition() + reclaimedBytes + log.getSegmentSize());
  }

  /** Returns the size of the log from {@code startPosition}, and of all other files in use. */
  private long countBytesFrom(long startPosition) {
    return log.getEndPosition()
        - startPosition
        + log.getSpareBytes()
        + replica.getCheckpointBytes()
        + indexes.getDiskBytes()
        + keyIndexSize.getAsLong()
        + timers.getDiskBytes()
        + compacted.getDiskBytes();
  }
}
