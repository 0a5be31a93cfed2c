package io.pomelo.broker.migration;

import io.pomelo.broker.consumer.state.AssignmentSuspensions.Suspension;
import io.pomelo.broker.consumer.state.GroupDirectory;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.state.SubscriptionRegistry;
import io.pomelo.broker.consumer.state.TopicQueues;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionHistory.Start;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Answers what a subscription's replicated state says about the predecessors of its queues. */
final class SuccessorProgress {
  private final int brokerGroupId;
  private final GroupState state;
  private final GroupDirectory directory;
  private final SubscriptionRegistry registry;
  private final QueueTable queueTable;

  SuccessorProgress(int brokerGroupId, GroupState state) {
    this.brokerGroupId = brokerGroupId;
    this.state = state;
    directory = state.getDirectory();
    registry = state.getRegistry();
    queueTable = state.getQueueTable();
  }

  /** Returns whether {@code StartAligner} may still move the group's progress in the queue back. */
  boolean awaitsAlignment(String consumerGroup, int queueId) {
    TopicQueues topic = directory.findTopicOfQueue(queueId);
    return topic != null
        && streamSuspensions(new SubscriptionId(consumerGroup, topic.getTopicId()))
            .anyMatch(Suspension::awaitsAlignment);
  }

  /**
   * Returns whether the group is known to have finished the queue's predecessors. During a
   * suspension they may already have moved back, and format version 2 has no suspensions.
   */
  boolean isHandoverComplete(String consumerGroup, int queueId) {
    TopicQueues topic = directory.findTopicOfQueue(queueId);
    if (topic == null || state.getFormatVersion() < FormatVersion.V3) {
      return false;
    }
    SubscriptionId id = new SubscriptionId(consumerGroup, topic.getTopicId());
    Subscription subscription = directory.findSubscription(id);
    return subscription != null
        && subscription.getProgress().isHandoverComplete(directory.getSlot(queueId))
        && streamSuspensions(id).findAny().isEmpty();
  }

  /** Returns whether the subscription has yet to finish a predecessor of an existing queue. */
  boolean awaitsPredecessors(Subscription subscription, int queueId) {
    TopicMetadata topic = Objects.requireNonNull(queueTable.findTopic(queueId));
    return !topic.sealedRanges().isEmpty()
        && !subscription.getProgress().isHandoverComplete(directory.getSlot(queueId))
        && topic.hasPredecessors(Objects.requireNonNull(topic.findQueue(brokerGroupId, queueId)));
  }

  /** Returns when the group's subscription to the queue began at the latest, or Long.MAX_VALUE. */
  long getLatestStartMs(String consumerGroup, int queueId) {
    TopicQueues topic = directory.findTopicOfQueue(queueId);
    if (topic == null) {
      return Long.MAX_VALUE;
    }
    SubscriptionHistory history =
        registry.getEntry(new SubscriptionId(consumerGroup, topic.getTopicId())).history();
    return history.hasCurrentStart() && history.start() == Start.LATEST
        ? history.createdMs()
        : Long.MAX_VALUE;
  }

  /**
   * Suspends a subscription for {@code StartAligner} if its start skips messages of a successor.
   */
  void requireAlignment(Subscription subscription, long commandPosition) {
    if (state.getFormatVersion() >= FormatVersion.V3
        && !listSkippedSuccessors(subscription).isEmpty()) {
      state.setSuspended(new Suspension(subscription.getId(), -commandPosition), true);
    }
  }

  /** Lists the queues that have a predecessor, and a watermark above 0. */
  List<QueueMetadata> listSkippedSuccessors(Subscription subscription) {
    TopicMetadata topic =
        Objects.requireNonNull(queueTable.findTopicById(subscription.getQueues().getTopicId()));
    return topic.sealedRanges().isEmpty()
        ? List.of()
        : topic.listQueues(brokerGroupId).stream()
            .filter(
                queue ->
                    subscription.getProgress().getWatermark(directory.getSlot(queue.queueId())) > 0)
            .filter(topic::hasPredecessors)
            .toList();
  }

  Stream<Suspension> streamSuspensions(SubscriptionId id) {
    return state.getSuspensions().stream()
        .filter(suspension -> suspension.subscription().equals(id));
  }
}
