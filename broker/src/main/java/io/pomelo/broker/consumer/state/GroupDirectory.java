package io.pomelo.broker.consumer.state;

import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Holds all groups, members and subscriptions, and finds them by name, id, topic or queue. */
public final class GroupDirectory {
  private final QueueTable queueTable;
  private final int brokerGroupId;
  private final QueueReservations reservations;
  private final Map<String, ConsumerGroup> groupsByName = new HashMap<>();
  private final Map<Long, Member> membersByMembershipId = new LinkedHashMap<>();
  private final NavigableMap<Integer, TopicQueues> topicsById = new TreeMap<>();

  private final Map<Integer, Long> versionsByTopicId = new TreeMap<>();
  private @Nullable TopicQueues[] topicsByRow = new TopicQueues[0];
  private int[] slotsByRow = new int[0];
  private final Set<Integer> drainingQueueIds = new TreeSet<>();
  private int subscriptionCount;
  private int subscribedQueueCount;
  private long lastMembershipId;
  private long subscriptionVersion;
  private long lastLockPosition;
  private long expiredLockPosition;

  /** The topics of this node's Remoting consumers. It is not replicated. */
  private Set<Integer> remotingTopicIds = Set.of();

  GroupDirectory(
      QueueTable queueTable, int brokerGroupId, long lastMembershipId, long subscriptionVersion) {
    this.queueTable = queueTable;
    reservations = new QueueReservations(queueTable, this);
    ConsumerMemory.registerRecounts(queueTable.getMemory(), this);
    this.brokerGroupId = brokerGroupId;
    this.lastMembershipId = lastMembershipId;
    this.subscriptionVersion = subscriptionVersion;
  }

  public @Nullable ConsumerGroup findGroup(String name) {
    return groupsByName.get(name);
  }

  ConsumerGroup getOrAddGroup(String name) {
    return groupsByName.computeIfAbsent(name, _ -> new ConsumerGroup(name, queueTable.getMemory()));
  }

  public void setRemotingTopicIds(Set<Integer> topicIds) {
    remotingTopicIds = topicIds;
  }

  boolean hasRemotingConsumers(int topicId) {
    return remotingTopicIds.contains(topicId);
  }

  QueueReservations getReservations() {
    return reservations;
  }

  /** Returns the mutable set of queues that clients of release 0.3 must release for a move. */
  public Set<Integer> getDrainingQueueIds() {
    return drainingQueueIds;
  }

  long getLastMembershipId() {
    return lastMembershipId;
  }

  public void raiseLastMembershipId(long membershipId) {
    lastMembershipId = Math.max(lastMembershipId, membershipId);
  }

  /** Returns the members of all groups, by ascending membership id. */
  Collection<Member> getMembers() {
    return membersByMembershipId.values();
  }

  public @Nullable Member findMember(long membershipId) {
    return membersByMembershipId.get(membershipId);
  }

  void addMember(Member member) {
    lastMembershipId = Math.max(lastMembershipId, member.getMembershipId());
    membersByMembershipId.put(member.getMembershipId(), member);
    member.getGroup().addMember(member);
  }

  void removeMember(Member member) {
    membersByMembershipId.remove(member.getMembershipId());
    member.getSubscriptions().forEach(subscription -> subscription.removeMember(member));
    member.getGroup().removeMember(member);
    removeGroupIfEmpty(member.getGroup());
  }

  public long getSubscriptionVersion() {
    return subscriptionVersion;
  }

  /** Invalidates the expiry that was computed from the topic's earlier subscriptions. */
  public void incrementSubscriptionVersion(int topicId) {
    versionsByTopicId.put(topicId, ++subscriptionVersion);
  }

  /** Returns the mutable map of each topic's last subscription version, since format version V2. */
  public Map<Integer, Long> getVersionsByTopicId() {
    return versionsByTopicId;
  }

  /** Returns the log position of the last command that acquired or renewed queue locks. */
  public long getLastLockPosition() {
    return lastLockPosition;
  }

  public void setLastLockPosition(long position) {
    lastLockPosition = position;
  }

  /** Returns the log position up to which acquisitions and renewals of queue locks have expired. */
  public long getExpiredLockPosition() {
    return expiredLockPosition;
  }

  public void setExpiredLockPosition(long position) {
    expiredLockPosition = position;
  }

  /** Returns the queue's fence, unless this group knows that it has ended. */
  public SelfAssignment.@Nullable SplitFence findFence(Subscription subscription, int queueId) {
    SelfAssignment.SplitFence fence =
        subscription.getSelfAssignment().getFencesByQueueId().get(queueId);
    return fence != null && (fence.isDetached() || isFenceNeeded(subscription, fence))
        ? fence
        : null;
  }

  /** Returns false if the holder has lost the parent, or committed its whole buffer. */
  boolean isFenceNeeded(Subscription subscription, SelfAssignment.SplitFence fence) {
    if (!subscription.getQueues().equals(findTopicOfQueue(fence.parentQueueId()))) {
      return false;
    }
    SelfAssignment.QueueLock lock =
        subscription.getSelfAssignment().findLock(fence.parentQueueId(), expiredLockPosition);
    return lock != null
        && lock.holderId() == fence.holderId()
        && subscription.getProgress().getWatermark(getSlot(fence.parentQueueId()))
            < fence.endOffset();
  }

  int getSubscriptionCount() {
    return subscriptionCount;
  }

