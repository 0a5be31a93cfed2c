package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ObjIntConsumer;

/** Orders the timers of an overdue bucket, whose range has too many milliseconds for slots. */
final class DueTimeHeap implements FiringOrder {
  private static final int PAGE_ENTRIES = 32;

  /** An entry and its boxed key, plus their copies during {@link #removeLatestEntries}. */
  static final int ENTRY_BYTES = 128;

  /** The entries in the order of their addition. */
  private final List<EntryBatch> pages = new ArrayList<>();

  /** A key is a due time, followed by the number of its entry. */
  private final PriorityQueue<Long> keys = new PriorityQueue<>();

  private int addedCount;

  @Override
  public void addEntry(int dueMs, EntryBatch events, int index, long attribute) {
    if (addedCount % PAGE_ENTRIES == 0) {
      pages.add(new EntryBatch(PAGE_ENTRIES));
    }
    pages.getLast().addEntry(events, index, attribute);
    keys.add(((long) dueMs << Integer.SIZE) | addedCount++);
  }

  @Override
  public boolean findHead() {
    return !keys.isEmpty();
  }

  @Override
  public int getHeadDueMs() {
    return (int) (keys.element() >>> Integer.SIZE);
  }

  @Override
  public EntryBatch getHeadPage() {
    return pages.get(keys.element().intValue() / PAGE_ENTRIES);
  }

  @Override
  public int getHeadIndex() {
    return keys.element().intValue() % PAGE_ENTRIES;
  }

  @Override
  public void removeHead() {
    keys.remove();
  }

  @Override
  public void forEachEntry(ObjIntConsumer<EntryBatch> action) {
    for (EntryBatch page : pages) {
      for (int index = 0; index < page.getCount(); index++) {
        action.accept(page, index);
      }
    }
  }

  @Override
  public void forFirstEntries(long throughMs, int count, ObjIntConsumer<EntryBatch> action) {
    List<Long> visitedKeys = new ArrayList<>();
    while (visitedKeys.size() < count && findHead() && getHeadDueMs() <= throughMs) {
      action.accept(getHeadPage(), getHeadIndex());
      visitedKeys.add(keys.remove());
    }
    keys.addAll(visitedKeys);
  }

  @Override
  public long getEntryCount() {
    return keys.size();
  }

  @Override
  public long estimateBytes() {
    return (long) addedCount * ENTRY_BYTES;
  }

  /** Rebuilds the heap, which also frees the entries that have left it. */
  @Override
  public long removeLatestEntries() {
    long[] sortedKeys = keys.stream().mapToLong(Long::longValue).toArray();
    Arrays.sort(sortedKeys);
    List<EntryBatch> oldPages = List.copyOf(pages);
    int maxCount = addedCount - addedCount / 4;
    keys.clear();
    pages.clear();
    addedCount = 0;
    for (long key : sortedKeys) {
      int dueMs = (int) (key >>> Integer.SIZE);
      EntryBatch page = oldPages.get((int) key / PAGE_ENTRIES);
      int index = (int) key % PAGE_ENTRIES;
      if (addedCount == maxCount) {
        return FiringOrder.computeSortKey(dueMs, page.getAttribute(index));
      }
      addEntry(dueMs, page, index, page.getAttribute(index));
    }
    return Long.MAX_VALUE;
  }
}
