package io.pomelo.broker.retention.space;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.retention.measurement.DiskMeter;
import io.pomelo.broker.retention.measurement.GroupCapacity;
import io.pomelo.broker.retention.measurement.LiveRecords;
import io.pomelo.broker.retention.measurement.LogGrowthMeter;
import io.pomelo.broker.retention.policy.DiskPolicy;
import io.pomelo.broker.timer.TimerService;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.raft.machine.DiskStatus;
import io.pomelo.raft.machine.ReplicatedLog;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.log.LogRetention;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The owner of this replica's disk space. It gives the {@link DiskMeter}'s values and the progress
 * of compaction to the {@link DiskPolicy}, and answers the producers, the replica, expiry and
 * compaction with the decisions.
 */
public final class DiskUsage {
  /** Each copied byte makes up to this part of a byte available to bulk sends. */
  private static final double MAX_SEND_BYTES_PER_COPIED_BYTE = 1.0 / 8;

  /** Covers the checkpoints between the copies of one compaction pass and those of the next. */
  private static final long MAX_PROGRESS_GAP_MS = 2000;

  private final Clock clock;
  private final ReplicatedLog replica;
  private final LogRetention log;
  private final QueueIndexStore indexes;
  private final TimerService timers;
  private final DiskMeter meter;
  private final GroupCapacity groupCapacity;
  private final LogGrowthMeter logGrowth;

  /** The value of {@link DiskMeter#getCopiedBytes} at which the running copy ends. */
  private long copyEndBytes;

  private double sendBytesPerCopiedByte;
  private boolean isCopying;
  private Supplier<@Nullable String> uploadFailure = () -> null;
  private long lastStartPosition;
  private long progressDeadlineMs = Long.MIN_VALUE;

  public DiskUsage(
      BrokerContext context, QueueTable queues, TimerService timers, LiveRecords liveRecords) {
    clock = context.clock();
    replica = context.log();
    log = context.logRetention();
    lastStartPosition = log.getStartPosition();
    indexes = queues.getIndexStore();
    this.timers = timers;
    meter = new DiskMeter(context, queues, timers, liveRecords);
    groupCapacity = new GroupCapacity(replica, meter.getBudgetBytes());
    logGrowth = new LogGrowthMeter(log.getEndPosition(), clock.getMonotonicMs());
  }

  /** {@code source} returns why messages cannot leave for the object store, or null. */
  public void setUploadFailureSource(Supplier<@Nullable String> source) {
    uploadFailure = source;
  }

  public DiskMeter getMeter() {
    return meter;
  }

  public GroupCapacity getGroupCapacity() {
    return groupCapacity;
  }

  /** Call it at each poll. */
  public void sampleCapacity() {
    long usedBytes = meter.getUsedBytes();
    long capacityBytes = meter.computeDeviceCapacityBytes(usedBytes);
    groupCapacity.recordSample(
        capacityBytes,
        DiskPolicy.computeHeadroomBytes(usedBytes, capacityBytes) < 0,
        clock.getMonotonicMs());
    logGrowth.recordEndPosition(log.getEndPosition(), clock.getMonotonicMs());
  }

  public DiskStatus createStatus(boolean isCompacting) {
    long usedBytes = meter.getUsedBytes();
    long budgetBytes = meter.getBudgetBytes();
    long recentCapacityBytes = groupCapacity.getLocalBytes();
    return new DiskStatus(
        DiskPolicy.computeHeadroomBytes(usedBytes, meter.computeCapacityBytes(usedBytes)),
        DiskPolicy.isNearBudget(usedBytes, budgetBytes),
        DiskPolicy.isAtBudget(usedBytes, budgetBytes),
        isCompacting,
        recentCapacityBytes < budgetBytes ? recentCapacityBytes : Long.MAX_VALUE);
  }

  /** Throws {@link ErrorCode#DISK_FULL} if only the reserved space is left. */
  public void checkSendSpace() {
    long usedBytes = meter.getUsedBytes();
    long capacityBytes = meter.computeCapacityBytes(usedBytes);
    if (DiskPolicy.refusesSends(
        usedBytes, capacityBytes, isRelievingShortage(usedBytes, capacityBytes))) {
      throw new PomeloException(ErrorCode.DISK_FULL, describeShortage());
    }
    if (replica.isMajorityDiskFull()) {
      throw new PomeloException(
          ErrorCode.DISK_FULL,
          "the disks of a majority of the group are full; sends resume when space is added");
    }
  }

  /** Describes the disk use if sends arrive faster than checkpoints and compaction free space. */
  public @Nullable String findTransientShortage() {
    long usedBytes = meter.getUsedBytes();
    long capacityBytes = meter.computeCapacityBytes(usedBytes);
    return DiskPolicy.delaysBulkSends(
            usedBytes, capacityBytes, isRelievingShortage(usedBytes, capacityBytes), getCopyState())
        ? describeShortage()
        : null;
  }

  public boolean isShortOfSpace() {
    return getHeadroomBytes() < 0;
  }

  /** Returns how much may be written before space is short. */
  public long getHeadroomBytes() {
    long usedBytes = meter.getUsedBytes();
    return DiskPolicy.computeHeadroomBytes(usedBytes, meter.computeCapacityBytes(usedBytes));
  }

  /** See {@link DiskPolicy#needsCheckpoint}. */
  public boolean needsCheckpoint() {
    long usedBytes = meter.getUsedBytes();
    return DiskPolicy.needsCheckpoint(
        usedBytes, meter.computeCapacityBytes(usedBytes), meter.getProtectedQueueBytes());
  }

