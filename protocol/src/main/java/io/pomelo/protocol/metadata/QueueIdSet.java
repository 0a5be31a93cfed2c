package io.pomelo.protocol.metadata;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An immutable set of one group's queue ids, whose size follows its ranges and not its ids. */
public final class QueueIdSet {
  public static final QueueIdSet EMPTY = new QueueIdSet(Stream.empty());

  /** The first and the end id of each maximal run of ids, in ascending order. */
  private final int[] bounds;

  /** Takes {@code ranges} that do not overlap. */
  public QueueIdSet(Stream<QueueRange> ranges) {
    int[] sorted =
        ranges
            .flatMapToInt(range -> IntStream.of(range.firstQueueId(), range.getEndQueueId()))
            .sorted()
            .toArray();
    int count = 0;
    for (int bound : sorted) {
      if (count > 0 && sorted[count - 1] == bound) {
        count--;
      } else {
        sorted[count++] = bound;
      }
    }
    bounds = Arrays.copyOf(sorted, count);
  }

  public boolean isEmpty() {
    return bounds.length == 0;
  }

  public boolean containsQueue(int queueId) {
    // An id is inside if it equals a first id, or would be inserted after one; both give even
    // results.
    return Arrays.binarySearch(bounds, queueId) % 2 == 0;
  }
}
