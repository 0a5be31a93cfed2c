package io.pomelo.simulation.check;

import io.pomelo.broker.queue.QueueTable;
import io.pomelo.storage.index.IndexEntries;
import io.pomelo.storage.index.IndexPart;
import io.pomelo.storage.index.QueueIndexStore;
import io.pomelo.storage.index.ReadMode;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Reads the history of one broker's moved queues: once from the group that still stores it, and
 * once from the copy. It has its own reads, so that an unavailable group delays no other check.
 */
final class MovedHistoryAudit {
  private static final int READ_ENTRY_COUNT = 1024;

  @FunctionalInterface
  interface FailureListener {
    void onFailure(int queueId, long offset, IOException failure);
  }

  private record CursorId(int queueId, boolean isRemote) {}

  private final QueueTable queues;
  private final BiConsumer<Integer, IndexEntries> entriesListener;
  private final FailureListener failureListener;
  private final Map<CursorId, Long> nextOffsetsByCursor = new HashMap<>();
  private boolean isReading;

  MovedHistoryAudit(
      QueueTable queues,
      BiConsumer<Integer, IndexEntries> entriesListener,
      FailureListener failureListener) {
    this.queues = queues;
    this.entriesListener = entriesListener;
    this.failureListener = failureListener;
  }

  /** Starts to read the parts that have not been read, unless a read is in flight. */
  void readParts() {
    for (int queueId : queues.streamQueueIds().toArray()) {
      for (IndexPart part : queues.getIndexStore().getLayout(queueId).parts()) {
        if (!isReading && !(part instanceof IndexPart.Inherited)) {
          readPart(queueId, part);
        }
      }
    }
  }

  private void readPart(int queueId, IndexPart part) {
    QueueIndexStore store = queues.getIndexStore();
    CursorId cursor = new CursorId(queueId, part instanceof IndexPart.Remote);
    long offset =
        Math.max(
            Math.max(store.getStartOffset(queueId), part.startOffset()),
            nextOffsetsByCursor.getOrDefault(cursor, 0L));
    if (offset >= part.endOffset()) {
      return;
    }
    isReading = true;
    IndexEntries entries = new IndexEntries(READ_ENTRY_COUNT);
    store.readEntries(
        queueId,
        offset,
        READ_ENTRY_COUNT,
        ReadMode.EXACT,
        entries,
        () -> {
          isReading = false;
          nextOffsetsByCursor.put(cursor, Math.max(offset + 1, entries.getEndOffset()));
          entriesListener.accept(queueId, entries);
          readParts();
        },
        failure -> {
          isReading = false;
          failureListener.onFailure(queueId, offset, failure);
        });
  }
}
