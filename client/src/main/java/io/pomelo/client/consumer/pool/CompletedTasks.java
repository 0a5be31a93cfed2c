package io.pomelo.client.consumer.pool;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Passes tasks back to the event loop, which takes all of them with one atomic operation.
 * Thread-safe.
 */
final class CompletedTasks {
  private final AtomicReference<@Nullable HandlerTask> newestTask = new AtomicReference<>();

  void addTask(HandlerTask task) {
    do {
      task.previousCompleted = newestTask.get();
    } while (!newestTask.compareAndSet(task.previousCompleted, task));
  }

  /** Returns the tasks in the order of their completion. */
  List<HandlerTask> takeTasks() {
    if (newestTask.get() == null) {
      return List.of();
    }
    List<HandlerTask> tasks = new ArrayList<>();
    HandlerTask task = newestTask.getAndSet(null);
    while (task != null) {
      tasks.add(task);
      HandlerTask previous = task.previousCompleted;
      task.previousCompleted = null;
      task = previous;
    }
    Collections.reverse(tasks);
    return tasks;
  }
}
