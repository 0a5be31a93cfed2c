package io.pomelo.broker.retention.expiry;

import org.agrona.collections.Long2LongHashMap;

/**
 * The visible positions below which acknowledged messages expire at any age.
 *
 * @param cutoffsByQueueId the queues whose cutoff is above {@code commonCutoff}
 */
record ReclaimCutoffs(long commonCutoff, Long2LongHashMap cutoffsByQueueId) {
  ReclaimCutoffs(long commonCutoff) {
    this(commonCutoff, new Long2LongHashMap(0));
  }

  long getCutoff(int queueId) {
    return Math.max(commonCutoff, cutoffsByQueueId.get(queueId));
  }
}
