package io.pomelo.broker.consumer.delivery;

import io.pomelo.protocol.metadata.QueueIds;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * The open cursors of each queue: at most one per consumer group.
 *
 * <p>A queue whose few cursors all take every new message has a {@link StreamRoute} too. Its
 * cursors are then not touched, which saves a cache miss for each, and their offsets are stale
 * until the route is removed.
 */
final class CursorIndex {
  private static final StreamCursor[] NO_CURSORS = {};

  private final IntToLongFunction endOffsets;

  /** An element is replaced, not changed, so cursors may be removed during an iteration. */
  private StreamCursor[][] cursorsByRow = {};

  private long[] routesByRow = {};
  private int cursorCount;

  CursorIndex(IntToLongFunction endOffsets) {
    this.endOffsets = endOffsets;
  }

  void addCursor(StreamCursor cursor) {
    cursorCount++;
    int row = QueueIds.getRow(cursor.getQueueId());
    if (row >= cursorsByRow.length) {
      resizeRows(2 * row + 1);
    }
    StreamCursor[] cursors = cursorsByRow[row];
    removeRoute(row);
    cursorsByRow[row] = Arrays.copyOf(cursors, cursors.length + 1);
    cursorsByRow[row][cursors.length] = cursor;
  }

  void removeCursor(StreamCursor cursor) {
    int row = QueueIds.getRow(cursor.getQueueId());
    removeRoute(row);
    StreamCursor[] cursors = cursorsByRow[row];
    StreamCursor[] remaining =
        cursors.length == 1 ? NO_CURSORS : new StreamCursor[cursors.length - 1];
    int count = 0;
    for (StreamCursor other : cursors) {
      if (!other.equals(cursor)) {
        remaining[count++] = other;
      }
    }
    cursorsByRow[row] = remaining;
    if (--cursorCount == 0) {
      resizeRows(0);
    }
  }

  /** Includes the cursors of earlier queues with the same row. */
  StreamCursor[] getCursors(int queueId) {
    int row = QueueIds.getRow(queueId);
    return row < cursorsByRow.length ? cursorsByRow[row] : NO_CURSORS;
  }

  /** Returns the route of the queue's row, which may belong to an earlier queue. */
  long getRoute(int queueId) {
    int row = QueueIds.getRow(queueId);
    return row < routesByRow.length ? routesByRow[row] : StreamRoute.NONE;
  }

  /** A caller that removes a route must set the offsets of the cursors. */
  void setRoute(int queueId, long route) {
    routesByRow[QueueIds.getRow(queueId)] = route;
  }

  private void removeRoute(int row) {
    if (routesByRow[row] != StreamRoute.NONE) {
      routesByRow[row] = StreamRoute.NONE;
      for (StreamCursor cursor : cursorsByRow[row]) {
        cursor.setOffset(endOffsets.applyAsLong(cursor.getQueueId()));
      }
    }
  }

  private void resizeRows(int rowCount) {
    int previousCount = Math.min(cursorsByRow.length, rowCount);
    cursorsByRow = Arrays.copyOf(cursorsByRow, rowCount);
    Arrays.fill(cursorsByRow, previousCount, rowCount, NO_CURSORS);
    routesByRow = Arrays.copyOf(routesByRow, rowCount);
  }
}
