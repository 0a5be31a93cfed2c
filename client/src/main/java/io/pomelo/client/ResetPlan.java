package io.pomelo.client;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.growth.UnconvertedQueues;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.ResetSubscriptionRequest;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * The offsets that a reset would commit.
 *
 * @param topic as of planning, so that the plan does not apply to a new topic with the same name
 */
public record ResetPlan(String consumerGroup, TopicMetadata topic, List<QueueReset> queues) {
  /** The change to one queue, identified by its index in the topic. */
  public record QueueReset(int queue, long committedOffset, long newOffset) {}

  /**
   * Returns the part of this plan for the queues with the given indexes, which must all be in it.
   */
  public ResetPlan selectQueues(Set<Integer> indexes) {
    Set<Integer> missingIndexes = new TreeSet<>(indexes);
    queues.forEach(reset -> missingIndexes.remove(reset.queue()));
    if (!missingIndexes.isEmpty()) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "the subscription to topic '" + topic.name() + "' has no queues " + missingIndexes);
    }
    return new ResetPlan(
        consumerGroup,
        topic,
        queues.stream().filter(reset -> indexes.contains(reset.queue())).toList());
  }

  /** Returns the request that applies this plan. Applications do not need it. */
  public ResetSubscriptionRequest toRequest(UUID operationId) {
    // The conversion of sealed queues changes offsets.
    UnconvertedQueues.checkNone(topic, "a reset");
    Map<Integer, HashRange> rangesByIndex = new HashMap<>();
    topic.listQueues().forEach(queue -> rangesByIndex.put(queue.index(), queue.hashRange()));
    List<ResetSubscriptionRequest.Target> targets = new ArrayList<>();
    for (QueueReset reset : queues) {
      HashRange range = rangesByIndex.remove(reset.queue());
      if (range == null || reset.newOffset() < 0) {
        throw new PomeloException(
            ErrorCode.INVALID_ARGUMENT,
            "%s repeats a queue, has a negative offset, or names no queue of topic '%s'"
                .formatted(reset, topic.name()));
      }
      targets.add(new ResetSubscriptionRequest.Target(range, reset.newOffset()));
    }
    return new ResetSubscriptionRequest(
        operationId, consumerGroup, topic.name(), topic.topicId(), topic.layoutVersion(), targets);
  }
}
