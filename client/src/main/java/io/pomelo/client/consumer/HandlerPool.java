package io.pomelo.client.consumer;

import io.pomelo.client.MessageHandler;
import io.pomelo.protocol.Clock;
import java.io.Flushable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link HandlerTask}s on a bounded number of workers, with far fewer thread wake-ups than
 * tasks.
 *
 * <p>A worker is an executor task that drains the shared ready queue and then ends. At most one
 * worker is starting at a time, and a worker starts another only if the queued tasks would take
 * longer than a wake-up. Fast handlers therefore use one thread per batch, while blocking handlers
 * quickly reach the concurrency limit. Workers wake the event loop only if something waits for an
 * outcome; otherwise it collects outcomes with its next frame or poll.
 */
final class HandlerPool {
  private static final long WAKE_UP_COST_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
  private static final int TASKS_PER_MEAN = 64;
  private static final int STARTING_FLAG = 1;
  private static final int WORKER_INCREMENT = 2;
  private static final ThreadLocal<Boolean> IS_WORKER = ThreadLocal.withInitial(() -> false);

  private final ConsumerOptions options;
  private final MessageHandler handler;
  private final Clock clock;
  private final Executor eventLoop;

  private final StopListener stopListener;
  private final ConcurrentLinkedQueue<HandlerTask> readyTasks = new ConcurrentLinkedQueue<>();
  private final ConcurrentLinkedQueue<HandlerTask> completedTasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger readyTaskCount = new AtomicInteger();
  private final AtomicLong unreportedBytes = new AtomicLong();
  private final AtomicBoolean collectionScheduled = new AtomicBoolean();

  /** The worker count times {@link #WORKER_INCREMENT}, plus {@link #STARTING_FLAG}. */
  private final AtomicInteger workerState = new AtomicInteger();

  private volatile long meanTaskNanos = WAKE_UP_COST_NANOS;
  private volatile boolean stopped;
  private volatile long reportThresholdBytes;
  private @Nullable HandlerTask oldestTaskAtLastPoll;

  HandlerPool(
      ConsumerOptions options,
      MessageHandler handler,
      Clock clock,
      Executor eventLoop,
      StopListener stopListener) {
    this.options = options;
    this.handler = handler;
    this.clock = clock;
    this.eventLoop = eventLoop;

    this.stopListener = stopListener;
  }

  /** Handled messages are reported once they total {@code byteCount}, to free credit. */
  void setReportThresholdBytes(long byteCount) {
    reportThresholdBytes = byteCount;
  }

  static boolean isHandlerThread() {
    return IS_WORKER.get();
  }

  /** Prevents further handler calls, permanently. Any thread may call this. */
  void markStopped() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  /** Queues a task. Call {@link #exchangeTasks} after a batch of these. */
  void submitTask(HandlerTask task) {
    readyTaskCount.incrementAndGet();
    readyTasks.add(task);
  }

  /** Reports the outcomes of completed tasks, and ensures that a worker runs the queued ones. */
  void exchangeTasks() {
    unreportedBytes.set(0);
    long meanNanos = meanTaskNanos;
    for (HandlerTask task = completedTasks.poll(); task != null; task = completedTasks.poll()) {
      meanNanos += (task.getDurationNanos() - meanNanos) / TASKS_PER_MEAN;
      task.reportOutcome();
    }
    meanTaskNanos = meanNanos;
    startWorker();
  }

  /** Like {@link #exchangeTasks}, and detects that formerly fast handlers have begun to block. */
  void poll() {
    HandlerTask oldestTask = readyTasks.peek();
    if (oldestTask != null && oldestTask.equals(oldestTaskAtLastPoll)) {
      meanTaskNanos = HandlerTask.TIME_SLICE_NANOS;
    }
    oldestTaskAtLastPoll = oldestTask;
    exchangeTasks();
  }

  /** Completes the queued tasks that may no longer run, so that they wait for no worker. */
  void cancelStoppedTasks() {
    long nowNanos = clock.getMonotonicNanos();
    List<HandlerTask> remainingTasks = new ArrayList<>();
    for (HandlerTask task = takeReadyTask(); task != null; task = takeReadyTask()) {
      if (task.mayCallHandler(nowNanos)) {
        remainingTasks.add(task);
      } else {
        completedTasks.add(task);
      }
    }
    remainingTasks.forEach(this::submitTask);
    exchangeTasks();
  }

  private @Nullable HandlerTask takeReadyTask() {
    HandlerTask task = readyTasks.poll();
    if (task != null) {
      readyTaskCount.decrementAndGet();
    }
    return task;
  }

  private void startWorker() {
    int state;
    do {
      state = workerState.get();
      if ((state & STARTING_FLAG) != 0
          || state / WORKER_INCREMENT >= options.concurrency()
          || readyTasks.isEmpty()) {
        return;
      }
    } while (!workerState.compareAndSet(state, state + WORKER_INCREMENT + STARTING_FLAG));
    try {
      options.executor().execute(this::runWorker);
    } catch (RejectedExecutionException e) {
      // A saturated executor is tried again at the next poll.
      workerState.addAndGet(-WORKER_INCREMENT - STARTING_FLAG);
      if (options.executor() instanceof ExecutorService service
          && service.isShutdown()
          && !stopped) {
        stopListener.onStopRequested(e);
      }
    }
  }

  private void runWorker() {
    workerState.addAndGet(-STARTING_FLAG);
    boolean wasWorker = IS_WORKER.get();
    IS_WORKER.set(true);
    try {
      Flushable output = options.output();
      if (output == null) {
        for (HandlerTask task = runNextTask(); task != null; task = runNextTask()) {
          completeTask(task);
        }
      } else {
        while (!readyTasks.isEmpty()) {
          runAndFlushTasks(output);
        }
      }
    } finally {
      IS_WORKER.set(wasWorker);
      workerState.addAndGet(-WORKER_INCREMENT);
    }
    // A task may have been queued while this worker still counted toward the limit.
    startWorker();
  }

  private @Nullable HandlerTask runNextTask() {
    HandlerTask task = takeReadyTask();
    if (task != null) {
      if (readyTaskCount.get() * (double) meanTaskNanos >= (double) WAKE_UP_COST_NANOS) {
        startWorker();
      }
      task.callHandler(handler, clock);
      // A handler that restored its interrupt status must not fail the handlers of other keys.
      Thread.interrupted();
      if (task.hasRequestedStop()) {
        stopListener.onStopRequested(null);
      }
    }
    return task;
  }

  private void runAndFlushTasks(Flushable output) {
    List<HandlerTask> tasks = new ArrayList<>();
    long durationNanos = 0;
    HandlerTask task;
    while (durationNanos < HandlerTask.TIME_SLICE_NANOS && (task = runNextTask()) != null) {
      tasks.add(task);
      durationNanos += task.getDurationNanos();
    }
    try {
      output.flush();
    } catch (IOException | RuntimeException | Error e) {
      tasks.forEach(HandlerTask::discardOutcome);
      stopListener.onStopRequested(e);
    }
    tasks.forEach(this::completeTask);
  }

  private void completeTask(HandlerTask task) {
    // The event loop sets a FIFO's waiting flag and then drains this queue. Because the order is
    // the opposite here, one of the two threads sees the other's write.
    completedTasks.add(task);
    boolean holdsCredit = unreportedBytes.addAndGet(task.getHandledBytes()) >= reportThresholdBytes;
    if ((holdsCredit || task.isOutcomeUrgent()) && collectionScheduled.compareAndSet(false, true)) {
      eventLoop.execute(
          () -> {
            collectionScheduled.set(false);
            exchangeTasks();
          });
    }
  }
}
