package io.pomelo.broker.consumer.state;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.consumer.AddresseeState;
import io.pomelo.protocol.consumer.AssignmentId;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.memory.MemoryUse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One consumer group's state for one topic. It outlives the group's members. */
public final class Subscription {
  private static final Comparator<Member> MEMBER_ORDER =
      Comparator.comparingLong(Member::getMemberId);

  private final ConsumerGroup group;
  private final TopicQueues queues;
  private final SubscriptionId id;
  private ProgressTable progress;
  private OwnershipTable ownership;
  private final SelfAssignment selfAssignment = new SelfAssignment();
  private final Map<AssignmentId, KeyLease> keyLeases = new LinkedHashMap<>();
  private List<Member> members = List.of();
  private TagFilter tagFilter;
  private long conditionHash;
  private boolean wasLastMemberUpToDate;

  // What the ledger has for this subscription, while it belongs to its group.
  private boolean isAccounted;
  private long accountedBytes;
  private int accountedMemberCount;

  public Subscription(
      ConsumerGroup group, TopicQueues queues, ProgressTable progress, OwnershipTable ownership) {
    this.group = group;
    this.queues = queues;
    id = new SubscriptionId(group.getName(), queues.getTopicId());
    this.progress = progress;
    this.ownership = ownership;
    tagFilter = TagFilter.ALL.withConsumerGroup(group.getName());
  }

  public ConsumerGroup getGroup() {
    return group;
  }

  public SubscriptionId getId() {
    return id;
  }

  public TopicQueues getQueues() {
    return queues;
  }

  public ProgressTable getProgress() {
    return progress;
  }

  public OwnershipTable getOwnership() {
    return ownership;
  }

  /** Returns an immutable list of the members that read the topic, by ascending member id. */
  public List<Member> getMembers() {
    return members;
  }

  /**
   * Returns the index of {@code member} in {@link #getMembers}; it is negative if there is none.
   */
  int findRank(Member member) {
    return Collections.binarySearch(members, member, MEMBER_ORDER);
  }

  /** Adds {@code member}, and returns false if it already reads the topic. */
  public boolean addMember(Member member) {
    int rank = findRank(member);
    if (rank >= 0) {
      return false;
    }
    List<Member> updated = new ArrayList<>(members);
    updated.add(-rank - 1, member);
    members = Collections.unmodifiableList(updated);
    member.getSubscriptions().add(this);
    updateAccounting();
    return true;
  }

  /** Removes {@code member}, and leaves its queues unowned. */
  void removeMember(Member member) {
    List<Member> updated = new ArrayList<>(members);
    updated.remove(findRank(member));
    members = Collections.unmodifiableList(updated);
    wasLastMemberUpToDate = member.obeysKeyLeases();
    ownership.releaseQueues(member);
    updateAccounting();
  }

  public TagFilter getTagFilter() {
    return tagFilter;
  }

  /** Returns the hash of the SQL condition that the members apply themselves. */
  public long getConditionHash() {
    return conditionHash;
  }

  void setFilters(TagFilter tagFilter, long conditionHash) {
    this.tagFilter = tagFilter.withConsumerGroup(group.getName());
    this.conditionHash = conditionHash;
    updateAccounting();
  }

  public AddresseeState getAddresseeState() {
    if (!members.stream().allMatch(Member::obeysKeyLeases)) {
      return AddresseeState.OUTDATED_MEMBER;
    }
    if (!members.isEmpty() || getSelfAssignment().getMemberCount() > 0) {
      return AddresseeState.RUNNING;
    }
    return wasLastMemberUpToDate ? AddresseeState.STOPPED_UP_TO_DATE : AddresseeState.STOPPED;
  }

  /** Returns whether the last member that left obeyed key leases. */
  boolean wasLastMemberUpToDate() {
    return wasLastMemberUpToDate;
  }

  void markLastMemberUpToDate() {
    wasLastMemberUpToDate = true;
  }

  public boolean hasKeyLeases() {
    return !keyLeases.isEmpty();
  }

  /** Returns an immutable list, in order of creation. */
  List<KeyLease> listKeyLeases() {
    return keyLeases.isEmpty() ? List.of() : List.copyOf(keyLeases.values());
  }

  /** Lists the leases on part of a queue's hash range. */
  List<KeyLease> listKeyLeases(int slot) {
    return keyLeases.values().stream()
        .filter(lease -> lease.hashRange().findOverlap(queues.getHashRange(slot)) != null)
        .toList();
  }

