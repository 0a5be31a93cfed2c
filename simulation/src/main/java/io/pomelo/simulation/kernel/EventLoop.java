package io.pomelo.simulation.kernel;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** A thread that runs its queued tasks in batches, after a random wake-up delay. */
public final class EventLoop implements Executor {
  private static final long MIN_WAKE_UP_NANOS = 20 * Kernel.MICROSECOND;
  private static final long MAX_WAKE_UP_NANOS = 400 * Kernel.MICROSECOND;

  private final SimulatedProcess process;
  private final Runnable afterBatch;
  private final LongSupplier busyNanos;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private boolean isScheduled;
  private boolean isRunning;

  public EventLoop(SimulatedProcess process, Runnable afterBatch) {
    this(process, afterBatch, () -> 0);
  }

  /** No batch starts while {@code busyNanos}, the remaining time of earlier work, is positive. */
  public EventLoop(SimulatedProcess process, Runnable afterBatch, LongSupplier busyNanos) {
    this.busyNanos = busyNanos;
    this.process = process;
    this.afterBatch = afterBatch;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public boolean isIdle() {
    return tasks.isEmpty();
  }

  /** Returns whether the caller is one of this loop's tasks. */
  public boolean isRunning() {
    return isRunning;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (!isScheduled) {
      isScheduled = true;
      process.scheduleTask(
          process.getKernel().getRandom().nextLong(MIN_WAKE_UP_NANOS, MAX_WAKE_UP_NANOS),
          this::runBatch);
    }
  }

  private void runBatch() {
    if (busyNanos.getAsLong() > 0) {
      process.scheduleTask(busyNanos.getAsLong(), this::runBatch);
      return;
    }
    isScheduled = false;
    isRunning = true;
    for (int count = tasks.size(); count > 0 && process.isAlive(); count--) {
      tasks.remove().run();
    }
    if (process.isAlive()) {
      afterBatch.run();
    }
    isRunning = false;
  }
}
