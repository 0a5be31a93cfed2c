package io.pomelo.client.consumer.pool;

import io.pomelo.client.BatchHandler;
import io.pomelo.client.consumer.options.ApplicationHandler;
import io.pomelo.client.consumer.options.ConsumerOptions;
import io.pomelo.client.consumer.options.StopListener;
import io.pomelo.protocol.Clock;
import java.io.Flushable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link HandlerTask}s on a bounded number of workers, with far fewer thread wake-ups than
 * tasks.
 *
 * <p>A worker is an executor task that drains the shared ready queue and then ends. It starts
 * others only if the queued tasks would wait too long for it, so fast handlers use one thread per
 * batch. As many workers may be starting as are running, plus one. Blocking handlers thus double
 * their number with each scheduling delay, which on a busy machine can exceed the duration of a
 * call.
 *
 * <p>Workers wake the event loop only if something waits for an outcome; otherwise it collects
 * outcomes with its next frame or poll.
 */
public final class HandlerPool {

  private static final int TASKS_PER_MEAN = 64;
  private static final long MIN_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record Flush(long startNanos) implements HandlerWorker.Work {
    @Override
    public long getStartNanos() {
      return startNanos;
    }

    @Override
    public List<HandlerTask> listTasks() {
      return List.of();
    }
  }

  private final ConsumerOptions options;
  private final ApplicationHandler handler;
  private final Clock clock;
  private final Executor eventLoop;
  private final StopListener stopListener;
  private final @Nullable OutputFlusher flusher;

  /** The running workers, and those that have ended since the last poll. */
  private final ConcurrentLinkedQueue<HandlerWorker> workers = new ConcurrentLinkedQueue<>();

  private final TaskScheduler readyTasks = new TaskScheduler();
  private final CompletedTasks completedTasks = new CompletedTasks();
  private final Prefetcher prefetcher = new Prefetcher();
  private final AtomicLong unreportedBytes = new AtomicLong();
  private final AtomicBoolean collectionScheduled = new AtomicBoolean();

  private final WorkerCounts workerCounts;
  private final StarvationProbe starvationProbe;

  private volatile long meanTaskNanos = WorkerCounts.MIN_WAIT_NANOS;
  private volatile boolean closing;
  private volatile boolean stopped;
  private volatile long reportThresholdBytes;

  /** The number of the task that was the oldest ready one at the last poll, or -1. */
  private long oldestTaskAtLastPoll = -1;

  private boolean abandoned;

  /** Whether the ready tasks needed over {@link #MIN_BACKLOG_NANOS} at the last poll. */
  private boolean hasBacklog;

  public HandlerPool(
      ConsumerOptions options,
      ApplicationHandler handler,
      Clock clock,
      Executor eventLoop,
      StopListener stopListener) {
    this.options = options;
    this.handler = handler;
    this.workerCounts = new WorkerCounts(options.concurrency());
    this.clock = clock;
    this.starvationProbe = new StarvationProbe(clock);

    this.eventLoop = eventLoop;
    this.stopListener = stopListener;
    Flushable output = options.output();
    this.flusher =
        output == null ? null : new OutputFlusher(output, stopListener, this::completeTask);
  }

  /** Handled messages are reported once they total {@code byteCount}, to free credit. */
  public void setReportThresholdBytes(long byteCount) {
    reportThresholdBytes = byteCount;
  }

  /** Returns whether the caller is a worker of the client that has {@code eventLoop}. */
  public static boolean isHandlerThread(Executor eventLoop) {
    HandlerWorker worker = HandlerWorker.CURRENT.get();
    return worker != null && eventLoop.equals(worker.getEventLoop());
  }

  /** Prevents further handler calls. Any thread may call this. */
  public void markClosing() {
    closing = true;
  }

  /** Any thread may call this. */
  public boolean mayStartCalls() {
    return !closing;
  }

