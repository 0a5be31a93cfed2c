package io.pomelo.client.consumer.pool;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Orders the ready tasks. They run oldest first, except behind a backlog: timers, the tasks of
 * queues that are not behind, and the backlog then take turns, so that none of the three delays
 * another. Each FIFO has one task, so no order of tasks affects that of a key.
 */
final class TaskScheduler {
  /** A queue with more queued or running tasks counts as behind. */
  private static final int MAX_TASKS_OF_CURRENT_QUEUE = 16;

  private final ReadyTasks ordinaryTasks = new ReadyTasks();
  private final ReadyTasks timerTasks = new ReadyTasks();
  private final ReadyTasks currentQueueTasks = new ReadyTasks();
  private final ReadyTasks[] categories = {ordinaryTasks, timerTasks, currentQueueTasks};
  private final AtomicInteger turn = new AtomicInteger();

  /** The task has no effect on the other methods until {@link #publishTasks}. */
  void addTask(HandlerTask task, boolean hasBacklog) {
    if (hasBacklog && task.getFirstMessage().getDeliverAtMs() != 0) {
      timerTasks.addTask(task);
    } else if (hasBacklog
        && task.getFifo().getQueue().getRunningTaskCount() <= MAX_TASKS_OF_CURRENT_QUEUE) {
      currentQueueTasks.addTask(task);
    } else {
      ordinaryTasks.addTask(task);
    }
  }

  void publishTasks() {
    for (ReadyTasks tasks : categories) {
      tasks.publishTasks();
    }
  }

  boolean isEmpty() {
    return getCount() == 0;
  }

  long getCount() {
    return ordinaryTasks.getCount() + timerTasks.getCount() + currentQueueTasks.getCount();
  }

  /** Returns how many tasks have ever been taken. */
  long getTakenCount() {
    return ordinaryTasks.getTakenCount()
        + timerTasks.getTakenCount()
        + currentQueueTasks.getTakenCount();
  }

  @Nullable HandlerTask takeTask() {
    return takeTaskIf(task -> true);
  }

  /** Returns null unless the oldest task of some category satisfies {@code condition}. */
  @Nullable HandlerTask takeTaskIf(Predicate<HandlerTask> condition) {
    int firstIndex =
        timerTasks.isEmpty() && currentQueueTasks.isEmpty()
            ? 0
            : Math.floorMod(turn.incrementAndGet(), categories.length);
    HandlerTask task = null;
    for (int step = 0; task == null && step < categories.length; step++) {
      task = categories[(firstIndex + step) % categories.length].takeTaskIf(condition);
    }
    return task;
  }
}
