package io.pomelo.bench.chaos;

import io.pomelo.bench.checker.Outage;
import io.pomelo.server.support.Failures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** Runs the parts of faults that must not delay the injector's thread. Used by that thread. */
final class BackgroundTasks implements AutoCloseable {
  /** A blocking action. */
  @FunctionalInterface
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("fault-task").daemon().factory());
  private final Deque<Future<?>> unfinishedTasks = new ArrayDeque<>();

  void startTask(Task task) {
    unfinishedTasks.add(
        executor.submit(
            () -> {
              task.run();
              return true;
            }));
  }

  /** Ends {@code outage} as soon as {@code condition} holds, so that it excuses no later timer. */
  void endOutageWhen(Outage outage, BooleanSupplier condition, String description) {
    startTask(
        () -> {
          try (outage) {
            Waiting.waitUntil(condition, () -> description);
          }
        });
  }

  /** Waits for all tasks, and throws the first failure as an {@link IllegalStateException}. */
  void awaitTasks() throws InterruptedException {
    while (!unfinishedTasks.isEmpty()) {
      try {
        unfinishedTasks.remove().get();
      } catch (ExecutionException e) {
        throw new IllegalStateException(Failures.describeFailure(e), e);
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