  /** Returns {@link #listKeyLeases(int)} for the slots that have a lease. */
  Map<Integer, List<KeyLease>> groupKeyLeasesBySlot() {
    Map<Integer, List<KeyLease>> leasesBySlot = new TreeMap<>();
    for (KeyLease lease : keyLeases.values()) {
      queues
          .listSlots(lease.hashRange())
          .forEach(slot -> leasesBySlot.computeIfAbsent(slot, _ -> new ArrayList<>()).add(lease));
    }
    return leasesBySlot;
  }

  @Nullable KeyLease findKeyLease(AssignmentId assignment) {
    return keyLeases.get(assignment);
  }

  void putKeyLease(KeyLease lease) {
    KeyLease previous = keyLeases.put(lease.assignment(), lease);
    group.addRangeCount(lease.getRangeCount() - (previous == null ? 0 : previous.getRangeCount()));
    group.getLeasedSubscriptions().add(this);
  }

  void removeKeyLease(KeyLease lease) {
    group.addRangeCount(
        -Objects.requireNonNull(keyLeases.remove(lease.assignment())).getRangeCount());
    if (keyLeases.isEmpty()) {
      group.getLeasedSubscriptions().remove(this);
    }
  }

  /**
   * Like {@link #setProgress}, but drops the highest ranges if the consumer group has no memory for
   * them.
   */
  public void setProgressWithinLimit(int slot, QueueProgress replacement) {
    setProgress(slot, new QueueProgress(replacement.watermark(), List.of()));
    mergeProgress(slot, replacement.watermark(), replacement.ranges(), FormatVersion.V3);
  }

  public SelfAssignment getSelfAssignment() {
    return selfAssignment;
  }

  /**
   * Moves the state of {@code previousSlots[slot]} to each slot; a negative value is a new queue.
   */
  void remapSlots(int[] previousSlots) {
    group.addRangeCount(-progress.getRangeCount());
    progress = progress.remapSlots(previousSlots);
    ownership = ownership.remapSlots(previousSlots);
    updateAccounting();
    group.addRangeCount(progress.getRangeCount());
  }

  public void markQueuesReset() {
    for (int slot = 0; slot < queues.getSlotCount(); slot++) {
      selfAssignment.markReset(queues.getQueueId(slot));
    }
  }

  public void setProgress(int slot, QueueProgress replacement) {
    // A reset may have moved the queue's predecessors back too.
    progress.setHandoverComplete(slot, false);
    replaceOffsets(slot, replacement);
  }

  /** Like {@link #setProgress}, for a change that leaves the queue's predecessors finished. */
  public void replaceOffsets(int slot, QueueProgress replacement) {
    group.addRangeCount(replacement.ranges().size() - progress.getProgress(slot).ranges().size());
    progress.setProgress(slot, replacement.watermark(), replacement.ranges());
  }

  /** Has the same effect in every format version. */
  public void raiseWatermark(int slot, long watermark) {
    mergeProgress(slot, watermark, List.of(), FormatVersion.CURRENT);
  }

  public void mergeProgress(int slot, long watermark, List<OffsetRange> ranges, int formatVersion) {
    int previousRangeCount = progress.getRangeCount();
    int maxAddedRanges = ranges.isEmpty() ? 0 : group.getAllowedRangeCount();
    if (formatVersion >= FormatVersion.V3) {
      progress.mergeProgress(slot, watermark, ranges, maxAddedRanges);
    } else {
      progress.mergeAndEvictRanges(slot, watermark, ranges, maxAddedRanges);
    }
    group.addRangeCount(progress.getRangeCount() - previousRangeCount);
  }

  void setAccounted(boolean isAccounted) {
    this.isAccounted = isAccounted;
    updateAccounting();
  }

  private void updateAccounting() {
    long bytes = isAccounted ? ConsumerMemory.computeSubscriptionBytes(this) : 0;
    int memberCount = isAccounted ? members.size() : 0;
    group.getLedger().addBytes(MemoryUse.SUBSCRIPTIONS, bytes - accountedBytes);
    group
        .getLedger()
        .addBytes(
            MemoryUse.MEMBERS,
            (long) (memberCount - accountedMemberCount) * ConsumerMemory.MEMBER_TOPIC_BYTES);
    accountedBytes = bytes;
    accountedMemberCount = memberCount;
  }
}
