package io.pomelo.broker.consumer.state;

import io.pomelo.broker.core.ShardFreeze;
import io.pomelo.protocol.FormatVersion;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Divides each subscription's queues among its members. It runs during apply, so its decisions are
 * part of the log format: another algorithm needs new command types.
 *
 * <p>A topic's queues, in broker group order, are counted off round-robin over the members, in
 * member id order. That gives each member a quota in each broker group, and totals that differ by
 * at most one across the cluster, without communication between groups. A member keeps its queues
 * up to its quota. The excess is revoked, and granted to another member only after its release. A
 * queue whose keys are all leased counts toward the quota of the holder. Open and sealed queues are
 * divided separately, because only the open ones carry new traffic.
 *
 * <p>From format version 5, each member's queues are spread over the hashes, so a move takes about
 * as many from each member, and those that stay need not change their owners.
 */
public final class QueueAssigner {
  /** A member may exceed the equal share by this fraction after a move. */
  private static final int TOLERANCE_DIVISOR = 8;

  /** With fewer, two members have no tolerance. */
  private static final int MIN_INTERLEAVED_QUEUES = 2 * TOLERANCE_DIVISOR;

  private final Set<Member> changedMembers = new LinkedHashSet<>();
  private final Predicate<Subscription> isWithheld;
  private final ShardFreeze freeze;
  private final IntSupplier formatVersion;
  private final BiPredicate<Subscription, Integer> needsKeyLeases;

  /**
   * No queue of a subscription is granted while it {@code isWithheld}. Only a member that obeys key
   * leases gets a queue whose id {@code needsKeyLeases} accepts.
   */
  public QueueAssigner(
      Predicate<Subscription> isWithheld,
      ShardFreeze freeze,
      IntSupplier formatVersion,
      BiPredicate<Subscription, Integer> needsKeyLeases) {
    this.freeze = freeze;
    this.formatVersion = formatVersion;
    this.needsKeyLeases = needsKeyLeases;
    this.isWithheld = isWithheld;
  }

  /** Increments the member's version, at most once until {@link #takeChangedMembers}. */
  void markChanged(Member member) {
    if (changedMembers.add(member)) {
      member.incrementVersion();
    }
  }

  List<Member> takeChangedMembers() {
    List<Member> members = List.copyOf(changedMembers);
    changedMembers.clear();
    return members;
  }

  public void rebalanceQueues(Subscription subscription) {
    List<Member> members = subscription.getMembers();
    int[] stayingRanks =
        IntStream.range(0, members.size()).filter(rank -> !members.get(rank).isLeaving()).toArray();
    if (stayingRanks.length == 0 || isWithheld.test(subscription)) {
      return;
    }
    for (TopicQueues.SlotSet slotSet : subscription.getQueues().listSlotSets()) {
      int[] freeQuotas =
          computeQuotas(
              subscription.getQueues().getTopicId(), slotSet, members.size(), stayingRanks);
      int[] slots =
          formatVersion.getAsInt() < FormatVersion.V5
                  || slotSet.getSlots().length < MIN_INTERLEAVED_QUEUES
              ? slotSet.getSlots()
              : slotSet.getInterleavedSlots();
      revokeExcessQueues(subscription, slots, freeQuotas);
      assignUnownedQueues(subscription, slots, freeQuotas);
    }
  }

  /** Returns whether all queues are assigned, and no member has much more than an equal share. */
  boolean isNearlyBalanced(Subscription subscription) {
    int slotCount = subscription.getQueues().getSlotCount();
    int[] queueCounts = new int[subscription.getMembers().size()];
    int shareCount = slotCount / Math.max(1, queueCounts.length);
    if (formatVersion.getAsInt() < FormatVersion.V5
        || shareCount < TOLERANCE_DIVISOR
        || !subscription.getQueues().hasOneQueuePerKey()) {
      return false;
    }
    for (int slot = 0; slot < slotCount; slot++) {
      Member owner = subscription.getOwnership().findOwner(slot);
      if (owner == null
          || subscription.getOwnership().isRevoked(slot)
          || ++queueCounts[subscription.findRank(owner)]
              > shareCount + shareCount / TOLERANCE_DIVISOR) {
        return false;
      }
    }
    return true;
  }

