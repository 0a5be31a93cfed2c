package io.pomelo.broker.retention.expiry;

import org.agrona.collections.Long2LongHashMap;

/**
 * The visible positions below which acknowledged messages expire early, as far as the limit of
 * their topic allows.
 *
 * @param cutoffsByQueueId the queues whose cutoff is above {@code commonCutoff}
 * @param limitsByTopicId the result of a {@link HistoryLimitPass}
 */
record ReclaimCutoffs(
    long commonCutoff, Long2LongHashMap cutoffsByQueueId, Long2LongHashMap limitsByTopicId) {
  ReclaimCutoffs(long commonCutoff, Long2LongHashMap limitsByTopicId) {
    this(commonCutoff, new Long2LongHashMap(0), limitsByTopicId);
  }

  long getCutoff(int queueId, int topicId) {
    return Math.min(
        limitsByTopicId.get(topicId), Math.max(commonCutoff, cutoffsByQueueId.get(queueId)));
  }
}
