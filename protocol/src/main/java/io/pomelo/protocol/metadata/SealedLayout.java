package io.pomelo.protocol.metadata;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Relates the sealed queues of a topic to the groups that have their hashes now. */
public final class SealedLayout {
  private SealedLayout() {}

  /** Returns whether each sealed queue is in the group that has all its hashes. */
  public static boolean isGathered(TopicMetadata topic) {
    return !spansGroups(topic) && listMisplacedRanges(topic).isEmpty();
  }

  /** Returns whether a sealed range has hashes of two groups, and so must be split. */
  public static boolean spansGroups(TopicMetadata topic) {
    NavigableSet<Long> starts = listGroupStarts(topic);
    return topic.sealedRanges().stream()
        .map(QueueRange::hashRange)
        .anyMatch(hashes -> !starts.subSet(hashes.start(), false, hashes.end(), false).isEmpty());
  }

  /**
   * Returns the sealed ranges that are not in the group of their {@linkplain #getSuccessor
   * successor}.
   */
  public static List<QueueRange> listMisplacedRanges(TopicMetadata topic) {
    return topic.sealedRanges().stream()
        .filter(range -> getSuccessor(topic, range).groupId() != range.groupId())
        .toList();
  }

  /** Returns the open range that has the first hash of {@code sealedRange}. */
  public static QueueRange getSuccessor(TopicMetadata topic, QueueRange sealedRange) {
    return topic.routeKey(sealedRange.hashRange().start() << Integer.SIZE);
  }

  /** Returns the hashes above 0 at which the open queues of another group begin. */
  static NavigableSet<Long> listGroupStarts(TopicMetadata topic) {
    NavigableSet<Long> starts = new TreeSet<>();
    List<QueueRange> ranges = topic.queueRanges();
    for (int index = 1; index < ranges.size(); index++) {
      if (ranges.get(index).groupId() != ranges.get(index - 1).groupId()) {
        starts.add(ranges.get(index).hashRange().start());
      }
    }
    return starts;
  }
}
