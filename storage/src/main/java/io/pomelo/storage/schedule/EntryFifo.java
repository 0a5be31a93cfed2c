package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A queue of entries in linked pages of growing size, so that growth never copies. */
final class EntryFifo {
  private static final int MIN_PAGE_ENTRIES = 4;
  private static final int MAX_PAGE_ENTRIES = 512;

  private static final class Page extends EntryBatch {
    @Nullable Page next;
    @Nullable Page previous;

    Page(int capacity) {
      super(capacity);
    }
  }

  private Page head = new Page(MIN_PAGE_ENTRIES);
  private Page tail = head;
  private int headIndex;

  boolean isEmpty() {
    return head == tail && headIndex == head.getCount();
  }

  void addEntry(EntryBatch source, int index, long attribute) {
    tail.addEntry(source, index, attribute);
    if (tail.isFull()) {
      Page page = new Page(Math.min(2 * tail.getCapacity(), MAX_PAGE_ENTRIES));
      tail.next = page;
      page.previous = tail;
      tail = page;
    }
  }

  /** Returns the batch that has the oldest entry at {@link #getHeadIndex}. */
  EntryBatch getHeadPage() {
    return head;
  }

  int getHeadIndex() {
    return headIndex;
  }

  /** Passes the oldest entries to {@code action}, and returns their count. */
  int forFirstEntries(int maxCount, ObjIntConsumer<EntryBatch> action) {
    int count = 0;
    for (Page page = head; page != null && count < maxCount; page = page.next) {
      for (int index = page == head ? headIndex : 0;
          index < page.getCount() && count < maxCount;
          index++, count++) {
        action.accept(page, index);
      }
    }
    return count;
  }

  void removeHead() {
    if (++headIndex == head.getCapacity()) {
      head = Objects.requireNonNull(head.next);
      head.previous = null;
      headIndex = 0;
    }
  }

  /** Removes the newest entry, and returns its attribute. */
  long removeTail() {
    if (tail.getCount() == 0) {
      tail = Objects.requireNonNull(tail.previous);
      tail.next = null;
    }
    long attribute = tail.getAttribute(tail.getCount() - 1);
    tail.removeLastEntry();
    return attribute;
  }
}
