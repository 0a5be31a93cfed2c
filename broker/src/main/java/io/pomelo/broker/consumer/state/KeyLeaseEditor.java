package io.pomelo.broker.consumer.state;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.AssignmentId;
import io.pomelo.protocol.consumer.EndKeyLeasesRequest;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.UpdateKeyLeasesRequest.Report;
import io.pomelo.protocol.inspection.SubscriptionId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** The transitions of {@link KeyLease}s, which exist from format version 4. */
public final class KeyLeaseEditor {
  private final int brokerGroupId;
  private final GroupState state;
  private final GroupDirectory directory;
  private final QueueAssigner assigner;

  /** The {@link KeyLease#importPosition}s that have not expired. */
  private final NavigableSet<Long> importPositions = new TreeSet<>();

  KeyLeaseEditor(
      int brokerGroupId, GroupState state, GroupDirectory directory, QueueAssigner assigner) {
    this.brokerGroupId = brokerGroupId;
    this.state = state;
    this.directory = directory;
    this.assigner = assigner;
    directory.listSubscriptions().stream()
        .flatMap(subscription -> subscription.listKeyLeases().stream())
        .map(KeyLease::importPosition)
        .filter(position -> position > 0)
        .forEach(importPositions::add);
  }

  public NavigableSet<Long> getImportPositions() {
    return importPositions;
  }

  /** Applies an {@link UpdateKeyLeasesRequest} of {@code member}. */
  public void applyReports(Member member, List<Report> reports) {
    Set<Subscription> changedSubscriptions = new LinkedHashSet<>();
    if (!member.obeysKeyLeases()) {
      member.markObeyingKeyLeases();
      changedSubscriptions.addAll(member.getSubscriptions());
    }
    for (Report report : reports) {
      Subscription subscription = member.getGroup().findSubscription(report.topicId());
      if (subscription != null) {
        releaseRevokedQueue(member, subscription, report);
        if (updateLease(member.getMemberId(), subscription, report)) {
          changedSubscriptions.add(subscription);
        }
      }
    }
    changedSubscriptions.forEach(assigner::rebalanceQueues);
    state.publishChanges();
  }

  /** Applies the reports of a closed consumer, which need not be a member here. */
  public void applyLastReports(EndKeyLeasesRequest end) {
    Set<Subscription> changedSubscriptions = new LinkedHashSet<>();
    for (Report report : end.reports()) {
      Subscription subscription =
          directory.findSubscription(new SubscriptionId(end.consumerGroup(), report.topicId()));
      if (subscription != null && updateLease(end.memberId(), subscription, report)) {
        changedSubscriptions.add(subscription);
      }
    }
    changedSubscriptions.forEach(assigner::rebalanceQueues);
    state.publishChanges();
  }

  /** Ends the protection of the leases that were imported up to {@code position}. */
  public void expireImports(long position) {
    importPositions.headSet(position, true).clear();
    for (Subscription subscription : directory.listSubscriptions()) {
      List<KeyLease> expired =
          subscription.listKeyLeases().stream()
              .filter(lease -> lease.importPosition() > 0 && lease.importPosition() <= position)
              .toList();
      for (KeyLease lease : expired) {
        if (subscription.getGroup().findMember(lease.holderId()) == null) {
          endLease(subscription, lease);
        } else {
          subscription.putKeyLease(lease.withImportPosition(0));
        }
      }
      if (!expired.isEmpty()) {
        assigner.rebalanceQueues(subscription);
      }
    }
    state.publishChanges();
  }

  /** Makes the members that do not obey key leases release {@code queueIds}, and only those. */
  public void drainQueues(List<Integer> queueIds) {
    Set<Integer> changedIds = new TreeSet<>(directory.getDrainingQueueIds());
    changedIds.addAll(queueIds);
    directory.getDrainingQueueIds().clear();
    directory.getDrainingQueueIds().addAll(queueIds);
    changedIds.stream()
        .map(directory::findTopicOfQueue)
        .filter(Objects::nonNull)
        .distinct()
        .flatMap(topic -> topic.getSubscriptions().stream())
        .forEach(assigner::rebalanceQueues);
    state.publishChanges();
  }

  /** Returns whether {@code member} holds a lease on part of a queue's hash range. */
  public boolean holdsLease(Member member, Subscription subscription, int slot) {
    return subscription.listKeyLeases(slot).stream()
        .anyMatch(lease -> lease.holderId() == member.getMemberId());
  }

  /**
   * Returns the lease that would replace the assignment of an owned queue. That of a sealed queue
   * allows no commits, since the other queues of its hashes have other offsets.
   */
  KeyLease createLease(Subscription subscription, int slot) {
    Member owner = Objects.requireNonNull(subscription.getOwnership().findOwner(slot));
    int queueId = subscription.getQueues().getQueueId(slot);
    return new KeyLease(
        owner.getMemberId(),
        new AssignmentId(
            brokerGroupId,
            owner.getMembershipId(),
            queueId,
            subscription.getOwnership().getEpoch(slot)),
        subscription.getQueues().getHashRange(slot),
        state.getQueueTable().getSeals().isSealed(queueId)
            ? 0
            : state.getIndexStore().getEndOffset(queueId),
        LeasedKeys.ALL,
        /* isConfirmed= */ false,
        /* importPosition= */ 0,
        /* mappings= */ List.of());
  }

  /** Replaces the queue's assignment, if it has one, by a lease of all its keys. */
  void convertAssignment(Subscription subscription, int slot) {
    if (subscription.getOwnership().findOwner(slot) != null) {
      subscription.putKeyLease(createLease(subscription, slot));
      state.endAssignment(subscription, slot);
    }
  }

