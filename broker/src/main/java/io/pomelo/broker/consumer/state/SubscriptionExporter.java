package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.MovedSubscription.MovedQueue;
import io.pomelo.broker.consumer.state.SelfAssignment.SplitFence;
import io.pomelo.broker.shard.MovingShard;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.SubscriptionMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the subscriptions of a moving shard, on its source. */
public final class SubscriptionExporter {
  /**
   * The first byte of an export that ends with fences. Release 0.4.0 reads it as the boolean of an
   * unsettled export, and refuses the handover.
   */
  static final byte SETTLED_WITH_FENCES = 2;

  private final GroupState state;
  private final GroupDirectory directory;
  private final Map<Subscription, List<MovingShard.Queue>> queuesBySubscription =
      new LinkedHashMap<>();

  public SubscriptionExporter(GroupState state, MovingShard shard) {
    this.state = state;
    directory = state.getDirectory();
    for (MovingShard.Queue queue : shard.queues()) {
      TopicQueues topic = directory.findTopicOfQueue(queue.sourceQueueId());
      if (topic != null) {
        topic
            .getSubscriptions()
            .forEach(
                subscription ->
                    queuesBySubscription
                        .computeIfAbsent(subscription, _ -> new ArrayList<>())
                        .add(queue));
      }
    }
  }

  /** Names a subscription whose state has to settle here first, and the cause, or returns null. */
  public @Nullable String findUnsettledState() {
    for (var entry : queuesBySubscription.entrySet()) {
      String cause = findUnsettledCause(entry.getKey(), entry.getValue());
      if (cause != null) {
        return describeSubscription(entry.getKey()) + " " + cause;
      }
    }
    return null;
  }

  /** Returns whether a client of release 0.3 could be assigned one of the shard's queues. */
  public boolean hasOldMembers() {
    return queuesBySubscription.keySet().stream()
        .flatMap(subscription -> subscription.getMembers().stream())
        .anyMatch(member -> !member.obeysKeyLeases());
  }

