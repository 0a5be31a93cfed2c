package io.pomelo.broker.retention;

import io.pomelo.broker.queue.QueueTable;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps a replay from refusing a topic's sends. A backward reset or a new subscription adds
 * messages to the backlog that are already on disk. Such a backlog may exceed the quota until it
 * grows by an eighth of the quota above its minimum since then, so a stalled replay cannot fill the
 * disk. The state belongs to one term of leadership.
 */
final class ReplayAllowances {
  private static final int QUOTA_TO_GROWTH_RATIO = 8;

  private record TopicState(long minOffsetSum, long allowedBytes, boolean isExceeded) {}

  private final Map<Integer, TopicState> statesByTopicId = new TreeMap<>();
  private final Set<Integer> inheritedTopicIds = new TreeSet<>();

  /**
   * Reports that the previous leader accepted the topic's sends. If its first measurement exceeds
   * the quota, a replay is assumed to be running.
   */
  void inheritTopic(int topicId) {
    inheritedTopicIds.add(topicId);
  }

  /**
   * Records a topic's measurement, and returns whether it exceeds both the quota and the allowance.
   */
  boolean evaluateBacklog(int topicId, TopicMeasurement backlog, long quotaBytes) {
    TopicState previous = statesByTopicId.getOrDefault(topicId, new TopicState(0, 0, false));
    long backlogBytes = backlog.getTotalBytes();
    boolean startsReplay =
        (inheritedTopicIds.remove(topicId) && backlogBytes > quotaBytes)
            || (!previous.isExceeded() && backlog.getMinOffsetSum() < previous.minOffsetSum());
    long allowedBytes =
        startsReplay ? backlogBytes : Math.min(previous.allowedBytes(), backlogBytes);
    boolean isExceeded =
        backlogBytes > Math.max(quotaBytes, allowedBytes + quotaBytes / QUOTA_TO_GROWTH_RATIO);
    statesByTopicId.put(
        topicId, new TopicState(backlog.getMinOffsetSum(), allowedBytes, isExceeded));
    return isExceeded;
  }

  void removeDeletedTopics(QueueTable queues) {
    statesByTopicId.keySet().removeIf(topicId -> queues.findTopicById(topicId) == null);
  }
}