  void importLease(Subscription subscription, KeyLease lease, long position) {
    KeyLease known = subscription.findKeyLease(lease.assignment());
    // A lease that spans two shards may have a copy here already, whose commits a reset has voided.
    subscription.putKeyLease(
        (known != null && known.endOffset() == 0 && known.mappings().isEmpty()
                ? lease.withoutCommits()
                : lease)
            .withImportPosition(position));
    importPositions.add(position);
    Member holder = subscription.getGroup().findMember(lease.holderId());
    if (holder != null) {
      assigner.markChanged(holder);
    }
  }

  /**
   * Applies a commit under an assignment that a split has ended, and returns whether there is one.
   */
  boolean commitUnderLease(
      Member member,
      Subscription subscription,
      int queueId,
      int epoch,
      QueueProgress progress,
      boolean release) {
    AssignmentId assignment =
        new AssignmentId(brokerGroupId, member.getMembershipId(), queueId, epoch);
    KeyLease lease = subscription.findKeyLease(assignment);
    if (lease != null) {
      mergeProgress(subscription, lease, progress);
      if (release) {
        endLease(subscription, lease);
      }
    }
    return lease != null;
  }

  /** Keeps progress from before an operator's change out of {@code slot}. */
  void voidCommits(Subscription subscription, int slot) {
    subscription
        .listKeyLeases(slot)
        .forEach(lease -> subscription.putKeyLease(lease.withoutCommits()));
  }

  /** Ends the leases that depend on a membership, and returns their subscriptions. */
  List<Subscription> endLeases(Member member) {
    List<Subscription> subscriptions = new ArrayList<>();
    for (Subscription subscription : List.copyOf(member.getGroup().getLeasedSubscriptions())) {
      List<KeyLease> leases =
          subscription.listKeyLeases().stream()
              .filter(
                  lease -> lease.holderId() == member.getMemberId() && lease.importPosition() == 0)
              .toList();
      leases.forEach(lease -> endLease(subscription, lease));
      if (!leases.isEmpty()) {
        subscriptions.add(subscription);
      }
    }
    return subscriptions;
  }

  /** Ends the leases whose queues have all left this group. */
  void removeUnusedLeases(Subscription subscription) {
    subscription.listKeyLeases().stream()
        .filter(lease -> subscription.getQueues().listSlots(lease.hashRange()).isEmpty())
        .forEach(subscription::removeKeyLease);
  }

  private void releaseRevokedQueue(Member member, Subscription subscription, Report report) {
    AssignmentId id = report.assignment();
    if (id.groupId() != brokerGroupId
        || id.membershipId() != member.getMembershipId()
        || !subscription.equals(state.findAssignedSubscription(member, id.queueId(), id.epoch()))) {
      return;
    }
    int slot = directory.getSlot(id.queueId());
    if (!subscription.getOwnership().isRevoked(slot)) {
      return;
    }
    if (subscription.getQueues().hasOneQueuePerKey()) {
      convertAssignment(subscription, slot);
    } else if (report.runningKeys().isEmpty()) {
      mergeProgress(
          subscription,
          slot,
          report.progress().truncateAt(state.getIndexStore().getEndOffset(id.queueId())));
      state.endAssignment(subscription, slot);
      assigner.rebalanceQueues(subscription);
    }
  }

  /** Returns whether the lease's keys have changed. */
  private boolean updateLease(long memberId, Subscription subscription, Report report) {
    KeyLease lease = subscription.findKeyLease(report.assignment());
    if (lease == null || lease.holderId() != memberId) {
      return false;
    }
    mergeProgress(subscription, lease, report.progress());
    KeyLease reported = lease.withReportedKeys(lease.keys().intersectWith(report.runningKeys()));
    if (reported.keys().isEmpty()) {
      endLease(subscription, lease);
      return true;
    }
    if (reported.getRangeCount() - lease.getRangeCount()
        > subscription.getGroup().getAllowedRangeCount()) {
      reported = lease.withReportedKeys(lease.keys());
    }
    subscription.putKeyLease(reported);
    if (reported.keys().equals(lease.keys())) {
      return false;
    }
    notifyOwners(subscription, lease);
    return true;
  }

  /** Every queue in the lease's range has the offsets of the assignment's queue below its end. */
  private void mergeProgress(Subscription subscription, KeyLease lease, QueueProgress progress) {
    for (OffsetMapping mapping : lease.mappings()) {
      subscription.getQueues().listSlots(mapping.hashRange()).stream()
          // A merged queue that is not removed yet has the same hashes, and lower offsets.
          .filter(
              slot ->
                  mapping.getMappedEndOffset()
                      <= state
                          .getIndexStore()
                          .getEndOffset(subscription.getQueues().getQueueId(slot)))
          .forEach(slot -> mergeProgress(subscription, slot, mapping.mapProgress(progress)));
    }
    if (subscription.getQueues().hasOneQueuePerKey()) {
      QueueProgress counted = progress.truncateAt(lease.endOffset());
      subscription
          .getQueues()
          .listSlots(lease.hashRange())
          .forEach(slot -> mergeProgress(subscription, slot, counted));
    }
  }

  private static void mergeProgress(Subscription subscription, int slot, QueueProgress progress) {
    subscription.mergeProgress(slot, progress.watermark(), progress.ranges(), FormatVersion.V4);
  }

  private void endLease(Subscription subscription, KeyLease lease) {
    subscription.removeKeyLease(lease);
    notifyOwners(subscription, lease);
  }

  private void notifyOwners(Subscription subscription, KeyLease lease) {
    subscription.getQueues().listSlots(lease.hashRange()).stream()
        .map(subscription.getOwnership()::findOwner)
        .filter(Objects::nonNull)
        .forEach(assigner::markChanged);
  }
}
