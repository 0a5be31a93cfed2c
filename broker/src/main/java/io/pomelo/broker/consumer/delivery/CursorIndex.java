package io.pomelo.broker.consumer.delivery;

import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.storage.queue.Prefetch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The open cursors of each queue: a linked list with at most one cursor per consumer group. */
final class CursorIndex {
  private @Nullable StreamCursor[] headsByRow = new StreamCursor[0];
  private int cursorCount;

  void addCursor(StreamCursor cursor) {
    cursorCount++;
    int row = QueueIds.getRow(cursor.getQueueId());
    if (row >= headsByRow.length) {
      headsByRow = Arrays.copyOf(headsByRow, 2 * row + 1);
    }
    cursor.nextOfQueue = headsByRow[row];
    headsByRow[row] = cursor;
  }

  void removeCursor(StreamCursor cursor) {
    if (--cursorCount == 0) {
      headsByRow = new StreamCursor[0];
      return;
    }
    int row = QueueIds.getRow(cursor.getQueueId());
    StreamCursor head = headsByRow[row];
    if (cursor.equals(head)) {
      headsByRow[row] = cursor.nextOfQueue;
      return;
    }
    for (StreamCursor previous = head; previous != null; previous = previous.nextOfQueue) {
      if (cursor.equals(previous.nextOfQueue)) {
        previous.nextOfQueue = cursor.nextOfQueue;
        return;
      }
    }
  }

  void prefetchCursors(Prefetch prefetch) {
    prefetch.loadElements(headsByRow);
    for (int i = 0; i < prefetch.getCount(); i++) {
      int row = prefetch.getQueueId(i);
      StreamCursor head = row < headsByRow.length ? headsByRow[row] : null;
      if (head != null && head.nextOfQueue != null) {
        prefetch.consume(head.nextOfQueue.getOffset());
      }
    }
  }

  @Nullable StreamCursor findFirstCursor(int queueId) {
    int row = QueueIds.getRow(queueId);
    return row < headsByRow.length ? headsByRow[row] : null;
  }
}
