package io.pomelo.client.consumer.pool;

import io.pomelo.client.consumer.options.StopListener;
import java.io.Flushable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Holds handled tasks until a flush that began after them has returned. Thread-safe.
 *
 * <p>All workers write to one buffer, so a failed flush may have discarded the output of any task
 * that is not complete yet. Flushes therefore run one at a time, and no task succeeds after one has
 * failed.
 */
final class OutputFlusher {
  private final Flushable output;
  private final StopListener stopListener;
  private final Consumer<HandlerTask> completionListener;
  private final ConcurrentLinkedQueue<HandlerTask> unflushedTasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isFlushing = new AtomicBoolean();

  /** Guarded by {@link #isFlushing}. */
  private boolean hasFailed;

  OutputFlusher(
      Flushable output, StopListener stopListener, Consumer<HandlerTask> completionListener) {
    this.output = output;
    this.stopListener = stopListener;
    this.completionListener = completionListener;
  }

  void addTask(HandlerTask task) {
    unflushedTasks.add(task);
  }

  /** Returns whether tasks wait for a flush that no worker has begun. */
  boolean isFlushDue() {
    return !unflushedTasks.isEmpty() && !isFlushing.get();
  }

  /** Flushes until no task waits, unless another worker is doing so. */
  void flushTasks() {
    while (!unflushedTasks.isEmpty() && isFlushing.compareAndSet(false, true)) {
      List<HandlerTask> tasks = new ArrayList<>();
      for (HandlerTask task = unflushedTasks.poll(); task != null; task = unflushedTasks.poll()) {
        tasks.add(task);
      }
      if (!tryFlush()) {
        tasks.forEach(HandlerTask::discardOutcome);
      }
      isFlushing.set(false);
      tasks.forEach(completionListener);
    }
  }

  private boolean tryFlush() {
    if (!hasFailed) {
      try {
        output.flush();
      } catch (Throwable e) {
        hasFailed = true;
        stopListener.onStopRequested(e);
      }
    }
    return !hasFailed;
  }
}
