package io.pomelo.broker.migration;

import io.pomelo.broker.consumer.state.GroupDirectory;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.SelfAssignment;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesRequest.Handover;
import io.pomelo.protocol.consumer.LockQueuesRequest.Successor;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides, in apply, whether a queue with predecessors or successors may be locked. */
final class SuccessorLocks {
  private final BrokerContext context;
  private final QueueTable queueTable;
  private final GroupDirectory directory;
  private final SuccessorProgress successors;

  SuccessorLocks(BrokerContext context, GroupState state, SuccessorProgress successors) {
    this.context = context;
    this.successors = successors;
    queueTable = state.getQueueTable();
    directory = state.getDirectory();
  }

  /** Returns whether the predecessors' progress allows the lock, and stores a completion. */
  boolean admitSuccessor(
      Subscription subscription, LockQueuesRequest request, Successor successor) {
    int queueId = successor.queueId();
    SubscriptionId id = subscription.getId();
    boolean isRenewal =
        findLock(subscription, queueId) != null
            && !subscription.getSelfAssignment().isReset(queueId);
    // During a suspension, a reset may have reached this queue, but not yet its predecessors.
    if (!isRenewal && successors.streamSuspensions(id).findAny().isPresent()) {
      return false;
    }
    boolean isCurrent =
        directory.getVersionsByTopicId().getOrDefault(id.topicId(), 0L)
            <= request.subscriptionVersion();
    int slot = directory.getSlot(queueId);
    if (isCurrent && successor.handover() == Handover.COMPLETE) {
      subscription.getProgress().setHandoverComplete(slot, true);
    }
    return switch (successor.handover()) {
      case UNCHECKED -> subscription.getProgress().isHandoverComplete(slot);
      case PENDING_KEYS -> isRenewal;
      case HELD_KEYS, COMPLETE -> isRenewal || isCurrent;
    };
  }

  /** The holder of a successor's lock runs its old buffer until it has confirmed the reset. */
  boolean awaitsSuccessorRelease(Subscription subscription, int queueId) {
    SelfAssignment assignment = subscription.getSelfAssignment();
    if (!assignment.isReset(queueId)) {
      return false;
    }
    TopicMetadata topic = Objects.requireNonNull(queueTable.findTopic(queueId));
    QueueMetadata queue = topic.findQueue(context.groupId(), queueId);
    return queue != null
        && queue.isSealed()
        && topic.listQueues(context.groupId()).stream()
            .anyMatch(
                other ->
                    other.openedVersion() > queue.openedVersion()
                        && other.hashRange().findOverlap(queue.hashRange()) != null
                        && assignment.isReset(other.queueId())
                        && findLock(subscription, other.queueId()) != null);
  }

  private SelfAssignment.@Nullable QueueLock findLock(Subscription subscription, int queueId) {
    return subscription.getSelfAssignment().findLock(queueId, directory.getExpiredLockPosition());
  }
}
