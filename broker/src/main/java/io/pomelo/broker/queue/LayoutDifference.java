package io.pomelo.broker.queue;

import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * What an update does to the queues that a topic had in one group. It follows from the two layouts
 * alone, so a group may skip the versions between them.
 *
 * @param departures the queues that another group has now
 */
record LayoutDifference(List<QueueSplit> splits, List<QueueMetadata> departures) {
  /** {@code isHidden} selects the ids of the queues that a move brings, which have no parent. */
  static LayoutDifference compute(
      TopicMetadata previous, TopicMetadata next, int groupId, IntPredicate isHidden) {
    Int2ObjectHashMap<QueueMetadata> oldById = new Int2ObjectHashMap<>();
    Map<Long, NavigableMap<Long, QueueMetadata>> oldByGenerationAndStart = new TreeMap<>();
    for (QueueMetadata queue : previous.listQueues(groupId)) {
      oldById.put(queue.queueId(), queue);
      if (!queue.isSealed() || next.hasSealedPartOf(queue)) {
        oldByGenerationAndStart
            .computeIfAbsent(getGeneration(queue), _ -> new TreeMap<>())
            .put(queue.hashRange().start(), queue);
      }
    }
    Map<QueueMetadata, QueueMetadata> keptQueues = new LinkedHashMap<>();
    Map<QueueMetadata, List<QueueMetadata>> childrenByParent = new LinkedHashMap<>();
    for (QueueMetadata queue : next.listQueues(groupId)) {
      QueueMetadata old = oldById.get(queue.queueId());
      Map.Entry<Long, QueueMetadata> parent =
          oldByGenerationAndStart
              .getOrDefault(getGeneration(queue), Collections.emptyNavigableMap())
              .floorEntry(queue.hashRange().start());
      if (old != null && old.index() == queue.index()) {
        keptQueues.put(old, queue);
      } else if (parent != null
          && queue.hashRange().end() <= parent.getValue().hashRange().end()
          && !isHidden.test(queue.queueId())) {
        childrenByParent.computeIfAbsent(parent.getValue(), _ -> new ArrayList<>()).add(queue);
      }
    }
    List<QueueSplit> splits = new ArrayList<>();
    List<QueueMetadata> departures = new ArrayList<>();
    for (QueueMetadata old :
        oldByGenerationAndStart.values().stream()
            .flatMap(queues -> queues.values().stream())
            .toList()) {
      QueueMetadata kept = keptQueues.get(old);
      HashRange range = kept == null ? old.hashRange() : kept.hashRange();
      List<QueueMetadata> children = childrenByParent.getOrDefault(old, List.of());
      if (!range.equals(old.hashRange()) || (kept == null && !children.isEmpty())) {
        splits.add(new QueueSplit(old, range, children));
      }
      if (kept == null) {
        departures.add(old);
      }
    }
    return new LayoutDifference(splits, departures);
  }

  /** The queues of one generation do not overlap, and a split keeps the generation. */
  private static long getGeneration(QueueMetadata queue) {
    return queue.isSealed() ? queue.openedVersion() : Long.MAX_VALUE;
  }
}
