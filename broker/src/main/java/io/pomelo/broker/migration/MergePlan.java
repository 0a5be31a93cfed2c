package io.pomelo.broker.migration;

import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The queues of one topic that a group merges. It follows from the metadata alone. A queue's index
 * in {@link #getQueues} is its <i>rank</i>, which ascends with the age order of a key's messages.
 */
final class MergePlan {
  private final TopicMetadata topic;
  private final List<QueueMetadata> sealedQueues;
  private final List<QueueMetadata> queues;
  private final Int2IntHashMap ranksByQueueId = new Int2IntHashMap(-1);

  private MergePlan(TopicMetadata topic, List<QueueMetadata> sealedQueues) {
    this.topic = topic;
    this.sealedQueues = sealedQueues;
    queues =
        Stream.concat(
                sealedQueues.stream(),
                sealedQueues.stream()
                    .flatMap(sealedQueue -> listTargets(sealedQueue).stream())
                    .distinct()
                    .sorted(Comparator.comparingInt(QueueMetadata::index)))
            .toList();
    queues.forEach(queue -> ranksByQueueId.put(queue.queueId(), ranksByQueueId.size()));
  }

  /** Returns null unless the group has a sealed queue and one of its successors. */
  static @Nullable MergePlan create(@Nullable TopicMetadata topic, int groupId) {
    if (topic == null) {
      return null;
    }
    List<QueueMetadata> sealedQueues =
        topic.sealedRanges().stream()
            .filter(range -> range.groupId() == groupId)
            .sorted(Comparator.comparingLong(QueueRange::sealedVersion))
            .flatMap(range -> range.listQueues().stream())
            .filter(
                queue ->
                    topic.listOpenQueues(queue.hashRange()).stream()
                        .anyMatch(owner -> owner.groupId() == groupId))
            .toList();
    return sealedQueues.isEmpty() ? null : new MergePlan(topic, sealedQueues);
  }

  TopicMetadata getTopic() {
    return topic;
  }

  /**
   * Returns the sealed queues, oldest generation first, and then the open ones that they overlap.
   */
  List<QueueMetadata> getQueues() {
    return queues;
  }

  List<QueueMetadata> getSealedQueues() {
    return sealedQueues;
  }

  List<QueueMetadata> getOpenQueues() {
    return queues.subList(sealedQueues.size(), queues.size());
  }

  /** Returns -1 for a queue outside the plan. */
  int getRank(int queueId) {
    return ranksByQueueId.get(queueId);
  }

  boolean isSealed(int queueId) {
    return getRank(queueId) >= 0 && getRank(queueId) < sealedQueues.size();
  }

  /** Returns the open queues that get the messages of {@code queue}, in hash order. */
  List<QueueMetadata> listTargets(QueueMetadata queue) {
    return listOwners(queue).stream().filter(owner -> owner.groupId() == queue.groupId()).toList();
  }

  /** Like {@link #listTargets}, with the queues of other groups that an overdue merge can have. */
  List<QueueMetadata> listOwners(QueueMetadata queue) {
    return topic.listOpenQueues(queue.hashRange()).stream()
        .sorted(Comparator.comparingLong(target -> target.hashRange().start()))
        .toList();
  }

  /**
   * Returns whether {@code next}, a later version of the topic, lacks a sealed queue's share of a
   * target.
   */
  boolean losesSealedPartIn(TopicMetadata next) {
    for (QueueMetadata queue : sealedQueues) {
      for (QueueMetadata target : listTargets(queue)) {
        long hash = Math.max(queue.hashRange().start(), target.hashRange().start());
        if (next.sealedRanges().stream()
            .noneMatch(
                range ->
                    range.openedVersion() == queue.openedVersion()
                        && range.hashRange().contains(hash))) {
          return true;
        }
      }
    }
    return false;
  }

  static List<Integer> listIds(List<QueueMetadata> queues) {
    return queues.stream().map(QueueMetadata::queueId).toList();
  }
}