  /**
   * Like {@link #markClosing}, for a consumer that has failed or that a handler has closed. Any
   * thread may call this.
   */
  public void markStopped() {
    stopped = true;
    closing = true;
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Queues a task. Call {@link #exchangeTasks} after a batch of these. */
  public void submitTask(HandlerTask task) {
    readyTasks.addTask(task, hasBacklog);
  }

  /** Reports the outcomes of completed tasks, and ensures that a worker runs the queued ones. */
  public void exchangeTasks() {
    reportOutcomes();
    readyTasks.publishTasks();
    startWorkerForReadyTasks();
  }

  /** Call {@link #exchangeTasks} afterward. */
  public void reportOutcomes() {
    List<HandlerTask> tasks = completedTasks.takeTasks();
    if (tasks.isEmpty()) {
      return;
    }
    unreportedBytes.set(0);
    prefetcher.loadFifos(tasks);
    long meanNanos = meanTaskNanos;

    for (HandlerTask task : tasks) {

      meanNanos += (task.getDurationNanos() - meanNanos) / TASKS_PER_MEAN;
      if (!abandoned) {
        task.reportOutcome();
      }
    }
    meanTaskNanos = meanNanos;
  }

  /** Like {@link #exchangeTasks}, and detects that formerly fast handlers have begun to block. */
  public void poll() {
    long oldestTask = readyTasks.isEmpty() ? -1 : readyTasks.getTakenCount();
    if (oldestTask >= 0 && oldestTask == oldestTaskAtLastPoll) {
      meanTaskNanos = HandlerTask.TIME_SLICE_NANOS;
    }
    oldestTaskAtLastPoll = oldestTask;
    hasBacklog =
        readyTasks.getCount() * meanTaskNanos
            > MIN_BACKLOG_NANOS * Math.max(1, workerCounts.getRunningCount());
    starvationProbe.poll(oldestTask >= 0 ? workers.peek() : null);
    workers.removeIf(HandlerWorker::hasEnded);
    exchangeTasks();
    // Neither a partial batch nor a flush may wait for a worker whose handler call hangs.
    if (!readyTasks.isEmpty() || (flusher != null && flusher.isFlushDue())) {
      startWorker();
    }
  }

  /** Returns whether tasks wait for a worker. */
  public boolean hasReadyTasks() {
    return !readyTasks.isEmpty();
  }

  /** Returns whether the concurrency limit allows another worker. */
  public boolean hasFreeWorkers() {
    return !workerCounts.isFull();
  }

  /** Omits abandoned calls. */
  public List<HandlerWorker.Call> listRunningCalls() {
    return abandoned
        ? List.of()
        : workers.stream().map(HandlerWorker::findCall).filter(Objects::nonNull).toList();
  }

  /**
   * Interrupts the running calls, and returns their number. A call may swallow the interrupt and
   * return without having done its work, so all later outcomes are ignored.
   */
  public int abandonCalls() {
    markStopped();
    exchangeTasks();
    List<HandlerWorker.Call> calls = listRunningCalls();
    abandoned = true;
    calls.forEach(HandlerWorker.Call::interrupt);
    return calls.size();
  }

  public boolean isAbandoned() {
    return abandoned;
  }

  /** Returns whether calls are running, and each has done so for at least {@code duration}. */
  public boolean hasOnlyCallsOlderThan(Duration duration) {
    long nowNanos = clock.getMonotonicNanos();
    List<HandlerWorker.Call> calls = listRunningCalls();
    return !calls.isEmpty()
        && calls.stream()
            .allMatch(call -> nowNanos - call.work().getStartNanos() >= duration.toNanos());
  }

  /** Completes the queued tasks that may no longer run, so that they wait for no worker. */
  public void cancelStoppedTasks() {
    long nowNanos = clock.getMonotonicNanos();
    readyTasks.publishTasks();
    List<HandlerTask> remainingTasks = new ArrayList<>();
    for (HandlerTask task = readyTasks.takeTask(); task != null; task = readyTasks.takeTask()) {
      if (task.mayCallHandler(nowNanos)) {
        remainingTasks.add(task);
      } else {
        completedTasks.addTask(task);
      }
    }
    remainingTasks.forEach(this::submitTask);
    exchangeTasks();
  }

  /** A partial batch keeps growing until a running worker takes it, or until the next poll. */
  private void startWorkerForReadyTasks() {
    if (!readyTasks.isEmpty()
        && (handler.batchHandler() == null
            || workerCounts.isEmpty()
            || readyTasks.getCount() >= options.maxBatchSize())) {
      startWorker();
    }
  }

  private void startWorker() {
    startWorkers(1);
  }

  /** Raises the number of starting workers toward {@code startingCount}. */
  private void startWorkers(long startingCount) {
    if (starvationProbe.isStarving()) {
      return;
    }
    for (int count = workerCounts.reserveStarts(startingCount); count > 0; count--) {
      executeWorker();
    }
  }

  private void executeWorker() {
    try {
      options.executor().execute(this::runWorker);
    } catch (RejectedExecutionException | OutOfMemoryError e) {
      // An executor that is saturated, or at the process's thread limit, is tried again at the next
      // poll.
      workerCounts.cancelStart();
      if (options.executor() instanceof ExecutorService service
          && service.isShutdown()
          && !closing) {
        stopListener.onStopRequested(e);
      }
    } catch (RuntimeException | Error e) {
      workerCounts.cancelStart();
      stopListener.onStopRequested(e);
    }
  }

  private void runWorker() {
    workerCounts.onWorkerStarted();
    HandlerWorker worker = new HandlerWorker(eventLoop);
    workers.add(worker);
    HandlerWorker outerWorker = HandlerWorker.CURRENT.get();
    HandlerWorker.CURRENT.set(worker);
    try {
      long unflushedNanos = 0;
      for (HandlerTask task = takeWorkerTask(); task != null; task = takeWorkerTask()) {
        BatchHandler batchHandler = handler.batchHandler();
        unflushedNanos +=
            batchHandler == null || task.isIsolated()
                ? runTask(worker, task)
                : runBatch(worker, batchHandler, task);
        if (unflushedNanos >= HandlerTask.TIME_SLICE_NANOS) {
          unflushedNanos = 0;
          flushOutput(worker);
        }
      }
      flushOutput(worker);
    } finally {
      HandlerWorker.CURRENT.set(outerWorker);
      worker.markEnded();
      workerCounts.onWorkerEnded();
    }
    // A task may have been queued while this worker still counted toward the limit.
    startWorkerForReadyTasks();
  }

  private @Nullable HandlerTask takeWorkerTask() {
    return starvationProbe.isStarving() ? null : readyTasks.takeTask();
  }

  /** Returns the duration of the task's calls. */
  private long runTask(HandlerWorker worker, HandlerTask task) {
    startWorkers(workerCounts.computeShortage(readyTasks.getCount(), meanTaskNanos));
    task.setStartNanos(clock.getMonotonicNanos());
    worker.beginCall(task);
    task.callHandler(handler.messageHandler(), options, clock);
    worker.endCall();
    finishTask(task);
    return task.getDurationNanos();
  }

  /** Runs one batch of {@code firstTask} and the tasks behind it, and returns its duration. */
  private long runBatch(HandlerWorker worker, BatchHandler batchHandler, HandlerTask firstTask) {
    HandlerBatch batch = new HandlerBatch(options.maxBatchSize(), clock.getMonotonicNanos());
    for (HandlerTask task = firstTask;
        task != null;
        task = batch.isFull() ? null : readyTasks.takeTaskIf(next -> !next.isIsolated())) {
      batch.addTask(task);
    }
    if (batch.isFull() && !readyTasks.isEmpty()) {
      startWorker();
    }
    long nowNanos = clock.getMonotonicNanos();
    if (!batch.listTasks().stream().allMatch(task -> task.mayCallHandler(nowNanos))) {
      // The event loop creates new tasks for the FIFOs that may continue.
      batch.listTasks().forEach(this::completeTask);
      return 0;
    }
    worker.beginCall(batch);
    batch.callHandler(batchHandler, clock);
    worker.endCall();
    batch.listTasks().forEach(this::finishTask);
    return firstTask.getDurationNanos();
  }

  private void finishTask(HandlerTask task) {
    if (task.hasRequestedStop()) {
      stopListener.onStopRequested(null);
    }
    if (flusher == null) {
      completeTask(task);
    } else {
      flusher.addTask(task);
    }
  }

  private void flushOutput(HandlerWorker worker) {
    if (flusher != null) {
      worker.beginCall(new Flush(clock.getMonotonicNanos()));
      flusher.flushTasks();
      worker.endCall();
    }
  }

  private void completeTask(HandlerTask task) {
    // The event loop sets a FIFO's waiting flag and then drains this queue. Because the order is
    // the opposite here, one of the two threads sees the other's write.
    completedTasks.addTask(task);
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