  /**
   * Returns a subscription in which such a client, which would never end a lease in the target,
   * owns a queue, or null.
   */
  public @Nullable Subscription findOldOwner(boolean onlyRevoked) {
    return queuesBySubscription.entrySet().stream()
        .filter(
            entry -> {
              OwnershipTable ownership = entry.getKey().getOwnership();
              return streamSlots(entry.getValue())
                  .filter(slot -> !onlyRevoked || ownership.isRevoked(slot))
                  .map(ownership::findOwner)
                  .anyMatch(owner -> owner != null && !owner.obeysKeyLeases());
            })
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  public String describeSubscription(Subscription subscription) {
    return "consumer group '%s' of topic '%s'"
        .formatted(
            subscription.getId().consumerGroup(),
            state.getTopicName(subscription.getId().topicId()));
  }

  /** Writes what {@link SubscriptionImporter} reads. */
  public void writeState(ByteBuf target) {
    List<QueueFence> fences = exportFences();
    boolean isUnsettled =
        findUnsettledState() != null || findOldOwner(/* onlyRevoked= */ false) != null;
    boolean hasFences = !isUnsettled && !fences.isEmpty();
    if (hasFences) {
      target.writeByte(SETTLED_WITH_FENCES);
    } else {
      target.writeBoolean(isUnsettled);
    }
    target.writeLong(state.getStarts().getClockLagMs());
    Wire.writeList(
        target,
        queuesBySubscription.entrySet().stream()
            .map(entry -> exportSubscription(entry.getKey(), entry.getValue()))
            .toList());
    if (hasFences) {
      Wire.writeList(target, fences);
    }
  }

  /** Detaches, during the apply of the handover, the fences whose parents leave this group. */
  public void detachFences() {
    if (state.getFormatVersion() >= FormatVersion.V5) {
      queuesBySubscription.forEach(
          (subscription, queues) -> {
            for (QueueFence affected : listAffectedFences(subscription, queues)) {
              subscription
                  .getSelfAssignment()
                  .getFencesByQueueId()
                  .put(affected.queueId(), detachFence(subscription, affected.fence()));
            }
          });
    }
  }

  private @Nullable String findUnsettledCause(
      Subscription subscription, List<MovingShard.Queue> queues) {
    if (state.getRegistry().getProvisionalIds().contains(subscription.getId())
        || state.getSuspensions().stream()
            .anyMatch(suspension -> suspension.subscription().equals(subscription.getId()))
        || state.getStarts().findStart(subscription.getId()) != null) {
      return "has not completed its start or reset";
    }
    // The topic would count as imported once it has left this group.
    if (state.getReconciler().getTable().importingGroupIds().contains(state.getBrokerGroupId())) {
      return "is being registered with the controller";
    }
    if (listLeases(subscription, queues).stream().anyMatch(lease -> !lease.isConfirmed())) {
      return "has a member that has not stopped a split or moved queue";
    }
    return state.getFormatVersion() < FormatVersion.V5
            && !listAffectedFences(subscription, queues).isEmpty()
        ? "has an orderly consumer with messages from before a split; wait for it, or run 'pomelo cluster finalize-upgrade'"
        : null;
  }

  /** Lists the fences in force that have their queue or their parent in {@code queues}. */
  private List<QueueFence> listAffectedFences(
      Subscription subscription, List<MovingShard.Queue> queues) {
    Set<Integer> queueIds =
        queues.stream().map(MovingShard.Queue::sourceQueueId).collect(Collectors.toSet());
    return subscription.getSelfAssignment().getFencesByQueueId().entrySet().stream()
        .filter(
            fence ->
                queueIds.contains(fence.getKey())
                    || queueIds.contains(fence.getValue().parentQueueId()))
        .filter(fence -> directory.findFence(subscription, fence.getKey()) != null)
        .map(fence -> new QueueFence(subscription.getId(), fence.getKey(), fence.getValue()))
        .toList();
  }

  /** Returns the fences of the moving queues, under their ids in the target. */
  private List<QueueFence> exportFences() {
    List<QueueFence> fences = new ArrayList<>();
    queuesBySubscription.forEach(
        (subscription, queues) -> {
          for (MovingShard.Queue queue : queues) {
            SplitFence fence = directory.findFence(subscription, queue.sourceQueueId());
            if (fence != null) {
              fences.add(
                  new QueueFence(
                      subscription.getId(),
                      queue.targetQueueId(),
                      detachFence(subscription, fence)));
            }
          }
        });
    return fences;
  }

  private SplitFence detachFence(Subscription subscription, SplitFence fence) {
    if (fence.isDetached()) {
      return fence;
    }
    TopicMetadata topic =
        Objects.requireNonNull(state.getQueueTable().findTopicById(subscription.getId().topicId()));
    return fence.withParentIndex(
        Objects.requireNonNull(topic.findQueue(state.getBrokerGroupId(), fence.parentQueueId()))
            .index());
  }

  private MovedSubscription exportSubscription(
      Subscription subscription, List<MovingShard.Queue> queues) {
    List<KeyLease> leases = new ArrayList<>(listLeases(subscription, queues));
    List<MovedQueue> movedQueues = new ArrayList<>();
    SelfAssignment assignment = subscription.getSelfAssignment();
    for (MovingShard.Queue queue : queues) {
      int queueId = queue.sourceQueueId();
      int slot = directory.getSlot(queueId);
      if (subscription.getOwnership().findOwner(slot) != null) {
        leases.add(state.getKeyLeases().createLease(subscription, slot));
      }
      movedQueues.add(
          new MovedQueue(
              queue.targetQueueId(),
              subscription.getProgress().getProgress(slot),
              assignment.isUnstarted(queueId),
              assignment.findChange(queueId),
              assignment.findSeek(queueId),
              MovedSubscription.MovedLock.from(
                  assignment.findLock(queueId, directory.getExpiredLockPosition()))));
    }
    SubscriptionMetadata metadata = state.getReconciler().findMetadata(subscription.getId());
    return new MovedSubscription(
        state.getRegistry().getEntry(subscription.getId()).history(),
        metadata == null ? 0 : metadata.createdVersion(),
        subscription.getTagFilter().getTags(),
        subscription.getConditionHash(),
        subscription.getMembers().stream()
            .filter(member -> member.obeysKeyLeases() && !member.isSuspended())
            .map(Member::getMemberId)
            .toList(),
        movedQueues,
        leases,
        subscription.wasLastMemberUpToDate());
  }

  private List<KeyLease> listLeases(Subscription subscription, List<MovingShard.Queue> queues) {
    Map<Integer, List<KeyLease>> leasesBySlot = subscription.groupKeyLeasesBySlot();
    return streamSlots(queues)
        .flatMap(slot -> leasesBySlot.getOrDefault(slot, List.of()).stream())
        .distinct()
        .toList();
  }

  private Stream<Integer> streamSlots(List<MovingShard.Queue> queues) {
    return queues.stream().map(queue -> directory.getSlot(queue.sourceQueueId()));
  }
}
