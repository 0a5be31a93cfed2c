package io.pomelo.broker.retention.policy;

import io.pomelo.broker.retention.measurement.MessageSizes;
import io.pomelo.protocol.Limits;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Keeps other programs' files, moves and pending messages from deleting the backlog of a topic with
 * the drop policy. A backlog above the quota of the disks stays until the topic's own new messages
 * displace it. The state belongs to one term of leadership.
 */
public final class DropAllowances {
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
  private boolean hasMovedBacklog;

  /**
   * While a backlog of the group has moved messages, all backlogs may exceed the budget's quota.
   */
  public void setHasMovedBacklog(boolean hasMovedBacklog) {
    this.hasMovedBacklog = hasMovedBacklog;
  }

  /** Records a topic's measurement, and returns the size above which its messages are dropped. */
  long updateQuota(int topicId, MessageSizes backlog, long diskQuotaBytes, long budgetQuotaBytes) {
    long backlogBytes = backlog.recordBytes();
    TopicState previous =
        statesByTopicId.getOrDefault(
            topicId, new TopicState(backlogBytes, backlog.publishedBytes(), 0));
    long addedBytes = Math.max(0, backlog.publishedBytes() - previous.publishedBytes());
    long excessBytes =
        Math.clamp(
            backlogBytes - previous.quotaBytes(), 0, hasMovedBacklog ? addedBytes : Long.MAX_VALUE);
    long unusedBytes =
        Math.min(previous.quotaBytes() - backlogBytes, previous.maxSurplusBytes() - addedBytes);
    long surplusBytes = Math.max(0, unusedBytes - addedBytes / DECAY_DIVISOR);
    long allowedBytes =
        backlogBytes
            + surplusBytes
            - excessBytes
            - Math.min(excessBytes, addedBytes) / DECAY_DIVISOR;
    long quotaBytes =
        Math.max(
            Math.min(budgetQuotaBytes, diskQuotaBytes),
            hasMovedBacklog ? allowedBytes : Math.min(budgetQuotaBytes, allowedBytes));
    long maxSurplusBytes = backlogBytes > quotaBytes ? Limits.MAX_BODY_BYTES : surplusBytes;
    statesByTopicId.put(
        topicId, new TopicState(quotaBytes, backlog.publishedBytes(), maxSurplusBytes));
    return quotaBytes;
  }

  public void removeTopics(IntPredicate isDeleted) {
    statesByTopicId.keySet().removeIf(isDeleted::test);
  }
}