  /** Returns the sum of the queue counts of all subscriptions. */
  int getSubscribedQueueCount() {
    return subscribedQueueCount;
  }

  /** Returns all subscriptions, by topic id and then in order of creation. */
  public List<Subscription> listSubscriptions() {
    List<Subscription> subscriptions = new ArrayList<>(subscriptionCount);
    topicsById.values().forEach(topic -> subscriptions.addAll(topic.getSubscriptions()));
    return subscriptions;
  }

  /** Returns the topic of a queue, or null if the topic has no subscription. */
  public @Nullable TopicQueues findTopicOfQueue(int queueId) {
    int row = QueueIds.getRow(queueId);
    TopicQueues topic = row < topicsByRow.length ? topicsByRow[row] : null;
    return topic != null && topic.getQueueId(slotsByRow[row]) == queueId ? topic : null;
  }

  public @Nullable Subscription findSubscription(ConsumerGroup group, int queueId) {
    TopicQueues topic = findTopicOfQueue(queueId);
    return topic == null ? null : group.findSubscription(topic.getTopicId());
  }

  public @Nullable Subscription findSubscription(SubscriptionId id) {
    ConsumerGroup group = findGroup(id.consumerGroup());
    return group == null ? null : group.findSubscription(id.topicId());
  }

  /** Returns a view of the subscribed topics from {@code firstTopicId}, by id. */
  public Collection<TopicQueues> listTopicsFrom(int firstTopicId) {
    return topicsById.tailMap(firstTopicId).values();
  }

  /** Returns the slot of a queue that has a subscription. */
  public int getSlot(int queueId) {
    return slotsByRow[QueueIds.getRow(queueId)];
  }

  /** Returns the queues of a topic that exists in the queue table. */
  TopicQueues getOrAddTopic(int topicId) {
    return topicsById.computeIfAbsent(topicId, this::indexQueues);
  }

  /** Returns the queues of a topic, or null if it has no subscription. */
  @Nullable TopicQueues findTopic(int topicId) {
    return topicsById.get(topicId);
  }

  /**
   * Gives the subscriptions of {@code topic} one slot for each of its queues in {@code metadata}.
   */
  void changeQueues(TopicQueues topic, TopicMetadata metadata, int[] removedSlots) {
    subscribedQueueCount -= topic.getSubscriptions().size() * topic.getSlotCount();
    unindexSlots(topic);
    int[] previousSlots = topic.changeQueues(metadata, removedSlots);
    indexSlots(topic);
    topic.getSubscriptions().forEach(subscription -> subscription.remapSlots(previousSlots));
    subscribedQueueCount += topic.getSubscriptions().size() * topic.getSlotCount();
  }

  void addSubscription(Subscription subscription) {
    subscription.getQueues().getSubscriptions().add(subscription);
    subscription.getGroup().addSubscription(subscription);
    subscriptionCount++;
    subscribedQueueCount += subscription.getQueues().getSlotCount();
  }

  /** Removes a subscription that has no members. */
  void removeSubscription(Subscription subscription) {
    TopicQueues topic = subscription.getQueues();
    topic.getSubscriptions().remove(subscription);
    detachFromGroup(subscription);
    if (topic.getSubscriptions().isEmpty()) {
      removeTopic(topic.getTopicId());
    }
  }

  /** Removes and returns the subscriptions of a topic. */
  List<Subscription> removeTopic(int topicId) {
    TopicQueues topic = topicsById.remove(topicId);
    if (topic == null) {
      return List.of();
    }
    unindexSlots(topic);
    if (topicsById.isEmpty()) {
      topicsByRow = new TopicQueues[0];
      slotsByRow = new int[0];
    }
    topic.getSubscriptions().forEach(this::detachFromGroup);
    return topic.getSubscriptions();
  }

  private void detachFromGroup(Subscription subscription) {
    subscription.getMembers().forEach(member -> member.getSubscriptions().remove(subscription));
    subscription.getGroup().removeSubscription(subscription);
    removeGroupIfEmpty(subscription.getGroup());
    subscriptionCount--;
    subscribedQueueCount -= subscription.getQueues().getSlotCount();
  }

  private TopicQueues indexQueues(int topicId) {
    TopicMetadata metadata = Objects.requireNonNull(queueTable.findTopicById(topicId));
    TopicQueues topic = new TopicQueues(metadata, brokerGroupId);
    indexSlots(topic);
    return topic;
  }

  private void indexSlots(TopicQueues topic) {
    for (int slot = 0; slot < topic.getSlotCount(); slot++) {
      int row = QueueIds.getRow(topic.getQueueId(slot));
      if (row >= topicsByRow.length) {
        topicsByRow = Arrays.copyOf(topicsByRow, 2 * row + 1);
        slotsByRow = Arrays.copyOf(slotsByRow, topicsByRow.length);
      }
      topicsByRow[row] = topic;
      slotsByRow[row] = slot;
    }
  }

  private void unindexSlots(TopicQueues topic) {
    for (int slot = 0; slot < topic.getSlotCount(); slot++) {
      int row = QueueIds.getRow(topic.getQueueId(slot));
      // The same metadata update may have given the row to another topic.
      if (topic.equals(topicsByRow[row])) {
        topicsByRow[row] = null;
      }
    }
  }

  private void removeGroupIfEmpty(ConsumerGroup group) {
    if (group.isEmpty()) {
      groupsByName.remove(group.getName());
    }
  }
}
