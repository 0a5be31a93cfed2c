package io.pomelo.server.support;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs a blocking task for many nodes at once, so that their timeouts overlap. */
public final class ConcurrentTasks {
  /** The work for one item. */
  @FunctionalInterface
  public interface Task<T> {
    void run(T item) throws IOException;
  }

  private ConcurrentTasks() {}

  /** Waits for all tasks, and returns their failures. */
  public static <T> List<Exception> tryForEach(Collection<T> items, Task<T> task) {
    List<Exception> failures = new CopyOnWriteArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (T item : items) {
        executor.execute(
            () -> {
              try {
                task.run(item);
              } catch (IOException | RuntimeException e) {
                failures.add(e);
              }
            });
      }
    }
    return failures;
  }

  /** Waits for all tasks, and throws the first failure. */
  public static <T> void runForEach(Collection<T> items, Task<T> task) throws IOException {
    List<Exception> failures = tryForEach(items, task);
    if (!failures.isEmpty()) {
      String suffix = failures.size() > 1 ? " (" + failures.size() + " nodes failed)" : "";
      throw new IOException(failures.getFirst().getMessage() + suffix, failures.getFirst());
    }
  }
}
