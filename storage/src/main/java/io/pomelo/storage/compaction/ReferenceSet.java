package io.pomelo.storage.compaction;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Collects references in any order, at 8 bytes each, and returns each once, by position. One thread
 * uses it at a time.
 */
final class ReferenceSet {
  /** A record is smaller than a log entry, whose limit is 16 MiB. */
  private static final int SIZE_BITS = 24;

  private static final long WINDOW_MASK = (1L << (Long.SIZE - 1 - SIZE_BITS)) - 1;

  /** An element is a position relative to the window's start, followed by a size. */
  private final Long2ObjectHashMap<LongStream.Builder> unsortedWindows = new Long2ObjectHashMap<>();

  private final NavigableMap<Long, long[]> sortedWindows = new TreeMap<>();

  /** The index of the next reference in the first sorted window. */
  private int nextIndex;

  void addReference(long position, int size) {
    unsortedWindows
        .computeIfAbsent(position & ~WINDOW_MASK, _ -> LongStream.builder())
        .add(((position & WINDOW_MASK) << SIZE_BITS) | size);
  }

  /** Ends the additions. It takes too long for the replica thread. */
  void sortReferences() {
    unsortedWindows.forEach(
        (windowStart, builder) -> {
          long[] references = builder.build().toArray();
          Arrays.sort(references);
          sortedWindows.put(windowStart, references);
        });
    unsortedWindows.clear();
  }

  boolean hasRemaining() {
    return !sortedWindows.isEmpty();
  }

  /**
   * Removes the next references: at least one, and no further one once their sizes reach {@code
   * maxBytes}.
   */
  PositionMap takeBatch(long maxBytes) {
    long windowStart = sortedWindows.firstKey();
    long[] references = Objects.requireNonNull(sortedWindows.get(windowStart));
    PositionMap batch = new PositionMap();
    do {
      long reference = references[nextIndex];
      batch.addRange(
          windowStart + (reference >>> SIZE_BITS), (int) reference & ((1 << SIZE_BITS) - 1));
      while (nextIndex < references.length && references[nextIndex] == reference) {
        nextIndex++;
      }
    } while (nextIndex < references.length && batch.getTotalBytes() < maxBytes);
    if (nextIndex == references.length) {
      sortedWindows.remove(windowStart);
      nextIndex = 0;
    }
    return batch;
  }
}
