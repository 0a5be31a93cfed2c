package io.pomelo.client.consumer.pool;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The numbers of starting and running workers of a {@link HandlerPool}. Thread-safe. */
final class WorkerCounts {
  /**
   * Tasks wait this long for a running worker, since each further one costs a wake-up and contends
   * for them.
   */
  static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  // Among many workers they wait longer, so that a worker serves several blocking calls before it
  // ends.
  private static final long WAIT_NANOS_PER_WORKER = TimeUnit.MICROSECONDS.toNanos(50);
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long ONE_RUNNING = 1L << Integer.SIZE;

  private final int concurrency;

  /** The running workers in the high half, and the starting ones in the low half. */
  private final AtomicLong counts = new AtomicLong();

  WorkerCounts(int concurrency) {
    this.concurrency = concurrency;
  }

  /**
   * Returns how many workers must join the running ones to keep the wait of {@code readyCount}
   * tasks short.
   */
  long computeShortage(long readyCount, long meanTaskNanos) {
    long runningCount = counts.get() / ONE_RUNNING;
    long waitNanos =
        Math.min(MIN_WAIT_NANOS + (runningCount - 1) * WAIT_NANOS_PER_WORKER, MAX_WAIT_NANOS);
    return meanTaskNanos >= waitNanos
        ? readyCount
        : (readyCount + runningCount) * meanTaskNanos / (waitNanos + meanTaskNanos)
            + 1
            - runningCount;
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

  long getRunningCount() {
    return counts.get() / ONE_RUNNING;
  }

  boolean isEmpty() {
    return counts.get() == 0;
  }

  boolean isFull() {
    long current = counts.get();
    return current / ONE_RUNNING + current % ONE_RUNNING >= concurrency;
  }
}
