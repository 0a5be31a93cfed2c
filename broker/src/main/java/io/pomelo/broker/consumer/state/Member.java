package io.pomelo.broker.consumer.state;

import io.pomelo.protocol.consumer.AssignmentId;
import io.pomelo.protocol.consumer.AssignmentUpdate;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.QueueAssignment;
import io.pomelo.protocol.consumer.QueueProgress;
import java.util.ArrayList;
import java.util.List;

/** One membership of a consumer, from its join until it leaves or its lease expires. */
public final class Member {
  /** Covers a heartbeat interval and a 2 s failover, with time left for a second election. */
  public static final int LEASE_MS = 4000;

  /**
   * A member that runs in a node can fail together with the leader. An election and this lease
   * together must stay within the 5 s that a timer may be late.
   */
  public static final int NODE_LEASE_MS = 2500;

  private final long membershipId;
  private final long memberId;
  private final ConsumerGroup group;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final List<Integer> deletedTopicIds = new ArrayList<>();
  private int version;
  private boolean isSuspended;
  private boolean isLeaving;
  private boolean obeysKeyLeases;

  public Member(long membershipId, long memberId, ConsumerGroup group, int version) {
    this.membershipId = membershipId;
    this.memberId = memberId;
    this.group = group;
    this.version = version;
  }

  public long getMembershipId() {
    return membershipId;
  }

  /** Returns the id that the client chose, which is equal in all broker groups. */
  public long getMemberId() {
    return memberId;
  }

  public ConsumerGroup getGroup() {
    return group;
  }

  /** Returns the mutable list of the member's subscriptions. */
  public List<Subscription> getSubscriptions() {
    return subscriptions;
  }

  /** Returns the mutable list of topics that were deleted while the member read them. */
  List<Integer> getDeletedTopicIds() {
    return deletedTopicIds;
  }

  /** Returns the assignment version, which is also the epoch of the newest grants. */
  public int getVersion() {
    return version;
  }

  void incrementVersion() {
    version++;
  }

  /**
   * Returns whether the log forbids leaders to renew the member's lease; see {@code LeaseTable}.
   */
  public boolean isSuspended() {
    return isSuspended;
  }

  public void setSuspended(boolean isSuspended) {
    this.isSuspended = isSuspended;
  }

  /** Returns whether the member is closing, and so has a quota of no queues. */
  boolean isLeaving() {
    return isLeaving;
  }

  void markLeaving() {
    isLeaving = true;
  }

  /** Returns false for a client of release 0.3, and until another has declared it. */
  public boolean obeysKeyLeases() {
    return obeysKeyLeases;
  }

  void markObeyingKeyLeases() {
    obeysKeyLeases = true;
  }

  public AssignmentUpdate getAssignmentSince(int knownVersion, long metadataVersion) {
    List<QueueAssignment> assignedQueues = new ArrayList<>();
    List<Integer> revokedQueueIds = new ArrayList<>();
    if (knownVersion < version) {
      for (Subscription subscription : subscriptions) {
        collectChanges(subscription, knownVersion, assignedQueues, revokedQueueIds);
        if (!obeysKeyLeases) {
          collectSplitQueues(subscription, knownVersion, assignedQueues, revokedQueueIds);
        }
      }
    }
    return new AssignmentUpdate(
        membershipId,
        version,
        isRunByNode() ? NODE_LEASE_MS : LEASE_MS,
        assignedQueues,
        revokedQueueIds,
        List.copyOf(deletedTopicIds),
        metadataVersion);
  }

  private void collectChanges(
      Subscription subscription,
      int knownVersion,
      List<QueueAssignment> assignedQueues,
      List<Integer> revokedQueueIds) {
    TopicQueues queues = subscription.getQueues();
    OwnershipTable ownership = subscription.getOwnership();
    for (int slot = 0; slot < queues.getSlotCount(); slot++) {
      if (!ownership.isOwnedBy(slot, this)) {
        continue;
      }
      int epoch = ownership.getEpoch(slot);
      if (epoch > knownVersion) {
        QueueProgress progress = subscription.getProgress().getProgress(slot);
        assignedQueues.add(
            new QueueAssignment(
                queues.getTopicId(),
                queues.getQueueId(slot),
                epoch,
                progress,
                subscription.getProgress().isHandoverComplete(slot)));
      }
      if (ownership.isRevoked(slot)) {
        revokedQueueIds.add(queues.getQueueId(slot));
      }
    }
  }

  /** Presents a lease as a revoked assignment, which the client must know of to release it. */
  private void collectSplitQueues(
      Subscription subscription,
      int knownVersion,
      List<QueueAssignment> assignedQueues,
      List<Integer> revokedQueueIds) {
    for (KeyLease lease : subscription.listKeyLeases()) {
      AssignmentId id = lease.assignment();
      if (lease.holderId() == memberId
          && id.membershipId() == membershipId
          && id.groupId() == subscription.getQueues().getGroupId()) {
        revokedQueueIds.add(id.queueId());
        if (id.epoch() > knownVersion) {
          assignedQueues.add(
              new QueueAssignment(
                  subscription.getQueues().getTopicId(),
                  id.queueId(),
                  id.epoch(),
                  new QueueProgress(0, List.of()),
                  /* isHandoverComplete= */ true));
        }
      }
    }
  }

  public boolean isRunByNode() {
    return getMemberId() >>> Integer.SIZE == JoinGroupRequest.NODE_MEMBER_PREFIX >>> Integer.SIZE;
  }
}
