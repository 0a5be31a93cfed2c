package io.pomelo.broker.retention.expiry;

import io.pomelo.broker.core.AgeCorrection;
import io.pomelo.broker.queue.PrefixCutoffs;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.metadata.TopicConfig;
import org.agrona.collections.Long2LongHashMap;

/** Converts ages at one wall time to visible positions. */
final class AgeCutoffs {
  private final QueueTable queues;
  private final AgeCorrection ageCorrection;
  private final long nowMs;
  private final Long2LongHashMap cutoffsByAge = new Long2LongHashMap(-1);

  AgeCutoffs(QueueTable queues, AgeCorrection ageCorrection, long nowMs) {
    this.queues = queues;
    this.ageCorrection = ageCorrection;
    this.nowMs = nowMs;
  }

  /** Returns a visible position below which every message is older than {@code ageMs}. */
  long getCutoff(long ageMs) {
    if (!cutoffsByAge.containsKey(ageMs)) {
      cutoffsByAge.put(
          ageMs,
          queues.getTimeline().findPositionByTime(ageCorrection.toTimestampMs(nowMs - ageMs)));
    }
    return cutoffsByAge.get(ageMs);
  }

  /** Like {@link #getCutoff}, and in the prefix of a moved queue by the messages' original age. */
  long getRetentionCutoff(int queueId, TopicConfig config) {
    return getQueueCutoff(
        queueId,
        PrefixCutoffs.Limit.RETENTION,
        config.retentionMs(),
        /* isUnknownPrefixOld= */ false);
  }

  /** Returns the visible position from which the topic's {@code min-retention} keeps messages. */
  long getMinRetentionPosition(int queueId, TopicConfig config) {
    return config.minRetentionMs() == 0
        ? Long.MAX_VALUE
        : getQueueCutoff(
            queueId,
            PrefixCutoffs.Limit.MIN_RETENTION,
            config.minRetentionMs(),
            /* isUnknownPrefixOld= */ false);
  }

  /**
   * Like {@link #getMinRetentionPosition}, but omits a prefix whose first search is still running.
   * Otherwise each new leader would refuse sends for it.
   */
  long estimateMinRetentionPosition(int queueId, TopicConfig config) {
    return getQueueCutoff(
        queueId,
        PrefixCutoffs.Limit.MIN_RETENTION,
        config.minRetentionMs(),
        /* isUnknownPrefixOld= */ true);
  }

  private long getQueueCutoff(
      int queueId, PrefixCutoffs.Limit limit, long ageMs, boolean isUnknownPrefixOld) {
    long timeMs = ageCorrection.toTimestampMs(nowMs - ageMs);
    return Math.max(
        getCutoff(ageMs),
        queues.getPrefixCutoffs().findCutoff(queueId, limit, timeMs, isUnknownPrefixOld));
  }
}
