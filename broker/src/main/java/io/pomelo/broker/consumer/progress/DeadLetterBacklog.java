package io.pomelo.broker.consumer.progress;

import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.state.SubscriptionSummary;
import io.pomelo.broker.consumer.state.TopicQueues;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The dead letters that {@link SubscriptionId#RESOLVING_GROUP} has not acknowledged. That group
 * counts as subscribed to every dead-letter topic, so retention keeps them before the first
 * resolution too, and after its subscription is deleted.
 */
public final class DeadLetterBacklog {
  private static final QueueProgress NO_PROGRESS = new QueueProgress(0, List.of());

  private final QueueTable queueTable;
  private final int brokerGroupId;
  private final GroupState state;

  /**
   * No consumer skips the letters that a {@code drop} policy or an earlier version has expired, so
   * they must count as resolved.
   */
  private final ExpiredOffsets expiredOffsets;

  public DeadLetterBacklog(
      QueueTable queueTable, int brokerGroupId, GroupState state, ExpiredOffsets expiredOffsets) {
    this.expiredOffsets = expiredOffsets;
    this.queueTable = queueTable;
    this.brokerGroupId = brokerGroupId;
    this.state = state;
  }

  public boolean isDeadLetterQueue(int queueId) {
    TopicMetadata topic = queueTable.findTopic(queueId);
    return topic != null && TopicNames.isDeadLetterTopic(topic.name());
  }

  /**
   * Returns the lowest offset of a dead-letter queue that is unresolved, or that another
   * subscription needs.
   */
  public long getLowestNeededOffset(int queueId) {
    long offset = getResolvedOffsets(queueId).watermark();
    Subscription slowest = findSlowestReader(queueId);
    return slowest == null ? offset : Math.min(offset, getWatermark(slowest, queueId));
  }

  /** Returns the subscription that determines {@link #getLowestNeededOffset}. */
  public SubscriptionSummary getSlowestSubscription(int queueId) {
    Subscription slowest = findSlowestReader(queueId);
    return slowest != null
            && getWatermark(slowest, queueId) < getResolvedOffsets(queueId).watermark()
        ? new SubscriptionSummary(slowest.getGroup().getName(), !slowest.getMembers().isEmpty())
        : new SubscriptionSummary(SubscriptionId.RESOLVING_GROUP, /* hasMembers= */ false);
  }

  /** Returns the number of unresolved dead letters of each consumer group that has such a topic. */
  public Map<String, Long> countUnresolved() {
    Map<String, Long> countsByConsumerGroup = new TreeMap<>();
    for (TopicMetadata topic : queueTable.getMetadata().listTopics()) {
      if (TopicNames.isDeadLetterTopic(topic.name())) {
        countsByConsumerGroup.put(
            Objects.requireNonNull(TopicNames.findConsumerGroup(topic.name())),
            topic.listQueues(brokerGroupId).stream()
                .mapToLong(queue -> countUnresolved(queue.queueId()))
                .sum());
      }
    }
    return countsByConsumerGroup;
  }

  private long countUnresolved(int queueId) {
    return expiredOffsets.countUnacknowledged(queueId, getResolvedOffsets(queueId));
  }

  private @Nullable Subscription findSlowestReader(int queueId) {
    TopicQueues topic = state.getDirectory().findTopicOfQueue(queueId);
    return topic == null
        ? null
        : topic.getSubscriptions().stream()
            .filter(
                subscription ->
                    !subscription.getGroup().getName().equals(SubscriptionId.RESOLVING_GROUP))
            .min(Comparator.comparingLong(subscription -> getWatermark(subscription, queueId)))
            .orElse(null);
  }

  private long getWatermark(Subscription subscription, int queueId) {
    return subscription.getProgress().getWatermark(state.getDirectory().getSlot(queueId));
  }

  private QueueProgress getResolvedOffsets(int queueId) {
    QueueProgress progress =
        Objects.requireNonNullElse(
            state.findProgress(SubscriptionId.RESOLVING_GROUP, queueId), NO_PROGRESS);
    return progress.mergeWith(
        new QueueProgress(
            expiredOffsets.skipExpiredOffsets(queueId, progress.watermark()), List.of()));
  }
}
