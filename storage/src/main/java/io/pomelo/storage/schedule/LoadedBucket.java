package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.QueueStore;

/**
 * The pending timers of one fine or overdue bucket, in firing order and in bounded memory. A bucket
 * that does not fit is loaded one {@link BucketWindow} after another. It is a cache: replaying the
 * schedule queue rebuilds it, and its size has no effect on what a command fires.
 */
final class LoadedBucket {
  /** A full window must hold more than one command's timers, or loading would make no progress. */
  static final long MIN_BYTES = 2L * ScheduleStore.MAX_FIRE_COUNT * DueTimeHeap.ENTRY_BYTES;

  private BucketWindow window;

  LoadedBucket(QueueStore queues, Bucket bucket, long maxBytes) {
    window = new BucketWindow(queues, bucket, Math.max(maxBytes, MIN_BYTES));
  }

  /** Continues loading, and returns whether the timers of any one command are in memory. */
  boolean tryCatchUp() {
    while (window.tryCatchUp()) {
      if (window.coversTimers(ScheduleStore.MAX_FIRE_COUNT)) {
        return true;
      }
      window = window.openNextWindow();
    }
    return false;
  }

  /** Returns the loaded timers. {@link #tryCatchUp} may replace the result. */
  BucketWindow getWindow() {
    return window;
  }

  void close() {
    window.close();
  }
}
