package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;

/**
 * The acknowledged offsets of one queue.
 *
 * @param watermark the lowest offset that is not acknowledged
 * @param ranges acknowledged offsets above the watermark: ascending, non-empty and not adjacent to
 *     each other. Only the lowest {@link #MAX_RANGE_COUNT} are kept, so what is redelivered is a
 *     suffix of each key's messages.
 */
public record QueueProgress(long watermark, List<OffsetRange> ranges) implements Encodable {
  public static final int MAX_RANGE_COUNT = 1024;

  public QueueProgress {
    ranges =
        List.copyOf(ranges.size() > MAX_RANGE_COUNT ? ranges.subList(0, MAX_RANGE_COUNT) : ranges);
  }

  /** Returns the offsets that are acknowledged in this progress or in {@code other}. */
  public QueueProgress mergeWith(QueueProgress other) {
    List<OffsetRange> sorted = new ArrayList<>(ranges);
    sorted.addAll(other.ranges);
    sorted.sort(Comparator.comparingLong(OffsetRange::startOffset));
    long mergedWatermark = Math.max(watermark, other.watermark);
    List<OffsetRange> merged = new ArrayList<>();
    for (OffsetRange range : sorted) {
      int lastIndex = merged.size() - 1;
      if (range.startOffset() <= mergedWatermark) {
        mergedWatermark = Math.max(mergedWatermark, range.endOffset());
      } else if (merged.isEmpty() || range.startOffset() > merged.get(lastIndex).endOffset()) {
        merged.add(range);
      } else if (range.endOffset() > merged.get(lastIndex).endOffset()) {
        merged.set(
            lastIndex, new OffsetRange(merged.get(lastIndex).startOffset(), range.endOffset()));
      }
    }
    return new QueueProgress(mergedWatermark, merged);
  }

  /**
   * Returns all of this progress, the watermark of {@code commit}, and the longest prefix of its
   * ranges for which the result has at most {@code maxRangeCount} ranges. Both parts contain a
   * prefix of each key's messages, so their union does too.
   *
   * @param maxRangeCount from the range count of this progress to {@link #MAX_RANGE_COUNT}
   */
  public QueueProgress mergePrefixOf(QueueProgress commit, int maxRangeCount) {
    QueueProgress base = mergeWith(new QueueProgress(commit.watermark, List.of()));
    List<OffsetRange> baseRanges = new ArrayList<>(base.ranges);
    baseRanges.add(0, new OffsetRange(0, base.watermark));
    int rangeCount = base.ranges.size();
    int prefixLength = 0;
    int firstIndex = 0;
    int endIndex = 0;
    for (int index = 0; index < commit.ranges.size(); index++) {
      OffsetRange added = commit.ranges.get(index);
      while (endIndex < baseRanges.size()
          && baseRanges.get(endIndex).startOffset() <= added.endOffset()) {
        endIndex++;
      }
      while (firstIndex < endIndex
          && baseRanges.get(firstIndex).endOffset() < added.startOffset()) {
        firstIndex++;
      }
      // The added range joins the base ranges that it touches into one.
      rangeCount += 1 - (endIndex - firstIndex);
      if (rangeCount <= maxRangeCount) {
        prefixLength = index + 1;
      }
    }
    return base.mergeWith(new QueueProgress(0, commit.ranges.subList(0, prefixLength)));
  }

  /** Returns the offset from which none is acknowledged. */
  public long getEndOffset() {
    return ranges.isEmpty() ? watermark : ranges.get(ranges.size() - 1).endOffset();
  }

  /** Returns the part of this progress below {@code endOffset}. */
  public QueueProgress truncateAt(long endOffset) {
    return new QueueProgress(
        Math.min(watermark, endOffset),
        ranges.stream()
            .filter(range -> range.startOffset() < endOffset)
            .map(
                range ->
                    new OffsetRange(range.startOffset(), Math.min(range.endOffset(), endOffset)))
            .toList());
  }

  /** Returns whether {@code offset} is acknowledged. */
  public boolean containsOffset(long offset) {
    int index =
        Collections.binarySearch(
            ranges,
            new OffsetRange(offset, offset),
            Comparator.comparingLong(OffsetRange::startOffset));
    int floorIndex = index >= 0 ? index : -index - 2;
    return offset < (floorIndex < 0 ? watermark : ranges.get(floorIndex).endOffset());
  }

  /**
   * Returns this progress with {@code offsets} acknowledged, as far as the limit on ranges allows.
   */
  public QueueProgress withOffsets(SortedSet<Long> offsets) {
    return mergeWith(
        new QueueProgress(
            0, offsets.stream().map(offset -> new OffsetRange(offset, offset + 1)).toList()));
  }

  /** Returns this progress with {@code offsets}, of which there is at least one, unacknowledged. */
  public QueueProgress withoutOffsets(SortedSet<Long> offsets) {
    List<OffsetRange> acknowledged = new ArrayList<>(ranges);
    acknowledged.add(0, new OffsetRange(0, watermark));
    List<OffsetRange> remaining = new ArrayList<>();
    for (OffsetRange range : acknowledged) {
      long startOffset = range.startOffset();
      for (long offset : offsets.subSet(startOffset, range.endOffset())) {
        remaining.add(new OffsetRange(startOffset, offset));
        startOffset = offset + 1;
      }
      remaining.add(new OffsetRange(startOffset, range.endOffset()));
    }
    remaining.removeIf(
        range -> range.startOffset() == 0 || range.startOffset() == range.endOffset());
    return new QueueProgress(Math.min(watermark, offsets.first()), remaining);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, watermark);
    Wire.writeVarInt(target, ranges.size());
    long previousEnd = watermark;
    for (OffsetRange range : ranges) {
      Wire.writeVarLong(target, range.startOffset() - previousEnd);
      Wire.writeVarLong(target, range.endOffset() - range.startOffset());
      previousEnd = range.endOffset();
    }
  }

  public static QueueProgress decode(ByteBuf source) {
    long watermark = readOffset(source);
    return new QueueProgress(watermark, readRanges(source, watermark));
  }

  static long readOffset(ByteBuf source) {
    long offset = Wire.readVarLong(source);
    if (offset < 0) {
      throw Wire.newMalformedException("offset " + offset + " is negative");
    }
    return offset;
  }

  /** Reads what follows the watermark, and allocates nothing if there are no ranges. */
  static List<OffsetRange> readRanges(ByteBuf source, long watermark) {
    int count = Wire.readCount(source);
    if (count == 0) {
      return List.of();
    }
    Limits.checkLimit("acknowledged range count", count, MAX_RANGE_COUNT, "ranges");
    OffsetRange[] ranges = new OffsetRange[count];
    long previousEnd = watermark;
    for (int i = 0; i < count; i++) {
      long startOffset = readOffsetAbove(source, previousEnd);
      previousEnd = readOffsetAbove(source, startOffset);
      ranges[i] = new OffsetRange(startOffset, previousEnd);
    }
    return List.of(ranges);
  }

  private static long readOffsetAbove(ByteBuf source, long previousOffset) {
    long offset = previousOffset + Wire.readVarLong(source);
    if (offset <= previousOffset) {
      throw Wire.newMalformedException(
          "acknowledged range bound "
              + offset
              + " is not above the previous bound "
              + previousOffset);
    }
    return offset;
  }
}
