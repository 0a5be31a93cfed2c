package io.pomelo.client.consumer;

import java.util.concurrent.atomic.AtomicLong;

/** The numbers of starting and running workers of a {@link HandlerPool}. Thread-safe. */
final class WorkerCounts {
  private static final long ONE_RUNNING = 1L << Integer.SIZE;

  private final int concurrency;

  /** The running workers in the high half, and the starting ones in the low half. */
  private final AtomicLong counts = new AtomicLong();

  WorkerCounts(int concurrency) {
    this.concurrency = concurrency;
  }

  /**
   * Returns how many workers the caller must start. That raises the starting ones to at most {@code
   * startingCount}, and to at most one more than are running.
   */
  int reserveStarts(long startingCount) {
    while (true) {
      long current = counts.get();
      long runningCount = current / ONE_RUNNING;
      long limit = Math.min(runningCount + 1, concurrency - runningCount);
      long addedCount = Math.min(startingCount, limit) - current % ONE_RUNNING;
      if (addedCount <= 0) {
        return 0;
      }
      if (counts.compareAndSet(current, current + addedCount)) {
        return (int) addedCount;
      }
    }
  }

  void cancelStart() {
    counts.decrementAndGet();
  }

  void onWorkerStarted() {
    counts.addAndGet(ONE_RUNNING - 1);
  }

  void onWorkerEnded() {
    counts.addAndGet(-ONE_RUNNING);
  }

  boolean isEmpty() {
    return counts.get() == 0;
  }
}
