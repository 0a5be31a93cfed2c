package io.pomelo.simulation.cluster;

import io.pomelo.simulation.kernel.SimulatedProcess;
import io.pomelo.storage.StorageExecutors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * The I/O threads of one process. A task takes effect at one instant, when its latency has passed.
 */
final class IoThreads {
  private static final int COLD_READ_THREAD_COUNT = 3;

  private final SimulatedProcess process;
  private final Disk disk;
  private final List<IoThread> threads = new ArrayList<>();

  IoThreads(SimulatedProcess process, Disk disk) {
    this.process = process;
    this.disk = disk;
  }

  StorageExecutors createExecutors(Executor replicaThread) {
    List<Executor> readers =
        IntStream.range(0, COLD_READ_THREAD_COUNT).mapToObj(_ -> createThread()).toList();
    return new StorageExecutors(
        replicaThread,
        createThread(),
        createThread(),
        createThread(),
        createThread(),
        task -> process.getKernel().getRandom().chooseElement(readers).execute(task));
  }

  boolean isIdle() {
    return threads.stream().allMatch(thread -> thread.tasks.isEmpty());
  }

  /**
   * Lets the current task of each thread make some of its I/O calls, once the process has ended.
   */
  void interruptTasks() {
    for (IoThread thread : threads) {
      if (!thread.tasks.isEmpty() && !thread.hasStartedTask) {
        disk.runPartially(thread.tasks.element());
      }
    }
  }

  private Executor createThread() {
    threads.add(new IoThread());
    return threads.getLast();
  }

  private final class IoThread implements Executor {
    /** The first task is the one in progress. */
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

    /** Stays true if the process crashes inside the task. */
    private boolean hasStartedTask;

    @Override
    public void execute(Runnable task) {
      if (process.isAlive()) {
        tasks.add(task);
        if (tasks.size() == 1) {
          process.scheduleTask(disk.drawLatencyNanos(), this::runTask);
        }
      }
    }

    private void runTask() {
      long waitNanos = disk.drawWaitNanos();
      if (waitNanos > 0) {
        process.scheduleTask(waitNanos, this::runTask);
        return;
      }
      hasStartedTask = true;
      disk.runTask(tasks.element());
      hasStartedTask = !process.isAlive();
      tasks.remove();
      if (!tasks.isEmpty()) {
        process.scheduleTask(disk.drawLatencyNanos(), this::runTask);
      }
    }
  }
}
