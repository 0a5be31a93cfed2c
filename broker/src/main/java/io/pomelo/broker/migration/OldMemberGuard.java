package io.pomelo.broker.migration;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.GroupDirectory;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.raft.machine.Proposer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps the consumers of release 0.3 out of the queues whose predecessors are unfinished, while the
 * sealed queues are converted. Such a consumer waits for predecessors by itself, and takes one that
 * leaves its metadata for finished, so it would reorder the keys of a gathered or merged one.
 */
final class OldMemberGuard {
  private static final long SCAN_INTERVAL_MS = 200;

  /**
   * Marks the predecessors of {@code queueIds} as finished, unless the subscription has changed
   * since {@code subscriptionVersion}, and then assigns its queues again.
   */
  record Completion(SubscriptionId id, long subscriptionVersion, List<Integer> queueIds)
      implements Encodable {
    static Completion decode(ByteBuf source) {
      return new Completion(
          SubscriptionId.decode(source),
          source.readLong(),
          Wire.readList(source, Wire::readVarInt));
    }

    @Override
    public void encode(ByteBuf target) {
      id.encode(target);
      Wire.writeList(target.writeLong(subscriptionVersion), queueIds, Wire::writeVarInt);
    }

    void proposeTo(Proposer proposer) {
      proposer.proposeCommand(CommandType.COMPLETE_UNOWNED_HANDOVERS, this);
    }
  }

  private final BrokerContext context;
  private final GroupState state;
  private final GroupDirectory directory;
  private final SuccessorProgress successors;
  private final SuccessorGate gate;
  private long nextScanMs = Long.MIN_VALUE;

  OldMemberGuard(
      BrokerContext context, GroupState state, SuccessorProgress successors, SuccessorGate gate) {
    this.context = context;
    this.state = state;
    this.successors = successors;
    this.gate = gate;
    directory = state.getDirectory();
    context
        .dispatcher()
        .registerCommandHandler(CommandType.COMPLETE_UNOWNED_HANDOVERS, this::applyCompletion);
  }

  boolean excludesOldMembers(Subscription subscription, int queueId) {
    return state.getQueueTable().getMetadata().getShards().isEnabled()
        && successors.awaitsPredecessors(subscription, queueId);
  }

  /** On the leader, revokes the excluded queues, and has the gate ask their predecessors. */
  void poll() {
    long nowMs = context.clock().getMonotonicMs();
    if (nowMs < nextScanMs) {
      return;
    }
    nextScanMs = nowMs + SCAN_INTERVAL_MS;
    for (Subscription subscription : listGuardedSubscriptions()) {
      int[] slots = streamExcludedSlots(subscription).toArray();
      if (slots.length > 0) {
        gate.requestRound(subscription.getId());
      }
      if (Arrays.stream(slots)
          .anyMatch(
              slot ->
                  hasOldOwner(subscription, slot)
                      && !subscription.getOwnership().isRevoked(slot))) {
        new Completion(subscription.getId(), 0, List.of()).proposeTo(context.proposer());
      }
    }
  }

  /** Returns the subscriptions for whose release of an excluded queue the conversion must wait. */
  List<GrowthWait> listWaits() {
    return listGuardedSubscriptions().stream()
        .filter(this::hasExcludedOwner)
        .limit(GroupReport.MAX_WAITS)
        .map(
            subscription ->
                new GrowthWait(
                    context.groupId(),
                    GrowthWait.Cause.SEALED_QUEUES,
                    state.getTopicName(subscription.getId().topicId()),
                    "the conversion of sealed queues waits until a release 0.3 consumer of consumer group '%s' has ended its running calls in their successors"
                        .formatted(subscription.getId().consumerGroup())))
        .toList();
  }

  /** Returns whether {@link #listWaits} concerns the topic. Apply may depend on the result. */
  boolean hasExcludedOwner(int topicId) {
    return listGuardedSubscriptions().stream()
        .anyMatch(
            subscription ->
                subscription.getId().topicId() == topicId && hasExcludedOwner(subscription));
  }

  private boolean hasExcludedOwner(Subscription subscription) {
    return streamExcludedSlots(subscription).anyMatch(slot -> hasOldOwner(subscription, slot));
  }

  private List<Subscription> listGuardedSubscriptions() {
    if (!state.getQueueTable().getMetadata().getShards().isEnabled()) {
      return List.of();
    }
    return state.getMembers().stream()
        .filter(member -> !member.obeysKeyLeases())
        .flatMap(member -> member.getSubscriptions().stream())
        .distinct()
        .filter(this::hasSealedQueues)
        .toList();
  }

  private boolean hasSealedQueues(Subscription subscription) {
    TopicMetadata topic = state.getQueueTable().findTopicById(subscription.getId().topicId());
    return topic != null && !topic.sealedRanges().isEmpty();
  }

  private IntStream streamExcludedSlots(Subscription subscription) {
    return IntStream.range(0, subscription.getQueues().getSlotCount())
        .filter(
            slot -> excludesOldMembers(subscription, subscription.getQueues().getQueueId(slot)));
  }

  private static boolean hasOldOwner(Subscription subscription, int slot) {
    Member owner = subscription.getOwnership().findOwner(slot);
    return owner != null && !owner.obeysKeyLeases();
  }

  private boolean applyCompletion(Command command) {
    Completion completion = Completion.decode(command.body());
    Subscription subscription = directory.findSubscription(completion.id());
    if (subscription == null) {
      return true;
    }
    if (directory.getVersionsByTopicId().getOrDefault(completion.id().topicId(), 0L)
            <= completion.subscriptionVersion()
        && successors.streamSuspensions(completion.id()).findAny().isEmpty()) {
      for (int queueId : completion.queueIds()) {
        if (subscription.getQueues().equals(directory.findTopicOfQueue(queueId))) {
          subscription.getProgress().setHandoverComplete(directory.getSlot(queueId), true);
        }
      }
    }
    state.rebalanceQueues(subscription);
    return true;
  }
}
