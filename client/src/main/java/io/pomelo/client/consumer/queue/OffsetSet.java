package io.pomelo.client.consumer.queue;

import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * A sparse bitmap of offsets that are added in ascending order. It costs about one bit per offset
 * near its members, so a key can stay blocked behind millions of messages.
 */
final class OffsetSet {
  private static final int BLOCK_SIZE = 4096;

  /** The non-empty blocks before the newest one, by their first offset. */
  private final NavigableMap<Long, BitSet> olderBlocks = new TreeMap<>();

  private BitSet newestBlock = new BitSet();
  private long newestBlockStart;

  /**
   * The members from {@link #recentStart} on; the blocks hold only earlier ones. A queue that keeps
   * up needs nothing else, which saves two cache misses per message.
   */
  private long recentBits;

  private long recentStart;

  /** False only if the blocks are empty, which then need not be read for a commit. */
  private boolean mayHaveBlocks;

  /** Adds {@code offset}, which is greater than every offset added before. */
  void add(long offset) {
    if (recentBits == 0 || offset - recentStart >= Long.SIZE) {
      moveRecentToBlocks();
      recentStart = offset;
    }
    recentBits |= 1L << (offset - recentStart);
  }

  private void moveRecentToBlocks() {
    long start = recentStart;
    for (; recentBits != 0; recentBits &= recentBits - 1) {
      long offset = start + Long.numberOfTrailingZeros(recentBits);
      addToBlocks(offset);
      recentStart = offset + 1;
    }
  }

  private void addToBlocks(long offset) {
    mayHaveBlocks = true;
    if (newestBlock.isEmpty()) {
      newestBlockStart = offset;
    } else if (offset - newestBlockStart >= BLOCK_SIZE) {
      olderBlocks.put(newestBlockStart, newestBlock);
      newestBlock = new BitSet();
      newestBlockStart = offset;
    }
    newestBlock.set((int) (offset - newestBlockStart));
  }

  /** Removes {@code offset}, which is a member. */
  void remove(long offset) {
    if (offset >= recentStart) {
      recentBits &= ~(1L << (offset - recentStart));
      return;
    }
    if (offset >= newestBlockStart) {
      newestBlock.clear((int) (offset - newestBlockStart));
      return;
    }
    Map.Entry<Long, BitSet> block = Objects.requireNonNull(olderBlocks.floorEntry(offset));
    block.getValue().clear((int) (offset - block.getKey()));
    if (block.getValue().isEmpty()) {
      olderBlocks.remove(block.getKey());
    }
  }

  /** Removes all members below {@code endOffset}. */
  void removeBefore(long endOffset) {
    moveRecentToBlocks();
    olderBlocks
        .headMap(endOffset)
        .entrySet()
        .removeIf(block -> clearBefore(block.getValue(), endOffset - block.getKey()));
    clearBefore(newestBlock, endOffset - newestBlockStart);
  }

  /** Returns whether {@code block} is empty afterward. */
  private static boolean clearBefore(BitSet block, long endIndex) {
    block.clear(0, (int) Math.max(0, Math.min(endIndex, BLOCK_SIZE)));
    return block.isEmpty();
  }

  boolean contains(long offset) {
    if (offset >= recentStart) {
      return offset - recentStart < Long.SIZE && (recentBits & (1L << (offset - recentStart))) != 0;
    }
    Map.Entry<Long, BitSet> block =
        offset >= newestBlockStart
            ? Map.entry(newestBlockStart, newestBlock)
            : olderBlocks.floorEntry(offset);
    return block != null
        && offset - block.getKey() < BLOCK_SIZE
        && block.getValue().get((int) (offset - block.getKey()));
  }

  /** Returns the progress that acknowledges the offsets below {@code endOffset} not in this set. */
  QueueProgress getComplement(long endOffset) {
    moveRecentToBlocks();
    if (!mayHaveBlocks) {
      return new QueueProgress(endOffset, List.of());
    }
    List<OffsetRange> memberRanges = new ArrayList<>();
    olderBlocks.forEach((start, block) -> appendRanges(memberRanges, start, block));
    appendRanges(memberRanges, newestBlockStart, newestBlock);
    mayHaveBlocks = !memberRanges.isEmpty();
    memberRanges.add(new OffsetRange(endOffset, Long.MAX_VALUE));
    List<OffsetRange> complement = new ArrayList<>();
    for (int i = 1; i < memberRanges.size() && i <= QueueProgress.MAX_RANGE_COUNT; i++) {
      long start = memberRanges.get(i - 1).endOffset();
      long end = memberRanges.get(i).startOffset();
      if (start < end) {
        complement.add(new OffsetRange(start, end));
      }
    }
    return new QueueProgress(memberRanges.get(0).startOffset(), complement);
  }

  /** Stops once there are enough ranges to enclose as many gaps as a commit can hold. */
  private static void appendRanges(List<OffsetRange> ranges, long blockStart, BitSet block) {
    int index = block.nextSetBit(0);
    while (index >= 0 && ranges.size() <= QueueProgress.MAX_RANGE_COUNT) {
      long start = blockStart + index;
      if (!ranges.isEmpty() && ranges.get(ranges.size() - 1).endOffset() == start) {
        start = ranges.remove(ranges.size() - 1).startOffset();
      }
      int endIndex = block.nextClearBit(index);
      ranges.add(new OffsetRange(start, blockStart + endIndex));
      index = block.nextSetBit(endIndex);
    }
  }
}
