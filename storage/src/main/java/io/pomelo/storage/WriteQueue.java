package io.pomelo.storage;

import io.pomelo.storage.StorageExecutors.IoTask;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;

/**
 * Runs writes in submission order on a serial executor. A task that throws {@link
 * DiskFullException} is repeated from its start when there may be space, and later tasks wait
 * behind it without occupying the executor. Each task must therefore be idempotent, and write
 * everything that it syncs. Any other failure is rethrown on the replica thread, and no later task
 * runs.
 */
public final class WriteQueue {
  private final StorageExecutors executors;
  private final Executor executor;

  /** Belongs to {@link #executor}. The first task is running, waiting for space, or has failed. */
  private final Deque<IoTask> tasks = new ArrayDeque<>();

  public WriteQueue(StorageExecutors executors, Executor executor) {
    this.executors = executors;
    this.executor = executor;
  }

  /** May be called on any thread. */
  public void submitTask(IoTask task) {
    executors.executeIo(
        executor,
        () -> {
          tasks.add(task);
          if (tasks.size() == 1) {
            runTasks();
          }
        });
  }

  /** As {@link #submitTask(IoTask)}, then runs {@code onSuccess} on the replica thread. */
  public void submitTask(IoTask task, Runnable onSuccess) {
    submitTask(
        () -> {
          task.run();
          executors.replica().execute(onSuccess);
        });
  }

  private void runTasks() throws IOException {
    try {
      for (; !tasks.isEmpty(); tasks.removeFirst()) {
        tasks.getFirst().run();
      }
    } catch (DiskFullException e) {
      executors.diskSpaceWaiters().addWaiter(() -> executors.executeIo(executor, this::runTasks));
    }
  }
}
