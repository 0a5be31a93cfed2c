package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;
import java.util.function.ObjIntConsumer;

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

  /** Passes at least the remaining entries to {@code action}, each as a batch and an index. */
  void forEachEntry(ObjIntConsumer<EntryBatch> action);

  /** Like {@link #forEachEntry}, for the first {@code count} entries due by {@code throughMs}. */
  void forFirstEntries(long throughMs, int count, ObjIntConsumer<EntryBatch> action);

  long getEntryCount();

  /** Returns about how much heap the entries need. */
  long estimateBytes();

  /**
   * Frees memory by removing at most a quarter of the stored entries, the latest first. Returns the
   * lowest sort key among them, or Long.MAX_VALUE if no remaining entry was removed.
   */
  long removeLatestEntries();

  /**
   * Returns a key that rises in firing order, if the attributes' high words rise with each entry.
   */
  static long computeSortKey(int dueMs, long attribute) {
    return ((long) dueMs << Integer.SIZE) | (attribute >>> Integer.SIZE);
  }
}