  void revokeAllQueues(Subscription subscription) {
    revokeExcessQueues(
        subscription,
        IntStream.range(0, subscription.getQueues().getSlotCount()).toArray(),
        new int[subscription.getMembers().size()]);
  }

  private static int[] computeQuotas(
      int topicId, TopicQueues.SlotSet slotSet, int memberCount, int[] stayingRanks) {
    int slotCount = slotSet.getSlots().length;
    int[] quotas = new int[memberCount];
    for (int rank : stayingRanks) {
      quotas[rank] = slotCount / stayingRanks.length;
    }
    // Adding the topic id gives the remainders of different topics to different members.
    long firstRank = (long) topicId + slotSet.getPrecedingQueueCount();
    for (int i = 0; i < slotCount % stayingRanks.length; i++) {
      quotas[stayingRanks[Math.floorMod(firstRank + i, stayingRanks.length)]]++;
    }
    return quotas;
  }

  /** Subtracts the queues that members keep from {@code freeQuotas}, and revokes the others. */
  private void revokeExcessQueues(Subscription subscription, int[] slots, int[] freeQuotas) {
    OwnershipTable ownership = subscription.getOwnership();
    for (int slot : slots) {
      Member owner = ownership.findOwner(slot);
      if (owner == null || ownership.isRevoked(slot)) {
        continue;
      }
      int rank = subscription.findRank(owner);
      if (freeQuotas[rank] > 0
          && (owner.obeysKeyLeases()
              || !needsKeyLeases.test(subscription, subscription.getQueues().getQueueId(slot)))) {
        freeQuotas[rank]--;
      } else {
        markChanged(owner);
        ownership.revokeQueue(slot);
      }
    }
  }

  private void assignUnownedQueues(Subscription subscription, int[] slots, int[] freeQuotas) {
    OwnershipTable ownership = subscription.getOwnership();
    Map<Integer, List<KeyLease>> leasesBySlot = subscription.groupKeyLeasesBySlot();
    Set<Integer> blockedSlots = reserveLeasedQueues(subscription, leasesBySlot, freeQuotas);
    // The free quotas add up to the unowned and revoked queues, so the rank stays in bounds.
    int rank = 0;
    for (int slot : slots) {
      if (ownership.findOwner(slot) != null || blockedSlots.contains(slot)) {
        continue;
      }
      while (freeQuotas[rank] == 0) {
        rank++;
      }
      freeQuotas[rank]--;
      Member member = subscription.getMembers().get(rank);
      int queueId = subscription.getQueues().getQueueId(slot);
      if (member.obeysKeyLeases()
          || !(leasesBySlot.containsKey(slot) || needsKeyLeases.test(subscription, queueId))) {
        markChanged(member);
        freeze.recordChange(queueId);
        ownership.assignQueue(slot, member, member.getVersion());
      }
    }
  }

  /**
   * Returns the slots whose keys are all leased. Their holders' quotas shrink, so that a member
   * that does not answer gets no queue of one that does.
   */
  private static Set<Integer> reserveLeasedQueues(
      Subscription subscription, Map<Integer, List<KeyLease>> leasesBySlot, int[] freeQuotas) {
    Set<Integer> blockedSlots = new HashSet<>();
    leasesBySlot.forEach(
        (slot, leases) -> {
          for (KeyLease lease : leases) {
            if (lease.keys().isAll() && blockedSlots.add(slot)) {
              Member holder = subscription.getGroup().findMember(lease.holderId());
              int rank = holder == null ? -1 : subscription.findRank(holder);
              if (rank >= 0
                  && freeQuotas[rank] > 0
                  && subscription.getOwnership().findOwner(slot) == null
                  && subscription.getQueues().hasOneQueuePerKey()) {
                freeQuotas[rank]--;
              }
            }
          }
        });
    return blockedSlots;
  }
}
