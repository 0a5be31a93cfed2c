package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.MovedSubscription.MovedQueue;
import io.pomelo.broker.consumer.state.SelfAssignment.QueueLock;
import io.pomelo.broker.shard.MovingShard;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Adds the subscriptions of a moving shard, on its target. */
public final class SubscriptionImporter {
  /** A consumer waits longer than this for a group before it starts without it. */
  private static final long MAX_PENDING_START_MS = 1000;

  private final GroupState state;
  private final GroupDirectory directory;
  private final MovingShard shard;
  private final boolean isUnsettled;
  private final List<MovedSubscription> subscriptions;

  /** Reads what {@link SubscriptionExporter#writeState} has written. */
  public SubscriptionImporter(GroupState state, MovingShard shard, ByteBuf source) {
    this.state = state;
    this.shard = shard;
    directory = state.getDirectory();
    isUnsettled = source.readBoolean();
    subscriptions = Wire.readList(source, MovedSubscription::decode);
  }

  /** Throws a {@link PomeloException} if the shard must not be handed over with this state. */
  public void checkImport() {
    if (isUnsettled) {
      throw new PomeloException(
          ErrorCode.SUBSCRIPTION_CONFLICT, "a consumer joined just before the shard froze");
    }
    state
        .getQueueTable()
        .getMemory()
        .checkGrowth(
            MemoryUse.SUBSCRIPTIONS,
            subscriptions.stream()
                .mapToLong(
                    moved ->
                        directory.findSubscription(moved.history().id()) == null
                            ? ConsumerMemory.computeSubscriptionBytes(moved.queues().size())
                                + ConsumerMemory.computeTagBytes(moved.tags())
                            : (long) moved.queues().size() * ConsumerMemory.SUBSCRIBED_QUEUE_BYTES)
                .sum());
  }

  /** Applies the state in the command at {@code position}, and returns whether it has locks. */
  public boolean importState(long position, long timestampMs) {
    List<MovedSubscription> present =
        subscriptions.stream()
            .filter(
                moved ->
                    moved.queues().stream()
                        .anyMatch(queue -> isQueueOf(moved.history().id(), queue.queueId())))
            .toList();
    Set<SubscriptionId> movedIds =
        present.stream().map(moved -> moved.history().id()).collect(Collectors.toSet());
    for (MovingShard.Queue queue : shard.queues()) {
      TopicQueues topic = directory.findTopicOfQueue(queue.targetQueueId());
      for (Subscription subscription :
          topic == null ? List.<Subscription>of() : topic.getSubscriptions()) {
        // The new layout has assigned the queue, within this command.
        state.endAssignment(subscription, directory.getSlot(queue.targetQueueId()));
        if (!movedIds.contains(subscription.getId())) {
          startQueue(subscription, queue.targetQueueId(), timestampMs);
        }
      }
    }
    present.forEach(moved -> importSubscription(moved, position));
    shard.queues().stream()
        .map(queue -> directory.findTopicOfQueue(queue.targetQueueId()))
        .filter(Objects::nonNull)
        .distinct()
        .flatMap(topic -> topic.getSubscriptions().stream())
        .forEach(state.getAssigner()::rebalanceQueues);
    state.publishChanges();
    return present.stream()
        .flatMap(moved -> moved.queues().stream())
        .anyMatch(queue -> queue.lock() != null);
  }

  /**
   * The source did not know of {@code subscription}. If its start at the latest is still waiting
   * for the source, all messages precede it. Otherwise only offset 0 is certain to skip nothing.
   */
  private void startQueue(Subscription subscription, int queueId, long timestampMs) {
    SubscriptionHistory history = state.getRegistry().getEntry(subscription.getId()).history();
    if (!history.hasCurrentStart() || timestampMs - history.createdMs() > MAX_PENDING_START_MS) {
      return;
    }
    if (history.start() == SubscriptionHistory.Start.LATEST) {
      subscription.raiseWatermark(
          directory.getSlot(queueId), state.getIndexStore().getEndOffset(queueId));
    } else if (history.start() == SubscriptionHistory.Start.CHOSEN_BY_CLIENT) {
      subscription.getSelfAssignment().markUnstarted(queueId);
    }
  }

  private void importSubscription(MovedSubscription moved, long position) {
    SubscriptionId id = moved.history().id();
    Subscription subscription = directory.findSubscription(id);
    if (subscription == null) {
      subscription = state.createSubscription(id, StartPosition.EARLIEST);
      SubscriptionHistory merged =
          state.getRegistry().getEntry(id).history().mergeWith(moved.history());
      state.getRegistry().putHistory(merged.isLive() ? merged : moved.history(), 0);
    }
    // An expiry that was computed without these watermarks must not take effect.
    directory.incrementSubscriptionVersion(id.topicId());
    for (MovedQueue queue : moved.queues()) {
      if (isQueueOf(id, queue.queueId())) {
        importQueue(subscription, queue, position);
      }
    }
    for (KeyLease lease : moved.leases()) {
      state.getKeyLeases().importLease(subscription, lease, position);
    }
    if (subscription.getMembers().isEmpty()
        && !subscription.getSelfAssignment().hasLocks(directory.getExpiredLockPosition())) {
      addMembers(subscription, moved);
    }
  }

  private void importQueue(Subscription subscription, MovedQueue queue, long position) {
    int queueId = queue.queueId();
    subscription.setProgressWithinLimit(directory.getSlot(queueId), queue.progress());
    SelfAssignment assignment = subscription.getSelfAssignment();
    if (queue.isUnstarted()) {
      assignment.markUnstarted(queueId);
    }
    if (queue.change() != null) {
      assignment.setChange(queueId, queue.change().withImportPosition(position));
    }
    if (queue.lock() != null) {
      assignment.setLock(
          queueId, new QueueLock(queue.lock().holderId(), queue.lock().sequence(), position));
    }
  }

  /**
   * Adds the source's members that have joined this group ahead, so that they share the queues at
   * once.
   */
  private static void addMembers(Subscription subscription, MovedSubscription moved) {
    subscription.setFilters(TagFilter.of(moved.tags()), moved.conditionHash());
    for (long memberId : moved.memberIds()) {
      Member member = subscription.getGroup().findMember(memberId);
      if (member != null) {
        subscription.addMember(member);
      }
    }
  }

  private boolean isQueueOf(SubscriptionId id, int queueId) {
    TopicMetadata topic = state.getQueueTable().findTopic(queueId);
    return topic != null && topic.topicId() == id.topicId();
  }
}
