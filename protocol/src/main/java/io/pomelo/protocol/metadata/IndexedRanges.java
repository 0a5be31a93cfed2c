package io.pomelo.protocol.metadata;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of ranges with a binary search by queue id. Splits can leave a topic with one
 * range for each queue, and callers look up each of its queues.
 */
final class IndexedRanges extends AbstractList<QueueRange> implements RandomAccess {
  /** A shorter list is scanned. */
  private static final int MIN_INDEXED_SIZE = 32;

  private final QueueRange[] ranges;

  /** Built by the first search, on any thread, because most versions of a topic get none. */
  private volatile QueueRange @Nullable [] rangesByQueueId;

  private IndexedRanges(List<QueueRange> ranges) {
    this.ranges = ranges.toArray(QueueRange[]::new);
  }

  /** Like {@link List#copyOf}. */
  static List<QueueRange> copyOf(List<QueueRange> ranges) {
    if (ranges instanceof IndexedRanges) {
      return ranges;
    }
    return ranges.size() < MIN_INDEXED_SIZE ? List.copyOf(ranges) : new IndexedRanges(ranges);
  }

  /** Returns the queue with these ids in {@code ranges}, or null. */
  static @Nullable QueueMetadata findQueue(List<QueueRange> ranges, int groupId, int queueId) {
    for (QueueRange range :
        ranges instanceof IndexedRanges indexed ? indexed.listFloor(groupId, queueId) : ranges) {
      if (range.groupId() == groupId
          && range.firstQueueId() <= queueId
          && queueId < range.getEndQueueId()) {
        return range.getQueue(queueId - range.firstQueueId());
      }
    }
    return null;
  }

  @Override
  public QueueRange get(int index) {
    return ranges[index];
  }

  @Override
  public int size() {
    return ranges.length;
  }

  /** Returns the last range that starts at or below these ids, if there is one. */
  private List<QueueRange> listFloor(int groupId, int queueId) {
    QueueRange[] sorted = rangesByQueueId;
    if (sorted == null) {
      sorted = ranges.clone();
      Arrays.sort(sorted, Comparator.comparingLong(IndexedRanges::getFirstKey));
      rangesByQueueId = sorted;
    }
    int low = 0;
    int high = sorted.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getFirstKey(sorted[middle]) <= toKey(groupId, queueId)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? List.of() : List.of(sorted[low - 1]);
  }

  private static long getFirstKey(QueueRange range) {
    return toKey(range.groupId(), range.firstQueueId());
  }

  private static long toKey(int groupId, int queueId) {
    return ((long) groupId << Integer.SIZE) + queueId;
  }
}
