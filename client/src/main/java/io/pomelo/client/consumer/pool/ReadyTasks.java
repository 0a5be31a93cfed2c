package io.pomelo.client.consumer.pool;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that wait for a worker, oldest first. The event loop adds them in arrays, so it shares
 * no cache line with the workers while it processes a frame. Any thread may take them.
 */
final class ReadyTasks {
  /** A worker reads the messages of this many tasks at once, which overlaps their cache misses. */
  private static final int PREFETCH_COUNT = 16;

  private static final class Segment {
    /** An element is cleared after it has been taken. */
    final @Nullable HandlerTask[] tasks;

    final long precedingTaskCount;
    final AtomicInteger takenCount = new AtomicInteger();
    volatile @Nullable Segment next;

    /** Keeps the compiler from removing the prefetch. */
    @SuppressWarnings("UnusedVariable")
    int sink;

    Segment(@Nullable HandlerTask[] tasks, long precedingTaskCount) {
      this.tasks = tasks;
      this.precedingTaskCount = precedingTaskCount;
    }

    void prefetchMessages(int startIndex) {
      int sum = 0;
      for (int index = startIndex;
          index < Math.min(tasks.length, startIndex + PREFETCH_COUNT);
          index++) {
        HandlerTask task = tasks[index];
        sum += task == null ? 0 : task.getFirstMessage().loadIntoCache();
      }
      sink = sum;
    }
  }

  private final List<HandlerTask> unpublishedTasks = new ArrayList<>();
  private volatile Segment tail = new Segment(new HandlerTask[0], 0);
  private final AtomicReference<Segment> head = new AtomicReference<>(tail);

  /** The task has no effect on the other methods until {@link #publishTasks}. */
  void addTask(HandlerTask task) {
    unpublishedTasks.add(task);
  }

  void publishTasks() {
    if (!unpublishedTasks.isEmpty()) {
      Segment previous = tail;
      Segment segment =
          new Segment(
              unpublishedTasks.toArray(new HandlerTask[0]),
              previous.precedingTaskCount + previous.tasks.length);
      unpublishedTasks.clear();
      previous.next = segment;
      tail = segment;
    }
  }

  boolean isEmpty() {
    return getCount() == 0;
  }

  long getCount() {
    Segment last = tail;
    return Math.max(0, last.precedingTaskCount + last.tasks.length - getTakenCount());
  }

  /** Returns how many tasks have ever been taken. */
  long getTakenCount() {
    Segment first = head.get();
    return first.precedingTaskCount + first.takenCount.get();
  }

  @Nullable HandlerTask takeTask() {
    return takeTaskIf(task -> true);
  }

  /** Returns null if there is no task, or the oldest one does not satisfy {@code condition}. */
  @Nullable HandlerTask takeTaskIf(Predicate<HandlerTask> condition) {
    while (true) {
      Segment segment = head.get();
      int index = segment.takenCount.get();
      if (index == segment.tasks.length) {
        Segment next = segment.next;
        if (next == null) {
          return null;
        }
        head.compareAndSet(segment, next);
        continue;
      }
      HandlerTask task = segment.tasks[index];
      if (task != null && !condition.test(task)) {
        return null;
      }
      if (task != null && segment.takenCount.compareAndSet(index, index + 1)) {
        if (index % PREFETCH_COUNT == 0) {
          segment.prefetchMessages(index);
        }
        segment.tasks[index] = null;
        return task;
      }
    }
  }
}
