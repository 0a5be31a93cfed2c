package io.pomelo.broker.queue;

import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.QueueIndexStore;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Finds the first offset of a queue whose visible position is at least some value. */
public final class OffsetSearch implements QueueIndexStore.ReadCallback {
  private static final int BATCH_ENTRIES = 128;

  private final QueueIndexStore indexStore;
  private final int queueId;
  private final long visiblePosition;
  private final LongConsumer resultHandler;
  private final Consumer<IOException> failureHandler;

  // The result is between these two, inclusive.
  private long lowOffset;
  private long highOffset;
  private long readOffset;

  private OffsetSearch(
      QueueIndexStore indexStore,
      int queueId,
      long visiblePosition,
      LongConsumer resultHandler,
      Consumer<IOException> failureHandler) {
    this.indexStore = indexStore;
    this.queueId = queueId;
    this.visiblePosition = visiblePosition;
    this.resultHandler = resultHandler;
    this.failureHandler = failureHandler;
    lowOffset = indexStore.getStartOffset(queueId);
    highOffset = indexStore.getEndOffset(queueId);
  }

  /**
   * Calls one of the handlers, possibly before it returns. The result is the queue's present end
   * offset if no entry qualifies. The queue must exist.
   */
  public static void findOffset(
      QueueTable queues,
      int queueId,
      long visiblePosition,
      LongConsumer resultHandler,
      Consumer<IOException> failureHandler) {
    OffsetSearch search =
        new OffsetSearch(
            queues.getIndexStore(), queueId, visiblePosition, resultHandler, failureHandler);
    if (endsBefore(queues, queueId, visiblePosition)) {
      resultHandler.accept(search.highOffset);
    } else {
      // A recent position is found in the newest entries, which are in memory.
      search.readBatch(search.highOffset - BATCH_ENTRIES);
    }
  }

  /** Returns whether the result is known to be the queue's end offset. */
  public static boolean endsBefore(QueueTable queues, int queueId, long visiblePosition) {
    return queues.getLastVisiblePosition(queueId) < visiblePosition;
  }

  @Override
  public void onEntries(IndexEntries entries) {
    int count = 0;
    while (count < entries.getCount() && entries.getVisiblePosition(count) < visiblePosition) {
      count++;
    }
    // The entries start above readOffset if retention has discarded the others.
    if (count > 0 || entries.getFirstOffset() > readOffset) {
      lowOffset = entries.getFirstOffset() + count;
    }
    if (count < entries.getCount()) {
      highOffset = Math.min(highOffset, entries.getFirstOffset() + count);
    } else if (count == 0) {
      lowOffset = highOffset;
    }
    readBatch((lowOffset + highOffset - BATCH_ENTRIES) / 2);
  }

  @Override
  public void onFailure(IOException failure) {
    failureHandler.accept(failure);
  }

  private void readBatch(long offset) {
    if (lowOffset >= highOffset) {
      resultHandler.accept(highOffset);
      return;
    }
    readOffset = Math.max(lowOffset, offset);
    indexStore.readEntries(
        queueId, readOffset, (int) Math.min(BATCH_ENTRIES, highOffset - readOffset), this);
  }
}
