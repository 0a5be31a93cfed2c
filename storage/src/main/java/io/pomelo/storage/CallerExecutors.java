package io.pomelo.storage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Executors whose tasks all run on the thread that waits for them. For tools that may block. */
public final class CallerExecutors {
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final StorageExecutors executors =
      new StorageExecutors(tasks::add, tasks::add, tasks::add, tasks::add, tasks::add, tasks::add);

  public StorageExecutors getExecutors() {
    return executors;
  }

  /** Runs tasks until none is left, and returns whether there was one. */
  public boolean runTasks() {
    boolean hasTask = !tasks.isEmpty();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    return hasTask;
  }

  /** Starts an asynchronous {@code operation}, and returns what it passes to its callback. */
  public <T> T awaitResult(Consumer<Consumer<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    operation.accept(result::complete);
    runTasks();
    return result.resultNow();
  }
}
