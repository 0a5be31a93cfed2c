package io.pomelo.broker.consumer.group;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Divides each subscription's queues among its members. It runs during apply, so its decisions are
 * part of the log format: another algorithm needs new command types.
 *
 * <p>A topic's queues, in broker group order, are counted off round-robin over the members, in
 * member id order. That gives each member a quota in each broker group, and totals that differ by
 * at most one across the cluster, without communication between groups. A member keeps its queues
 * up to its quota. The excess is revoked, and granted to another member only after its release.
 */
final class QueueAssigner {
  private final Set<Member> changedMembers = new LinkedHashSet<>();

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

  void rebalanceQueues(Subscription subscription) {
    int memberCount = subscription.getMembers().size();
    if (memberCount > 0) {
      int[] freeQuotas = computeQuotas(subscription.getQueues(), memberCount);
      revokeExcessQueues(subscription, freeQuotas);
      grantUnownedQueues(subscription, freeQuotas);
    }
  }

  private static int[] computeQuotas(TopicQueues queues, int memberCount) {
    int[] quotas = new int[memberCount];
    Arrays.fill(quotas, queues.getSlotCount() / memberCount);
    // Adding the topic id gives the remainders of different topics to different members.
    long firstRank = (long) queues.getTopicId() + queues.getPrecedingQueueCount();
    for (int i = 0; i < queues.getSlotCount() % memberCount; i++) {
      quotas[Math.floorMod(firstRank + i, memberCount)]++;
    }
    return quotas;
  }

  /** Subtracts the queues that members keep from {@code freeQuotas}, and revokes the others. */
  private void revokeExcessQueues(Subscription subscription, int[] freeQuotas) {

    OwnershipTable ownership = subscription.getOwnership();
    for (int slot = 0; slot < subscription.getQueues().getSlotCount(); slot++) {
      Member owner = ownership.findOwner(slot);
      if (owner == null || ownership.isRevoked(slot)) {
        continue;
      }
      int rank = subscription.findRank(owner);
      if (freeQuotas[rank] > 0) {
        freeQuotas[rank]--;
      } else {
        markChanged(owner);
        ownership.revokeQueue(slot);
      }
    }
  }

  private void grantUnownedQueues(Subscription subscription, int[] freeQuotas) {
    OwnershipTable ownership = subscription.getOwnership();
    // The free quotas add up to the unowned and revoked queues, so the rank stays in bounds.
    int rank = 0;
    for (int slot = 0; slot < subscription.getQueues().getSlotCount(); slot++) {
      if (ownership.findOwner(slot) == null) {
        while (freeQuotas[rank] == 0) {
          rank++;
        }
        freeQuotas[rank]--;
        Member member = subscription.getMembers().get(rank);
        markChanged(member);
        ownership.grantQueue(slot, member, member.getVersion());
      }
    }
  }
}
