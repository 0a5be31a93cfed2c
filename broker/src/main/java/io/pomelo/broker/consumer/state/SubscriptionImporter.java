package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.MovedSubscription.MovedQueue;
import io.pomelo.broker.consumer.state.SelfAssignment.QueueLock;
import io.pomelo.broker.shard.MovingShard;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.metadata.SubscriptionMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Adds the subscriptions of a moving shard, on its target. */
public final class SubscriptionImporter {
  private final GroupState state;
  private final GroupDirectory directory;
  private final MovingShard shard;
  private final boolean isUnsettled;
  private final long sourceClockLagMs;
  private final List<MovedSubscription> subscriptions;
  private final List<QueueFence> fences;

  /** Reads what {@link SubscriptionExporter#writeState} has written. */
  public SubscriptionImporter(GroupState state, MovingShard shard, ByteBuf source) {
    this.state = state;
    this.shard = shard;
    directory = state.getDirectory();
    byte status = source.readByte();
    boolean hasFences = status == SubscriptionExporter.SETTLED_WITH_FENCES;
    isUnsettled = status != 0 && !hasFences;
    sourceClockLagMs = source.readLong();
    subscriptions = Wire.readList(source, MovedSubscription::decode);
    fences = hasFences ? Wire.readList(source, QueueFence::decode) : List.of();
  }

  /** Throws a {@link PomeloException} if the shard must not be handed over with this state. */
  public void checkImport() {
    if (isUnsettled) {
      throw new PomeloException(
          ErrorCode.SUBSCRIPTION_CONFLICT, "a consumer joined just before the shard froze");
    }
    if (!fences.isEmpty() && state.getFormatVersion() < FormatVersion.V5) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE, "the target needs format version 5 for the fence of a split");
    }
    // Otherwise this group could not tell a new subscription from a deleted one.
    long tableVersion = state.getReconciler().getTable().version();
    if (subscriptions.stream().anyMatch(moved -> moved.createdVersion() > tableVersion)) {
      throw new PomeloException(
          ErrorCode.METADATA_STALE, "the target has not applied a subscription of the source");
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
  public boolean importState(long position) {
    state.getStarts().raiseClockLag(sourceClockLagMs);
    List<MovedSubscription> present =
        subscriptions.stream()
            .filter(moved -> !isDeleted(moved))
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
          startQueue(subscription, queue.targetQueueId());
        }
      }
    }
    present.forEach(moved -> importSubscription(moved, position));
    fences.forEach(this::importFence);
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

  /** The source did not know of {@code subscription}. Without metadata, it starts at offset 0. */
  private void startQueue(Subscription subscription, int queueId) {
    SubscriptionMetadata metadata = state.getReconciler().findMetadata(subscription.getId());
    if (metadata != null) {
      state.getStarts().startQueue(subscription, queueId, metadata);
    }
  }

  /** A subscription in use survives its deletion, as it would have in the source. */
  private boolean isDeleted(MovedSubscription moved) {
    SubscriptionMetadata metadata = state.getReconciler().findMetadata(moved.history().id());
    return moved.createdVersion() > 0
        && (metadata == null || metadata.createdVersion() != moved.createdVersion())
        && moved.memberIds().isEmpty()
        && moved.leases().isEmpty();
  }

  private void importSubscription(MovedSubscription moved, long position) {
    SubscriptionId id = moved.history().id();
    Subscription subscription = directory.findSubscription(id);
    if (subscription == null) {
      subscription = state.createSubscription(id, StartPosition.EARLIEST);
      SubscriptionHistory merged =
          state.getRegistry().getEntry(id).history().mergeWith(moved.history());
      state.getRegistry().putHistory(merged.isLive() ? merged : moved.history(), 0);
      state.getReconciler().findRefusedSubscription(id.topicId());
    }
    if (moved.wasLastMemberUpToDate()) {
      subscription.markLastMemberUpToDate();
    }
    // An expiry that was computed without these watermarks must not take effect.
    directory.incrementSubscriptionVersion(id.topicId());
    List<Integer> slots = new ArrayList<>();
    for (MovedQueue queue : moved.queues()) {
      if (isQueueOf(id, queue.queueId())) {
        importQueue(subscription, queue, position);
        slots.add(directory.getSlot(queue.queueId()));
      }
    }
    var _ = state.getStarts().removeIfComplete(subscription);
    for (KeyLease lease : moved.leases()) {
      state.getKeyLeases().importLease(subscription, lease, position);
    }
    state.getReconciler().restartIfRecreated(subscription, moved, slots);
    if (subscription.getMembers().isEmpty()
        && !subscription.getSelfAssignment().hasLocks(directory.getExpiredLockPosition())) {
      addMembers(subscription, moved);
    }
  }

  private void importQueue(Subscription subscription, MovedQueue queue, long position) {
    int queueId = queue.queueId();
    subscription.setProgressWithinLimit(directory.getSlot(queueId), queue.progress());
    SelfAssignment assignment = subscription.getSelfAssignment();
    assignment.markStarted(queueId);
    if (queue.isUnstarted()) {
      assignment.markUnstarted(queueId);
    }
    if (queue.change() != null) {
      assignment.setChange(queueId, queue.change().withImportPosition(position));
    }
    assignment.setSeek(queueId, queue.seek());
    if (queue.lock() != null) {
      assignment.setLock(
          queueId, new QueueLock(queue.lock().holderId(), queue.lock().sequence(), position));
    }
  }

  private void importFence(QueueFence moved) {
    Subscription subscription = directory.findSubscription(moved.subscription());
    if (subscription != null && isQueueOf(moved.subscription(), moved.queueId())) {
      subscription.getSelfAssignment().getFencesByQueueId().put(moved.queueId(), moved.fence());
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
