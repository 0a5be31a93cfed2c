package io.pomelo.client;

import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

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
}
