package io.pomelo.storage.queue;

import io.pomelo.protocol.metadata.QueueIds;
import org.jspecify.annotations.Nullable;

/**
 * The queues of a batch of messages, for loading their state into the processor's cache in advance.
 *
 * <p>With 30,000 queues, a message misses the cache about ten times, and the code between two
 * messages is too long for those misses to overlap. Short loops of independent loads overlap them.
 * Java has no prefetch instruction, so the values are added to a field that nothing reads. See
 * journal/hot-path.md.
 */
public final class Prefetch {
  private final int[] queueIds;
  private int count;

  @SuppressWarnings("UnusedVariable")
  private long sum;

  public Prefetch(int capacity) {
    queueIds = new int[capacity];
  }

  public void clear() {
    count = 0;
  }

  public boolean isFull() {
    return count == queueIds.length;
  }

  /** Adds the row of an id, which need not exist. */
  public void addQueueId(int queueId) {
    queueIds[count++] = QueueIds.getRow(queueId);
  }

  public int getCount() {
    return count;
  }

  public int getQueueId(int index) {
    return queueIds[index];
  }

  /** Keeps the compiler from removing the load of {@code value}. */
  public void consume(long value) {
    sum += value;
  }

  public void loadElements(long[] byQueueId) {
    for (int i = 0; i < count; i++) {
      sum += queueIds[i] < byQueueId.length ? byQueueId[queueIds[i]] : 0;
    }
  }

  public void loadElements(int[] byQueueId) {
    for (int i = 0; i < count; i++) {
      sum += queueIds[i] < byQueueId.length ? byQueueId[queueIds[i]] : 0;
    }
  }

  public void loadElements(@Nullable Object[] byQueueId) {
    for (int i = 0; i < count; i++) {
      sum += queueIds[i] < byQueueId.length && byQueueId[queueIds[i]] != null ? 1 : 0;
    }
  }
}
