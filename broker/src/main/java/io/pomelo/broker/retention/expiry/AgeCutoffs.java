package io.pomelo.broker.retention.expiry;

import io.pomelo.broker.core.AgeCorrection;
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

  /** As the other overload, and in the prefix of a moved queue by the messages' original age. */
  long getCutoff(int queueId, long ageMs) {
    long timeMs = ageCorrection.toTimestampMs(nowMs - ageMs);
    return Math.max(getCutoff(ageMs), queues.getPrefixCutoffs().findCutoff(queueId, timeMs));
  }

  /** Returns the visible position from which the topic's {@code min-retention} keeps messages. */
  long getMinRetentionPosition(TopicConfig config) {
    return config.minRetentionMs() == 0 ? Long.MAX_VALUE : getCutoff(config.minRetentionMs());
  }
}
