package io.pomelo.broker.consumer.delivery;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Orders cursors by the age of their next message. Most become ready through a new message, and so
 * arrive in that order. Only the few with more than one quantum to send need the heap.
 */
final class ReadyCursors {
  private final ArrayDeque<StreamCursor> newCursors = new ArrayDeque<>();
  private final PriorityQueue<StreamCursor> sortedCursors =
      new PriorityQueue<>(StreamCursor.OLDEST_FIRST);

  boolean isEmpty() {
    return newCursors.isEmpty() && sortedCursors.isEmpty();
  }

  int getCount() {
    return newCursors.size() + sortedCursors.size();
  }

  void addNewest(StreamCursor cursor) {
    newCursors.add(cursor);
  }

  void addByAge(StreamCursor cursor) {
    sortedCursors.add(cursor);
  }

  @Nullable BacklogHead findHead() {
    return isEmpty() ? null : selectOlderQueue().element().getHead();
  }

  StreamCursor takeOldest() {
    return selectOlderQueue().remove();
  }

  void removeClosedCursors() {
    newCursors.removeIf(QueueCursor::isClosed);
    sortedCursors.removeIf(QueueCursor::isClosed);
  }

  private Queue<StreamCursor> selectOlderQueue() {
    boolean isNewFirst =
        sortedCursors.isEmpty()
            || (!newCursors.isEmpty()
                && newCursors.element().nextVisiblePosition
                    <= sortedCursors.element().nextVisiblePosition);
    return isNewFirst ? newCursors : sortedCursors;
  }
}
