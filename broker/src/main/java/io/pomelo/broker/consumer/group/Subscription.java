package io.pomelo.broker.consumer.group;

import io.pomelo.protocol.consumer.OffsetRange;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** One consumer group's state for one topic. It outlives the group's members. */
final class Subscription {
  private final ConsumerGroup group;
  private final TopicQueues queues;
  private final ProgressTable progress;
  private final OwnershipTable ownership;
  private final NavigableSet<Member> members =
      new TreeSet<>(Comparator.comparingLong(Member::getMemberId));
  private TagFilter tagFilter = TagFilter.ALL;

  Subscription(
      ConsumerGroup group, TopicQueues queues, ProgressTable progress, OwnershipTable ownership) {
    this.group = group;
    this.queues = queues;
    this.progress = progress;
    this.ownership = ownership;
  }

  ConsumerGroup getGroup() {
    return group;
  }

  TopicQueues getQueues() {
    return queues;
  }

  ProgressTable getProgress() {
    return progress;
  }

  OwnershipTable getOwnership() {
    return ownership;
  }

  /** Returns the mutable set of members that read the topic, by ascending member id. */
  NavigableSet<Member> getMembers() {
    return members;
  }

  /** Adds {@code member}, and returns false if it already reads the topic. */
  boolean addMember(Member member) {
    return members.add(member) && member.getSubscriptions().add(this);
  }

  TagFilter getTagFilter() {
    return tagFilter;
  }

  void setTagFilter(TagFilter tagFilter) {
    this.tagFilter = tagFilter;
  }

  void mergeProgress(int slot, long watermark, List<OffsetRange> ranges) {
    int previousRangeCount = progress.getRangeCount();
    progress.mergeProgress(slot, watermark, ranges, group.getFreeRangeCount());
    group.addRangeCount(progress.getRangeCount() - previousRangeCount);
  }
}
