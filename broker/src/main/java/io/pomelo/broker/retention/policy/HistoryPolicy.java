package io.pomelo.broker.retention.policy;

import io.pomelo.broker.retention.measurement.HistorySize;
import java.util.List;

/**
 * Decides whose history may expire early. The result is a <i>floor</i>: every topic keeps that much
 * of its newest history, so the largest histories lose messages first. The floor is the highest
 * that leaves the least of these amounts above it:
 *
 * <pre>
 * Amount                                        Purpose
 * live bytes above 50% of the capacity          compaction frees padding and dead records first
 * live bytes above 70%, plus a tolerance        only the largest histories lose messages
 * expirable history above 2% of the capacity    no burst or backlog erases the smallest topics
 * </pre>
 *
 * <p><i>Live</i> bytes are those that compaction cannot free. Histories within the tolerance of the
 * largest expire together, oldest message first, which frees a prefix of the log without a copy. It
 * is 1/16 of the capacity, and at most 1/8 of the expirable history. See journal/early-expiry.md.
 */
public final class HistoryPolicy {
  /** The floor under which nothing expires early. */
  public static final long NO_EXPIRY = Long.MAX_VALUE;

  private static final double MIN_LIVE_SHARE = 0.50;
  private static final double MIN_HISTORY_SHARE = 0.02;
  private static final int CAPACITY_TO_TOLERANCE_RATIO = 16;
  private static final int HISTORY_TO_TOLERANCE_RATIO = 8;

  private HistoryPolicy() {}

  /** {@code otherLiveBytes} is all that is live besides the records of {@code topics}. */
  public static long computeFloorBytes(
      List<HistorySize> topics, long otherLiveBytes, long capacityBytes) {
    long liveBytes = otherLiveBytes + topics.stream().mapToLong(HistorySize::retainedBytes).sum();
    long expirableBytes = countBytesAbove(topics, 0);
    long toleranceBytes =
        Math.min(
            capacityBytes / CAPACITY_TO_TOLERANCE_RATIO,
            expirableBytes / HISTORY_TO_TOLERANCE_RATIO);
    long allowedBytes =
        Math.min(
            Math.max(0, DiskPolicy.computeExcessBytes(liveBytes, capacityBytes)) + toleranceBytes,
            Math.min(
                liveBytes - (long) (capacityBytes * MIN_LIVE_SHARE),
                expirableBytes - (long) (capacityBytes * MIN_HISTORY_SHARE)));
    if (allowedBytes <= 0) {
      return NO_EXPIRY;
    }
    long lowBytes = 0;
    long highBytes = topics.stream().mapToLong(HistorySize::historyBytes).max().orElseThrow();
    while (highBytes - lowBytes > 1) {
      long middleBytes = (lowBytes + highBytes) >>> 1;
      if (countBytesAbove(topics, middleBytes) >= allowedBytes) {
        lowBytes = middleBytes;
      } else {
        highBytes = middleBytes;
      }
    }
    return lowBytes;
  }

  private static long countBytesAbove(List<HistorySize> topics, long floorBytes) {
    long byteCount = 0;
    for (HistorySize topic : topics) {
      byteCount += Math.clamp(topic.historyBytes() - floorBytes, 0, topic.expirableBytes());
    }
    return byteCount;
  }
}
