package io.pomelo.broker.retention.measurement;

import io.pomelo.storage.compaction.ScanStatus;
import io.pomelo.storage.index.IndexCursor;
import io.pomelo.storage.index.QueueIndexStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;

/**
 * Finds the visible position below which messages must expire to bring a measurement down to a
 * limit. It merges the queues, oldest message first. Messages that became visible together expire
 * together, so the remainder can exceed the limit by one such batch.
 */
public final class CutoffSearch implements IndexWalk {
  /** Bounds the memory of all cursors together. */
  private static final int BUFFERED_ENTRIES = 65_536;

  private final Deque<IndexCursor> unloadedCursors = new ArrayDeque<>();
  private final PriorityQueue<IndexCursor> loadedCursors =
      new PriorityQueue<>(Comparator.comparingLong(IndexCursor::getAttribute));
  private final LongConsumer onFound;
  private long excessBytes;
  private long cutoff;

  /** {@code measurement} must exceed {@code limitBytes}. */
  public CutoffSearch(
      QueueIndexStore indexes, MessageSizes measurement, long limitBytes, LongConsumer onFound) {
    this.onFound = onFound;
    excessBytes = measurement.recordBytes() - limitBytes;
    int batchEntries = Math.clamp(BUFFERED_ENTRIES / measurement.parts().size(), 4, 1024);
    for (MessageSizes.QueuePart part : measurement.parts()) {
      IndexCursor cursor = indexes.newCursor(batchEntries);
      cursor.seekRange(part.queueId(), part.firstOffset(), indexes.getEndOffset(part.queueId()));
      unloadedCursors.add(cursor);
    }
  }

  @Override
  public ScanStatus runStep() throws IOException {
    if (!unloadedCursors.isEmpty()) {
      if (!unloadedCursors.getFirst().tryLoad()) {
        return ScanStatus.READING;
      }
      IndexCursor cursor = unloadedCursors.removeFirst();
      if (cursor.hasEntry()) {
        loadedCursors.add(cursor);
      }
      return ScanStatus.YIELDED;
    }
    IndexCursor oldest = loadedCursors.poll();
    if (oldest != null) {
      cutoff = oldest.getAttribute();
    }
    if (oldest == null || excessBytes <= 0) {
      onFound.accept(cutoff);
      return ScanStatus.COMPLETE;
    }
    excessBytes -= oldest.getSize();
    oldest.nextEntry();
    unloadedCursors.add(oldest);
    return ScanStatus.YIELDED;
  }
}
