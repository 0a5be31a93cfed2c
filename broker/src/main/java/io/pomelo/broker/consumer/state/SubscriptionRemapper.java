package io.pomelo.broker.consumer.state;

import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.inspection.SubscriptionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Carries a topic's subscriptions across a merge of queues. */
public final class SubscriptionRemapper {
  /** The offsets that a merged queue has from the queue {@code sourceId}, which may be itself. */
  public record Segment(int sourceId, OffsetMapping mapping) {}

  private final GroupState state;
  private final GroupDirectory directory;
  private final int topicId;

  public SubscriptionRemapper(GroupState state, int topicId) {
    this.state = state;
    this.topicId = topicId;
    directory = state.getDirectory();
  }

  /** Returns a consumer group whose progress in the topic is not final yet. */
  public Optional<String> findUnsettledGroup() {
    return Stream.concat(
            state.getSuspensions().stream().map(suspension -> suspension.subscription()),
            state.getRegistry().getProvisionalIds().stream())
        .filter(id -> id.topicId() == topicId)
        .map(SubscriptionId::consumerGroup)
        .findFirst();
  }

  /**
   * Returns a consumer group that has locked one of {@code queueIds}, and not committed all of it.
   * Its buffer would overlap the same messages in the merged queue.
   */
  public Optional<String> findLockingGroup(List<Integer> queueIds) {
    return listSubscriptions().stream()
        .filter(
            subscription ->
                queueIds.stream().anyMatch(queueId -> isLockedWithBacklog(subscription, queueId)))
        .map(subscription -> subscription.getGroup().getName())
        .findFirst();
  }

  /**
   * Returns whether the holder of a lease has yet to stop an assignment of one of {@code queueIds}.
   */
  public boolean hasUnconfirmedLease(IntPredicate queueIds) {
    return listSubscriptions().stream()
        .flatMap(subscription -> subscription.listKeyLeases().stream())
        .anyMatch(
            lease ->
                !lease.isConfirmed()
                    && lease.assignment().groupId() == state.getBrokerGroupId()
                    && queueIds.test(lease.assignment().queueId()));
  }

  /**
   * Maps all progress, during apply, and replaces the sources' assignments by key leases.
   *
   * @param segmentsByTargetId each target's segments are contiguous, and ascend. A target without
   *     segments keeps its offsets
   */
  public void remapSubscriptions(Map<Integer, List<Segment>> segmentsByTargetId) {
    Map<Integer, List<OffsetMapping>> mappingsBySourceId = new TreeMap<>();
    segmentsByTargetId.values().stream()
        .flatMap(List::stream)
        .forEach(
            segment ->
                mappingsBySourceId
                    .computeIfAbsent(segment.sourceId(), _ -> new ArrayList<>())
                    .add(segment.mapping()));
    for (Subscription subscription : listSubscriptions()) {
      mappingsBySourceId.forEach(
          (sourceId, mappings) -> convertAssignment(subscription, sourceId, mappings));
      segmentsByTargetId.forEach(
          (targetId, segments) -> remapTarget(subscription, targetId, segments));
      mappingsBySourceId.keySet().stream()
          .filter(sourceId -> !segmentsByTargetId.containsKey(sourceId))
          .forEach(
              sourceId ->
                  subscription.raiseWatermark(
                      directory.getSlot(sourceId), state.getIndexStore().getEndOffset(sourceId)));
      subscription.getMembers().forEach(state.getAssigner()::markChanged);
      state.getAssigner().rebalanceQueues(subscription);
    }
    // An expiry that was computed from the old offsets must not take effect.
    directory.incrementSubscriptionVersion(topicId);
    state.publishChanges();
  }

  private void convertAssignment(
      Subscription subscription, int sourceId, List<OffsetMapping> mappings) {
    int slot = directory.getSlot(sourceId);
    if (subscription.getOwnership().findOwner(slot) != null) {
      subscription.putKeyLease(
          state.getKeyLeases().createLease(subscription, slot).withMappings(mappings));
      state.endAssignment(subscription, slot);
    }
  }

  private void remapTarget(Subscription subscription, int targetId, List<Segment> segments) {
    SelfAssignment assignment = subscription.getSelfAssignment();
    int slot = directory.getSlot(targetId);
    if (segments.stream().anyMatch(segment -> !assignment.isUnstarted(segment.sourceId()))) {
      OffsetMapping first = segments.getFirst().mapping();
      QueueProgress progress = new QueueProgress(first.startOffset() + first.shift(), List.of());
      for (Segment segment : segments) {
        progress =
            progress.mergeWith(
                segment
                    .mapping()
                    .mapProgress(
                        subscription
                            .getProgress()
                            .getProgress(directory.getSlot(segment.sourceId()))));
      }
      subscription.setProgressWithinLimit(slot, progress);
      // A consumer that keeps its offset in memory must load the new one.
      assignment.markReset(targetId);
    }
    subscription.getProgress().setHandoverComplete(slot, true);
  }

  private boolean isLockedWithBacklog(Subscription subscription, int queueId) {
    return subscription.getSelfAssignment().findLock(queueId, directory.getExpiredLockPosition())
            != null
        && subscription.getProgress().getWatermark(directory.getSlot(queueId))
            < state.getIndexStore().getEndOffset(queueId);
  }

  private List<Subscription> listSubscriptions() {
    TopicQueues topic = directory.findTopic(topicId);
    return topic == null ? List.of() : topic.getSubscriptions();
  }
}
