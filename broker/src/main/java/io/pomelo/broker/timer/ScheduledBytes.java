package io.pomelo.broker.timer;

import org.agrona.collections.Long2LongHashMap;

/**
 * Counts the record bytes of the timers that this replica has scheduled, less those that it has
 * fired. It omits cancellations and moves, and is not replicated, so only the difference of two
 * recent values has a meaning.
 */
public final class ScheduledBytes {
  private final Long2LongHashMap bytesByTopicId = new Long2LongHashMap(0);
  private long totalBytes;

  void addBytes(int topicId, long byteCount) {
    long topicBytes = bytesByTopicId.get(topicId) + byteCount;
    if (topicBytes == 0) {
      bytesByTopicId.remove(topicId);
    } else {
      bytesByTopicId.put(topicId, topicBytes);
    }
    totalBytes += byteCount;
  }

  public long getTopicBytes(int topicId) {
    return bytesByTopicId.get(topicId);
  }

  public long getTotalBytes() {
    return totalBytes;
  }

  public ScheduledBytes copyCounters() {
    ScheduledBytes copy = new ScheduledBytes();
    copy.bytesByTopicId.putAll(bytesByTopicId);
    copy.totalBytes = totalBytes;
    return copy;
  }
}
