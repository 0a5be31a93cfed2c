package io.pomelo.bench.generator;

import java.util.Collection;
import java.util.Collections;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the blocking set-up and tear-down calls of many topics or clients concurrently. */
final class ParallelTasks {
  private static final int MAX_CONCURRENCY = 32;

  private ParallelTasks() {}

  /**
   * Applies {@code action} to each item, and returns when no action is running. After a failure it
   * starts no further action, since each could wait for the same timeout, and throws that failure.
   */
  static <T> void runForEach(Collection<T> items, Consumer<T> action) {
    AtomicReference<@Nullable RuntimeException> firstFailure = new AtomicReference<>();
    try (ExecutorService executor =
        Executors.newFixedThreadPool(MAX_CONCURRENCY, Thread.ofVirtual().factory())) {
      for (T item : items) {
        executor.execute(
            () -> {
              try {
                if (firstFailure.get() == null) {
                  action.accept(item);
                }
              } catch (RuntimeException e) {
                firstFailure.compareAndSet(null, e);
              }
            });
      }
    }
    RuntimeException failure = firstFailure.get();
    if (failure != null) {
      throw failure;
    }
  }

  static void runCopies(int count, Runnable action) {
    runForEach(Collections.nCopies(count, action), Runnable::run);
  }
}
