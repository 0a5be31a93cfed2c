package io.pomelo.controller.placement;

import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;

/** Chooses the hashes at which a topic's queues are split to reach a higher queue count. */
final class QueueSplitter {
  private record Division(HashRange hashes, int partCount, int rank) {
    /** The low precision makes widths equal that differ only by rounding. */
    float getPartWidth() {
      return (float) hashes.getWidth() / partCount;
    }
  }

  private QueueSplitter() {}

  /**
   * Returns the starts of {@code queueCount} queues. They include all current starts, and {@code
   * requiredStarts} even if that exceeds the count. The widest queues are split first, into equal
   * parts; among equally wide ones, the splits are spread over the hashes, and so over the groups.
   */
  static NavigableSet<Long> chooseStarts(
      TopicMetadata topic, Set<Long> requiredStarts, int queueCount) {
    NavigableSet<Long> starts = new TreeSet<>(requiredStarts);
    topic.listQueues().forEach(queue -> starts.add(queue.hashRange().start()));
    PriorityQueue<Division> divisions =
        new PriorityQueue<>(
            Comparator.comparingDouble(Division::getPartWidth)
                .reversed()
                .thenComparingInt(Division::rank));
    for (long start : starts) {
      long end = Objects.requireNonNullElse(starts.higher(start), HashRange.ALL.end());
      divisions.add(
          new Division(new HashRange(start, end), 1, Integer.reverse(divisions.size()) >>> 1));
    }
    for (int count = starts.size(); count < queueCount; count++) {
      Division widest = divisions.remove();
      divisions.add(new Division(widest.hashes(), widest.partCount() + 1, widest.rank()));
    }
    for (Division division : divisions) {
      for (int part = 1; part < division.partCount(); part++) {
        starts.add(division.hashes().getPartStart(part, division.partCount()));
      }
    }
    return starts;
  }
}
