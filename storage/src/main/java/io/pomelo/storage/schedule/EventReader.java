package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import java.util.function.Consumer;

/** Passes the events of one schedule queue to a consumer, in order, without blocking. */
final class EventReader {
  private static final int MAX_BATCH_EVENTS = 8192;

  private final QueueStore queues;
  private final int queueId;
  private final Consumer<EntryBatch> consumer;
  private long offset;
  private long limitOffset;
  private boolean isReading;
  private boolean isClosed;

  EventReader(QueueStore queues, int queueId, long offset, Consumer<EntryBatch> consumer) {
    this.queues = queues;
    this.queueId = queueId;
    this.offset = offset;
    this.consumer = consumer;
  }

  /** Returns the offset of the next event for the consumer. */
  long getOffset() {
    return offset;
  }

  long countRemainingEvents() {
    return queues.getEndOffset(queueId) - offset;
  }

  /** Returns whether the bucket was deleted before its events were read. Reading then stops. */
  boolean hasLostEvents() {
    return offset < queues.getStartOffset(queueId);
  }

  /**
   * Reads up to {@code limitOffset} or the end of the queue, and returns whether it got there.
   * Otherwise reading continues as disk reads complete.
   */
  boolean readUntil(long limitOffset) {
    this.limitOffset = limitOffset;
    while (!isReading && !isClosed && !hasLostEvents()) {
      long remainingCount = Math.min(limitOffset, queues.getEndOffset(queueId)) - offset;
      if (remainingCount == 0) {
        return true;
      }
      int count = (int) Math.min(remainingCount, MAX_BATCH_EVENTS);
      EntryBatch events = new EntryBatch(count);
      if (queues.readCached(queueId, offset, count, events)) {
        consumeEvents(events);
      } else {
        isReading = true;
        queues.readEntries(
            queueId,
            offset,
            count,
            events,
            () -> finishRead(events),
            _ -> queues.runAfterRepair(this::repeatRead));
      }
    }
    return false;
  }

  void close() {
    isClosed = true;
  }

  private void finishRead(EntryBatch events) {
    isReading = false;
    if (!isClosed && !hasLostEvents()) {
      consumeEvents(events);
      readUntil(limitOffset);
    }
  }

  private void consumeEvents(EntryBatch events) {
    offset = events.getEndOffset();
    consumer.accept(events);
  }

  private void repeatRead() {
    isReading = false;
    readUntil(limitOffset);
  }
}
