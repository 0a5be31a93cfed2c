package io.pomelo.broker.retention.measurement;

import io.pomelo.storage.index.IndexScan;
import io.pomelo.storage.index.QueueLayout;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Collects the oldest messages of several queues, up to a size, in any order of their visits. */
final class OldestMessages {
  /** Takes about 4 MiB. */
  private static final int MAX_MESSAGE_COUNT = 1 << 17;

  /** The part of an index entry that orders and measures a message. */
  record Message(long visiblePosition, int size) {}

  private static final Comparator<Message> BY_POSITION =
      Comparator.comparingLong(Message::visiblePosition);

  private final long maxBytes;
  private final PriorityQueue<Message> newestFirst = new PriorityQueue<>(BY_POSITION.reversed());
  private long byteCount;
  private long omittedPosition = Long.MAX_VALUE;
  private @Nullable IOException failure;

  OldestMessages(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns the visitor for a queue with {@code layout}. It measures records without origins. */
  IndexScan.Visitor createVisitor(QueueLayout layout) {
    return new IndexScan.Visitor() {
      @Override
      public boolean visitMessage(
          long offset, long position, int size, int checksum, long visiblePosition) {
        return addMessage(
            visiblePosition, size - layout.getOriginBytes(position, size, visiblePosition));
      }

      @Override
      public void onEnd(@Nullable IOException queueFailure) {
        if (queueFailure != null) {
          failure = queueFailure;
        }
      }
    };
  }

  /** Returns whether a later message can be among the oldest. */
  private boolean addMessage(long visiblePosition, int size) {
    if (visiblePosition >= omittedPosition) {
      return false;
    }
    newestFirst.add(new Message(visiblePosition, size));
    byteCount += size;
    while (newestFirst.size() > MAX_MESSAGE_COUNT
        || byteCount - newestFirst.element().size() >= maxBytes) {
      Message newest = newestFirst.remove();
      byteCount -= newest.size();
      omittedPosition = newest.visiblePosition();
    }
    return true;
  }

  /** Returns the position of the oldest message that is not collected, or Long.MAX_VALUE. */
  long getOmittedPosition() {
    return omittedPosition;
  }

  /** Returns the messages, oldest first, once all visits have ended. */
  Deque<Message> listMessages() throws IOException {
    if (failure != null) {
      throw failure;
    }
    return new ArrayDeque<>(newestFirst.stream().sorted(BY_POSITION).toList());
  }
}
