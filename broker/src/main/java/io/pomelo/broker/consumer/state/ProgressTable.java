package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.consumer.OffsetRange;
import io.pomelo.protocol.consumer.QueueProgress;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;

/** The acknowledged offsets of a subscription's queues, by {@linkplain TopicQueues slot}. */
public final class ProgressTable {
  private final long[] watermarks;

  /** Has only the slots with acknowledged ranges, which most queues lack. Lists are immutable. */
  private final Int2ObjectHashMap<List<OffsetRange>> rangesBySlot = new Int2ObjectHashMap<>();

  /** The slots whose sealed predecessors an owner has seen finished. */
  private final BitSet handedOverSlots = new BitSet();

  private int rangeCount;

  /** Takes ownership of {@code watermarks}. */
  public ProgressTable(long[] watermarks) {
    this.watermarks = watermarks;
  }

  static ProgressTable decode(ByteBuf source, int slotCount) {
    ProgressTable table = new ProgressTable(new long[slotCount]);
    for (int slot = 0; slot < slotCount; slot++) {
      QueueProgress progress = QueueProgress.decode(source);
      table.setProgress(slot, progress.watermark(), progress.ranges());
    }
    table.handedOverSlots.or(BitSet.valueOf(Wire.readBytes(source)));
    return table;
  }

  /** Returns the current state, which any thread may encode for {@link #decode}. */
  Encodable createSnapshot() {
    long[] copiedWatermarks = watermarks.clone();
    Map<Integer, List<OffsetRange>> copiedRanges =
        rangeCount == 0 ? Map.of() : new Int2ObjectHashMap<>(rangesBySlot);
    byte[] handedOverBits = handedOverSlots.toByteArray();
    return target -> {
      for (int slot = 0; slot < copiedWatermarks.length; slot++) {
        new QueueProgress(copiedWatermarks[slot], copiedRanges.getOrDefault(slot, List.of()))
            .encode(target);
      }
      Wire.writeBytes(target, handedOverBits);
    };
  }

  /** See {@link Subscription#remapSlots}. A new queue starts at offset 0. */
  ProgressTable remapSlots(int[] previousSlots) {
    ProgressTable table = new ProgressTable(new long[previousSlots.length]);
    for (int slot = 0; slot < previousSlots.length; slot++) {
      int previous = previousSlots[slot];
      if (previous >= 0) {
        table.setProgress(
            slot, watermarks[previous], rangesBySlot.getOrDefault(previous, List.of()));
        table.setHandoverComplete(slot, isHandoverComplete(previous));
      }
    }
    return table;
  }

  public boolean isHandoverComplete(int slot) {
    return handedOverSlots.get(slot);
  }

  public void setHandoverComplete(int slot, boolean isComplete) {
    handedOverSlots.set(slot, isComplete);
  }

  void clearCompletedHandovers() {
    handedOverSlots.clear();
  }

  public long getWatermark(int slot) {
    return watermarks[slot];
  }

  public QueueProgress getProgress(int slot) {
    return new QueueProgress(watermarks[slot], rangesBySlot.getOrDefault(slot, List.of()));
  }

  public boolean isAcknowledged(int slot, long offset) {
    return getProgress(slot).containsOffset(offset);
  }

  /**
   * Counts the unacknowledged offsets from {@code startOffset} to the queue's {@code endOffset}.
   */
  public long countUnacknowledged(int slot, long startOffset, long endOffset) {
    long count = endOffset - Math.max(startOffset, watermarks[slot]);
    for (OffsetRange range : rangesBySlot.getOrDefault(slot, List.of())) {
      count -= Math.max(0, range.endOffset() - Math.max(startOffset, range.startOffset()));
    }
    return count;
  }

  /** Computes {@link #getRangeCount} from the ranges themselves. */
  long recountRanges() {
    return rangesBySlot.values().stream().mapToLong(List::size).sum();
  }

  public int getRangeCount() {
    return rangeCount;
  }

  /**
   * Adds acknowledged offsets. If the range count would grow by more than {@code maxAddedRanges},
   * the highest of {@code ranges} are dropped. No stored range is, because a successor queue or an
   * operator may already rely on it.
   */
  public void mergeProgress(
      int slot, long watermark, List<OffsetRange> ranges, int maxAddedRanges) {
    if (ranges.isEmpty()) {
      // A watermark alone adds no range, and so evicts none.
      mergeAndEvictRanges(slot, watermark, ranges, 0);
      return;
    }
    QueueProgress stored = getProgress(slot);
    QueueProgress merged =
        stored.mergePrefixOf(
            new QueueProgress(watermark, ranges),
            Math.min(QueueProgress.MAX_RANGE_COUNT, stored.ranges().size() + maxAddedRanges));
    setProgress(slot, merged.watermark(), merged.ranges());
  }

  /**
   * The merge of format versions 1 and 2, which drops the highest ranges even if they are stored.
   */
  void mergeAndEvictRanges(int slot, long watermark, List<OffsetRange> ranges, int maxAddedRanges) {
    if (ranges.isEmpty() && (rangeCount == 0 || !rangesBySlot.containsKey(slot))) {
      watermarks[slot] = Math.max(watermarks[slot], watermark);
      return;
    }
    QueueProgress stored = getProgress(slot);
    QueueProgress merged = stored.mergeWith(new QueueProgress(watermark, ranges));
    int keptCount = Math.min(merged.ranges().size(), stored.ranges().size() + maxAddedRanges);
    setProgress(slot, merged.watermark(), List.copyOf(merged.ranges().subList(0, keptCount)));
  }

  void setProgress(int slot, long watermark, List<OffsetRange> ranges) {
    watermarks[slot] = watermark;
    List<OffsetRange> previous =
        ranges.isEmpty() ? rangesBySlot.remove(slot) : rangesBySlot.put(slot, ranges);
    rangeCount += ranges.size() - (previous == null ? 0 : previous.size());
  }
}
