package io.pomelo.connector.cluster;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs asynchronous operations, a limited number at a time. Owners take turns, and each one's
 * operations start in order of submission. Used on the event loop.
 */
public final class ConcurrencyLimit {
  private final int maxRunningCount;
  private final SequencedMap<Object, ArrayDeque<Runnable>> waitingOperations =
      new LinkedHashMap<>();
  private int runningCount;

  /** Keeps operations that complete at once from recursing. */
  private boolean isStarting;

  public ConcurrencyLimit(int maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
  }

  public <T> CompletableFuture<T> submitOperation(Supplier<CompletableFuture<T>> operation) {
    return submitOperation(this, operation);
  }

  public <T> CompletableFuture<T> submitOperation(
      Object owner, Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<T> result =
        start
            .thenCompose(_ -> operation.get())
            .whenComplete(
                (_, _) -> {
                  runningCount--;
                  startOperations();
                });
    waitingOperations
        .computeIfAbsent(owner, _ -> new ArrayDeque<>())
        .add(() -> start.complete(true));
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
      Map.Entry<Object, ArrayDeque<Runnable>> turn = waitingOperations.pollFirstEntry();
      Runnable operation = turn.getValue().remove();
      if (!turn.getValue().isEmpty()) {
        waitingOperations.put(turn.getKey(), turn.getValue());
      }
      operation.run();
    }
    isStarting = false;
  }
}
