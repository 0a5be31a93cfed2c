package io.pomelo.broker.consumer.group;

import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A consumer group. It exists while it has a member or a subscription. */
final class ConsumerGroup {
  /** Bounds the group's memory, and the size of an assignment that carries all its ranges. */
  static final int MAX_RANGE_COUNT = 1 << 18;

  private final String name;
  private final Int2ObjectHashMap<Subscription> subscriptionsByTopicId = new Int2ObjectHashMap<>();
  private final Long2ObjectHashMap<Member> membersByMemberId = new Long2ObjectHashMap<>();
  private int rangeCount;

  ConsumerGroup(String name) {
    this.name = name;
  }

  String getName() {
    return name;
  }

  boolean isEmpty() {
    return subscriptionsByTopicId.isEmpty() && membersByMemberId.isEmpty();
  }

  @Nullable Subscription findSubscription(int topicId) {
    return subscriptionsByTopicId.get(topicId);
  }

  void addSubscription(Subscription subscription) {
    subscriptionsByTopicId.put(subscription.getQueues().getTopicId(), subscription);
    rangeCount += subscription.getProgress().getRangeCount();
  }

  void removeSubscription(Subscription subscription) {
    subscriptionsByTopicId.remove(subscription.getQueues().getTopicId());
    rangeCount -= subscription.getProgress().getRangeCount();
  }

  @Nullable Member findMember(long memberId) {
    return membersByMemberId.get(memberId);
  }

  int getMemberCount() {
    return membersByMemberId.size();
  }

  void addMember(Member member) {
    membersByMemberId.put(member.getMemberId(), member);
  }

  void removeMember(Member member) {
    membersByMemberId.remove(member.getMemberId());
  }

  int getFreeRangeCount() {
    return MAX_RANGE_COUNT - rangeCount;
  }

  void addRangeCount(int difference) {
    rangeCount += difference;
  }
}
