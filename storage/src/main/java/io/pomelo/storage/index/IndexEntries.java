package io.pomelo.storage.index;

import io.pomelo.storage.queue.EntryBatch;

/** Consecutive entries of one queue index. */
public final class IndexEntries extends EntryBatch {
  public IndexEntries(int capacity) {
    super(capacity);
  }

  /** Returns the log position of the command that made the message visible. */
  public long getVisiblePosition(int index) {
    return getAttribute(index);
  }
}
