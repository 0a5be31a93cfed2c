package io.pomelo.broker.retention.compaction;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.retention.policy.DiskPolicy;
import io.pomelo.broker.retention.space.DiskUsage;
import io.pomelo.storage.compaction.CompactionPolicy;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps compaction behind live traffic while the disk has room. It postpones the copy of a backlog
 * that consumers will finish in time, and leaves the disk idle between batches.
 */
final class CompactionThrottle implements CompactionPolicy {
  /** Fewer live bytes are cheaper to copy than to count again. */
  private static final double SMALL_COPY_SHARE = 0.001;

  // Two counts are compared once consumers have had time to commit their progress, or the log has
  // grown by this share.
  private static final long OBSERVATION_MS = 1200;
  private static final double OBSERVATION_SHARE = 0.02;

  /** A stalled backlog takes several passes, which do not observe it again. */
  private static final long STALL_VALIDITY_MS = 10_000;

  /** Each such share of slack adds the duration of a batch to the pause after it. */
  private static final double SHARE_PER_PAUSE = 0.04;

  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private record Observation(long boundary, long liveBytes, long logEndPosition, long timeMs) {}

  private final BrokerContext context;
  private final DiskUsage diskUsage;
  private @Nullable Observation previous;
  private long stallEndMs = Long.MIN_VALUE;
  private long batchStartNanos;
  private long pauseEndNanos;
  private boolean isPausing;
  private boolean isPostponingAllowed = true;

  CompactionThrottle(BrokerContext context, DiskUsage diskUsage) {
    this.context = context;
    this.diskUsage = diskUsage;
  }

  void setPostponingAllowed(boolean isAllowed) {
    isPostponingAllowed = isAllowed;
  }

  @Override
  public void onCopyPlanned(long byteCount) {
    diskUsage.beginCopy(byteCount);
  }

  @Override
  public boolean shouldCopyPrefix(long boundary, LongUnaryOperator liveBytesBelow) {
    batchStartNanos = context.clock().getMonotonicNanos();
    long nowMs = TimeUnit.NANOSECONDS.toMillis(batchStartNanos);
    double capacityBytes = (double) diskUsage.getMeter().getCapacityBytes();
    double headroomBytes = getSlack() * capacityBytes;
    Observation current =
        new Observation(
            boundary,
            liveBytesBelow.applyAsLong(boundary),
            context.logRetention().getEndPosition(),
            nowMs);
    if (!isPostponingAllowed
        || headroomBytes <= 0
        || diskUsage.isAheadOfCopy()
        || (double) current.liveBytes() < SMALL_COPY_SHARE * capacityBytes
        || nowMs < stallEndMs) {
      return true;
    }
    if (previous != null) {
      double growthBytes = (double) (current.logEndPosition() - previous.logEndPosition());
      if (nowMs - previous.timeMs() < OBSERVATION_MS
          && growthBytes < OBSERVATION_SHARE * capacityBytes) {
        return false;
      }
      double remainingBytes = (double) liveBytesBelow.applyAsLong(previous.boundary());
      double consumedBytes = (double) previous.liveBytes() - remainingBytes;
      // At these rates, the rest is consumed only after the log has used up the headroom.
      if (remainingBytes * growthBytes >= consumedBytes * headroomBytes) {
        previous = null;
        stallEndMs = nowMs + STALL_VALIDITY_MS;
        return true;
      }
    }
    previous = current;
    return false;
  }

  private double getSlack() {
    return DiskPolicy.computeCompactionSlack(diskUsage.getProjectedShare());
  }

  @Override
  public boolean tryStartBatch() {
    diskUsage.recordProgress();
    long nowNanos = context.clock().getMonotonicNanos();
    if (!isPausing) {
      isPausing = true;
      double pauseFactor = getSlack() / SHARE_PER_PAUSE;
      long pauseNanos = (long) (pauseFactor * (double) (nowNanos - batchStartNanos));
      pauseEndNanos = nowNanos + Math.clamp(pauseNanos, 0, MAX_PAUSE_NANOS);
    }
    if (nowNanos - pauseEndNanos < 0 && !diskUsage.isAheadOfCopy()) {
      return false;
    }
    isPausing = false;
    batchStartNanos = nowNanos;
    return true;
  }
}
