package io.pomelo.client.consumer.pool;

import io.pomelo.client.BatchHandler;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.protocol.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * One call of a {@link BatchHandler}, with the messages of several tasks. A FIFO has one task at a
 * time, so concurrent batches share no key.
 */
final class HandlerBatch implements HandlerWorker.Work {
  private final int maxSize;
  private final long startNanos;
  private final List<HandlerTask> tasks = new ArrayList<>();
  private final List<ReceivedMessage> messages = new ArrayList<>();

  HandlerBatch(int maxSize, long startNanos) {
    this.startNanos = startNanos;
    this.maxSize = maxSize;
  }

  void addTask(HandlerTask task) {
    tasks.add(task);
    task.addToBatch(messages, maxSize);
  }

  boolean isFull() {
    return messages.size() == maxSize;
  }

  @Override
  public List<HandlerTask> listTasks() {
    return tasks;
  }

  @Override
  public long getStartNanos() {
    return startNanos;
  }

  void callHandler(BatchHandler handler, Clock clock) {
    Throwable failure = null;
    try {
      handler.handleBatch(Collections.unmodifiableList(messages));
    } catch (Throwable e) {
      failure = e;
    }
    long durationNanos = clock.getMonotonicNanos() - startNanos;
    for (HandlerTask task : tasks) {
      task.setBatchOutcome(failure, messages.size(), durationNanos);
    }
  }
}
