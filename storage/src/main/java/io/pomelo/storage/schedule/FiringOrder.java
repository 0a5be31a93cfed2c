package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;
import java.util.function.LongConsumer;

/** Entries by due time, and then in the order of their addition. Times are relative to a bucket. */
interface FiringOrder {
  /** Adds the entry at {@code index} of {@code events}, with another {@code attribute}. */
  void addEntry(int dueMs, EntryBatch events, int index, long attribute);

  /** Returns whether an entry exists. It must precede the other calls about the head. */
  boolean findHead();

  int getHeadDueMs();

  /** Returns the batch that has the first entry at {@link #getHeadIndex}. */
  EntryBatch getHeadPage();

  int getHeadIndex();

  void removeHead();

  /** Passes at least the positions of the remaining entries to {@code action}. */
  void forEachPosition(LongConsumer action);
}
