package io.pomelo.broker.consumer.group;

import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;

/**
 * The queues that a subscribed topic has in this broker group, and its subscriptions. A queue's
 * <em>slot</em> is its index among those queues, and indexes each subscription's arrays.
 */
final class TopicQueues {
  private final int topicId;
  private final int[] queueIds;
  private final int precedingQueueCount;
  private final List<Subscription> subscriptions = new ArrayList<>();

  TopicQueues(TopicMetadata topic, int groupId) {
    topicId = topic.topicId();
    queueIds = topic.listQueues(groupId).stream().mapToInt(QueueMetadata::queueId).toArray();
    precedingQueueCount =
        topic.queueRanges().stream()
            .filter(range -> range.groupId() < groupId)
            .mapToInt(QueueRange::queueCount)
            .sum();
  }

  int getTopicId() {
    return topicId;
  }

  int getSlotCount() {
    return queueIds.length;
  }

  int getQueueId(int slot) {
    return queueIds[slot];
  }

  /** Returns the number of the topic's queues in broker groups with lower ids. */
  int getPrecedingQueueCount() {
    return precedingQueueCount;
  }

  /** Returns the mutable list of subscriptions. */
  List<Subscription> getSubscriptions() {
    return subscriptions;
  }
}
