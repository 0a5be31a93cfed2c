package io.pomelo.bench.checker;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The offsets of one queue at which a message was seen, as ranges, so that its size depends on the
 * gaps and not on the message count. Thread-safe.
 */
final class SeenOffsets {
  /** All offsets below this one are in the set. */
  private long watermark;

  /** Ranges above the watermark: start to exclusive end. */
  private final NavigableMap<Long, Long> ranges = new TreeMap<>();

  /** Adds the offset and returns true, or returns false if it is already present. */
  synchronized boolean addOffset(long offset) {
    if (offset == watermark && ranges.isEmpty()) {
      watermark++;
      return true;
    }
    if (containsOffset(offset)) {
      return false;
    }
    long end = Objects.requireNonNullElse(ranges.remove(offset + 1), offset + 1);
    if (offset == watermark) {
      watermark = end;
    } else {
      Map.Entry<Long, Long> previous = ranges.floorEntry(offset);
      ranges.put(
          previous != null && previous.getValue() == offset ? previous.getKey() : offset, end);
    }
    return true;
  }

  synchronized boolean containsOffset(long offset) {
    Map.Entry<Long, Long> range = ranges.floorEntry(offset);
    return offset < watermark || (range != null && offset < range.getValue());
  }

  synchronized int getRangeCount() {
    return ranges.size();
  }
}
