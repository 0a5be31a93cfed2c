package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Orders the timers of one second without sorting, by one FIFO per millisecond. */
final class MillisecondSlots implements FiringOrder {
  /** An entry, plus its share of partly filled pages. */
  private static final int ENTRY_BYTES = 45;

  private final @Nullable EntryFifo[] slots = new EntryFifo[BucketKind.FINE.getMaxWidthMs()];

  /** All slots below this one are empty. */
  private int firstSlot = slots.length;

  /** All slots above this one are empty. */
  private int lastSlot;

  private long entryCount;

  @Override
  public void addEntry(int dueMs, EntryBatch events, int index, long attribute) {
    EntryFifo slot = slots[dueMs];
    if (slot == null) {
      slot = new EntryFifo();
      slots[dueMs] = slot;
    }
    slot.addEntry(events, index, attribute);
    firstSlot = Math.min(firstSlot, dueMs);
    lastSlot = Math.max(lastSlot, dueMs);
    entryCount++;
  }

  @Override
  public boolean findHead() {
    for (; firstSlot < slots.length; firstSlot++) {
      EntryFifo slot = slots[firstSlot];
      if (slot != null && !slot.isEmpty()) {
        return true;
      }
      slots[firstSlot] = null;
    }
    return false;
  }

  @Override
  public int getHeadDueMs() {
    return firstSlot;
  }

  @Override
  public EntryBatch getHeadPage() {
    return getHeadSlot().getHeadPage();
  }

  @Override
  public int getHeadIndex() {
    return getHeadSlot().getHeadIndex();
  }

  @Override
  public void removeHead() {
    getHeadSlot().removeHead();
    entryCount--;
  }

  @Override
  public long getEntryCount() {
    return entryCount;
  }

  @Override
  public long estimateBytes() {
    return entryCount * ENTRY_BYTES;
  }

  @Override
  public long removeLatestEntries() {
    EntryFifo slot = slots[lastSlot];
    while (slot == null || slot.isEmpty()) {
      slots[lastSlot] = null;
      slot = slots[--lastSlot];
    }
    entryCount--;
    return FiringOrder.computeSortKey(lastSlot, slot.removeTail());
  }

  @Override
  public void forEachEntry(ObjIntConsumer<EntryBatch> action) {
    forFirstEntries(Long.MAX_VALUE, Integer.MAX_VALUE, action);
  }

  @Override
  public void forFirstEntries(long throughMs, int count, ObjIntConsumer<EntryBatch> action) {
    int remainingCount = count;
    for (int dueMs = firstSlot;
        dueMs < slots.length && dueMs <= throughMs && remainingCount > 0;
        dueMs++) {
      EntryFifo slot = slots[dueMs];
      if (slot != null) {
        remainingCount -= slot.forFirstEntries(remainingCount, action);
      }
    }
  }

  private EntryFifo getHeadSlot() {
    return Objects.requireNonNull(slots[firstSlot]);
  }
}
