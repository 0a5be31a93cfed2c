package io.pomelo.rocketmq.cluster;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs asynchronous operations in order of submission, a limited number at a time. Used on the
 * event loop.
 */
public final class ConcurrencyLimit {
  private final int maxRunningCount;
  private final ArrayDeque<Runnable> waitingOperations = new ArrayDeque<>();
  private int runningCount;

  /** Keeps operations that complete at once from recursing. */
  private boolean isStarting;

  public ConcurrencyLimit(int maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
  }

  public <T> CompletableFuture<T> submitOperation(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<T> result =
        start
            .thenCompose(_ -> operation.get())
            .whenComplete(
                (_, _) -> {
                  runningCount--;
                  startOperations();
                });
    waitingOperations.add(() -> start.complete(true));
    startOperations();
    return result;
  }

  public boolean isIdle() {
    return runningCount == 0 && waitingOperations.isEmpty();
  }

  private void startOperations() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (runningCount < maxRunningCount && !waitingOperations.isEmpty()) {
      runningCount++;
      waitingOperations.remove().run();
    }
    isStarting = false;
  }
}
