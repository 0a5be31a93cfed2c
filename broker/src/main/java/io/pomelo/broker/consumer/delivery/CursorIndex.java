package io.pomelo.broker.consumer.delivery;

import io.pomelo.storage.queue.Prefetch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The open cursors of each queue: a linked list with at most one cursor per consumer group. */
final class CursorIndex {
  private @Nullable StreamCursor[] headsByQueueId = new StreamCursor[0];

  void addCursor(StreamCursor cursor) {
    int queueId = cursor.getQueueId();
    if (queueId >= headsByQueueId.length) {
      headsByQueueId = Arrays.copyOf(headsByQueueId, 2 * queueId + 1);
    }
    cursor.nextOfQueue = headsByQueueId[queueId];
    headsByQueueId[queueId] = cursor;
  }

  void removeCursor(StreamCursor cursor) {
    StreamCursor head = headsByQueueId[cursor.getQueueId()];
    if (cursor.equals(head)) {
      headsByQueueId[cursor.getQueueId()] = cursor.nextOfQueue;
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
    prefetch.loadElements(headsByQueueId);
    for (int i = 0; i < prefetch.getCount(); i++) {
      int queueId = prefetch.getQueueId(i);
      StreamCursor head = queueId < headsByQueueId.length ? headsByQueueId[queueId] : null;
      if (head != null && head.nextOfQueue != null) {
        prefetch.consume(head.nextOfQueue.getOffset());
      }
    }
  }

  void scheduleCursors(int queueId) {
    StreamCursor cursor = queueId < headsByQueueId.length ? headsByQueueId[queueId] : null;
    while (cursor != null) {
      cursor.getStream().scheduleCursor(cursor);
      cursor = cursor.nextOfQueue;
    }
  }
}
