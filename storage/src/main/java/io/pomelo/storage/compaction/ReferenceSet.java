package io.pomelo.storage.compaction;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Collects references in any order, at 12 bytes each, and returns each once, by position. One
 * thread uses it at a time.
 */
final class ReferenceSet {
  /** Records, and the checksum in the reference to each. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Batch(PositionMap records, int[] checksums) {}

  /** A record is smaller than a log entry, whose limit is 16 MiB. */
  private static final int SIZE_BITS = 24;

  private static final long WINDOW_MASK = (1L << (Long.SIZE - 1 - SIZE_BITS)) - 1;

  /** A location is a position relative to the window's start, followed by a size. */
  private record UnsortedWindow(LongStream.Builder locations, IntStream.Builder checksums) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record SortedWindow(long[] locations, int[] checksums, int count) {}

  private final Long2ObjectHashMap<UnsortedWindow> unsortedWindows = new Long2ObjectHashMap<>();
  private final NavigableMap<Long, SortedWindow> sortedWindows = new TreeMap<>();

  /** The index of the next reference in the first sorted window. */
  private int nextIndex;

  void addReference(long position, int size, int checksum) {
    UnsortedWindow window =
        unsortedWindows.computeIfAbsent(
            position & ~WINDOW_MASK,
            _ -> new UnsortedWindow(LongStream.builder(), IntStream.builder()));
    window.locations().add(((position & WINDOW_MASK) << SIZE_BITS) | size);
    window.checksums().add(checksum);
  }

  /** Ends the additions. It takes too long for the replica thread. */
  void sortReferences() {
    unsortedWindows.forEach((start, window) -> sortedWindows.put(start, sortWindow(window)));
    unsortedWindows.clear();
  }

  private static SortedWindow sortWindow(UnsortedWindow window) {
    long[] unsorted = window.locations().build().toArray();
    long[] locations = unsorted.clone();
    Arrays.sort(locations);
    int count = 1;
    for (long location : locations) {
      if (location != locations[count - 1]) {
        locations[count++] = location;
      }
    }
    int[] checksums = new int[count];
    PrimitiveIterator.OfInt unsortedChecksums = window.checksums().build().iterator();
    for (long location : unsorted) {
      checksums[Arrays.binarySearch(locations, 0, count, location)] = unsortedChecksums.nextInt();
    }
    return new SortedWindow(locations, checksums, count);
  }

  boolean hasRemaining() {
    return !sortedWindows.isEmpty();
  }

  /**
   * Removes the next references: at least one, and no further one once their sizes reach {@code
   * maxBytes}.
   */
  Batch takeBatch(long maxBytes) {
    long windowStart = sortedWindows.firstKey();
    SortedWindow window = Objects.requireNonNull(sortedWindows.get(windowStart));
    int firstIndex = nextIndex;
    PositionMap records = new PositionMap();
    do {
      long location = window.locations()[nextIndex++];
      records.addRange(
          windowStart + (location >>> SIZE_BITS), (int) location & ((1 << SIZE_BITS) - 1));
    } while (nextIndex < window.count() && records.getTotalBytes() < maxBytes);
    Batch batch = new Batch(records, Arrays.copyOfRange(window.checksums(), firstIndex, nextIndex));
    if (nextIndex == window.count()) {
      sortedWindows.remove(windowStart);
      nextIndex = 0;
    }
    return batch;
  }
}
