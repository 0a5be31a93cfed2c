package io.pomelo.broker.retention;

import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Limits;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps other programs' files and pending messages from deleting the backlog of a topic with the
 * drop policy. A backlog above the quota of the disks stays until the topic's own new messages
 * displace it. The state belongs to one term of leadership.
 */
final class DropAllowances {
  /**
   * The allowance shrinks by this part of the new messages. Otherwise it would grow with each
   * leader, which starts from the backlog that it finds.
   */
  private static final int DECAY_DIVISOR = 4;

  /**
   * Only whole messages are dropped, which frees up to one message more than needed. {@code
   * maxSurplusBytes} bounds what remains of that space for later messages.
   */
  private record TopicState(long quotaBytes, long publishedBytes, long maxSurplusBytes) {}

  private final Map<Integer, TopicState> statesByTopicId = new TreeMap<>();

  /** Records a topic's measurement, and returns the size above which its messages are dropped. */
  long updateQuota(
      int topicId, TopicMeasurement backlog, long diskQuotaBytes, long budgetQuotaBytes) {
    long backlogBytes = backlog.getTotalBytes();
    TopicState previous =
        statesByTopicId.getOrDefault(
            topicId, new TopicState(backlogBytes, backlog.getPublishedBytes(), 0));
    long addedBytes = Math.max(0, backlog.getPublishedBytes() - previous.publishedBytes());
    long excessBytes = Math.max(0, backlogBytes - previous.quotaBytes());
    long unusedBytes =
        Math.min(previous.quotaBytes() - backlogBytes, previous.maxSurplusBytes() - addedBytes);
    long surplusBytes = Math.max(0, unusedBytes - addedBytes / DECAY_DIVISOR);
    long allowedBytes =
        backlogBytes
            + surplusBytes
            - excessBytes
            - Math.min(excessBytes, addedBytes) / DECAY_DIVISOR;
    long quotaBytes = Math.min(budgetQuotaBytes, Math.max(diskQuotaBytes, allowedBytes));
    long maxSurplusBytes = backlogBytes > quotaBytes ? Limits.MAX_BODY_BYTES : surplusBytes;
    statesByTopicId.put(
        topicId, new TopicState(quotaBytes, backlog.getPublishedBytes(), maxSurplusBytes));
    return quotaBytes;
  }

  void removeDeletedTopics(QueueTable queues) {
    statesByTopicId.keySet().removeIf(topicId -> queues.findTopicById(topicId) == null);
  }
}
