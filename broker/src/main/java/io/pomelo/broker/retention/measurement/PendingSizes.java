package io.pomelo.broker.retention.measurement;

import org.agrona.collections.Long2LongHashMap;

/**
 * The disk space of pending timers and held messages.
 *
 * @param totalBytes omits what has become visible since, and adds what belongs to no single topic
 * @param weightsByTopicId the part of {@code totalWeight} that counts toward each topic's limit
 */
public record PendingSizes(long totalBytes, Long2LongHashMap weightsByTopicId, long totalWeight) {
  /** Returns the part of {@code totalBytes} that counts toward the topic's limit. */
  public long getTopicBytes(int topicId) {
    // The topic of history from before this replica's start is unknown.
    double topicShare = totalWeight == 0 ? 1 : (double) weightsByTopicId.get(topicId) / totalWeight;
    return (long) (topicShare * totalBytes);
  }
}