  public void collectMetrics(List<MetricSample> samples) {
    samples.add(MetricSample.ofCount(Metric.DISK_USED_BYTES, meter.getUsedBytes()));
    samples.add(MetricSample.ofCount(Metric.DISK_CAPACITY_BYTES, meter.getCapacityBytes()));
  }

  public long getRetainedBytes() {
    return meter.getRetainedBytes();
  }

  /** Returns, on the leader, the capacity of the group's smallest disk. */
  public long getGroupCapacityBytes() {
    return groupCapacity.getCapacityBytes();
  }

  /** Returns, on the leader, how much should be freed by early expiry; it may be negative. */
  public long getExcessBytes() {
    return DiskPolicy.computeExcessBytes(
        meter.getRetainedBytes(), groupCapacity.getCapacityBytes());
  }

  /** See {@link DiskPolicy#computeNormalExcessBytes}. */
  public long getNormalExcessBytes() {
    return DiskPolicy.computeNormalExcessBytes(groupCapacity.getCapacityBytes());
  }

  /** Returns the position below which expiry searches for space. */
  public long getSearchEndPosition() {
    return findSearchEnd(meter.getRetainedBytes());
  }

  /** Returns the position below which compaction searches for space. */
  public long getCompactionEndPosition() {
    return findSearchEnd(estimateProjectedBytes());
  }

  /**
   * Returns the retained share of the capacity at the end of a copy of the pending timers that
   * starts now. Such a copy may take minutes, and frees nothing before its end.
   */
  public double getProjectedShare() {
    return (double) estimateProjectedBytes() / Math.max(1, meter.getCapacityBytes());
  }

  private long estimateProjectedBytes() {
    long timerCount = timers.getPendingCount();
    long logBytes = log.getEndPosition() - meter.getRetainedStartPosition();
    double bytesPerSecond = logGrowth.getBytesPerSecond();
    return meter.getRetainedBytes()
        + (replica.getFormatVersion() >= FormatVersion.V5
            ? DiskPolicy.estimateGrowthDuringScans(timerCount, logBytes, bytesPerSecond)
            : DiskPolicy.estimateGrowthDuringCopy(timerCount, logBytes, bytesPerSecond));
  }

  private long findSearchEnd(long retainedBytes) {
    return meter.findPrefixEnd(
        DiskPolicy.computeSearchedBytes(retainedBytes, meter.getCapacityBytes()));
  }

  /**
   * Keeps replaced index and schedule files while {@code isPaused}, unless sends need their space.
   */
  public void setQueueDeletionPaused(boolean isPaused) {
    boolean isKept =
        isPaused
            && meter.getRetiredQueueBytes()
                < DiskPolicy.computeOutageSpaceBytes(
                    meter.getRetainedBytes(), meter.getCapacityBytes());
    indexes.getRepairableStore().setDeletionPaused(isKept);
    indexes.getImportedStore().setDeletionPaused(isKept);
    timers.getRepairableStore().setDeletionPaused(isKept);
  }

  /** Reports that compaction is copying records, or that segments have been released. */
  public void recordProgress() {
    progressDeadlineMs = clock.getMonotonicMs() + MAX_PROGRESS_GAP_MS;
  }

  /** Reports that compaction will copy {@code liveBytes} of the log, possibly in several passes. */
  public void beginCopy(long liveBytes) {
    isCopying = true;
    copyEndBytes = meter.getCopiedBytes() + liveBytes;
    sendBytesPerCopiedByte =
        Math.clamp(
            getCopyHeadroomBytes() / Math.max(1, liveBytes), 0, MAX_SEND_BYTES_PER_COPIED_BYTE);
  }

  public void endCopy() {
    isCopying = false;
  }

  /** Returns whether the remaining space is needed for sends during the rest of the copy. */
  public boolean isAheadOfCopy() {
    long remainingBytes = Math.max(0, copyEndBytes - meter.getCopiedBytes());
    return isCopying && getCopyHeadroomBytes() < (double) remainingBytes * sendBytesPerCopiedByte;
  }

  private DiskPolicy.CopyState getCopyState() {
    if (!isCopying) {
      return DiskPolicy.CopyState.IDLE;
    }
    return isAheadOfCopy() ? DiskPolicy.CopyState.BEHIND_SENDS : DiskPolicy.CopyState.COPYING;
  }

  private double getCopyHeadroomBytes() {
    return DiskPolicy.computeCopyHeadroomBytes(meter.getRetainedBytes(), meter.getCapacityBytes());
  }

  /** Returns whether space is short, and has recently been freed. */
  private boolean isRelievingShortage(long usedBytes, long capacityBytes) {
    if (DiskPolicy.computeHeadroomBytes(usedBytes, capacityBytes) >= 0) {
      return false;
    }
    if (log.getStartPosition() > lastStartPosition) {
      lastStartPosition = log.getStartPosition();
      recordProgress();
    }
    return clock.getMonotonicMs() < progressDeadlineMs;
  }

  private String describeShortage() {
    String cause = uploadFailure.get();
    long capacityBytes = meter.getCapacityBytes();
    return "the leader uses "
        + (meter.getUsedBytes() >> 20)
        + " of the "
        + (capacityBytes >> 20)
        + " MiB that its "
        + (capacityBytes < meter.getBudgetBytes() ? "disk" : "disk-budget")
        + (cause == null
            ? " allows; sends resume when messages are consumed or expire, or space is added"
            : " allows, and cannot upload old messages: " + cause);
  }
}
