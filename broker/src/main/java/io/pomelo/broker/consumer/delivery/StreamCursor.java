package io.pomelo.broker.consumer.delivery;

import io.pomelo.broker.consumer.state.TagFilter;
import io.pomelo.protocol.KeyHash;
import io.pomelo.storage.index.IndexEntries;
import java.util.Comparator;

/** A stream's cursor. An idle one is in no work queue, and is reached only by a new message. */
final class StreamCursor extends QueueCursor {
  static final Comparator<StreamCursor> OLDEST_FIRST =
      Comparator.<StreamCursor>comparingLong(cursor -> cursor.nextVisiblePosition)
          .thenComparingInt(QueueCursor::getQueueId);

  private final DeliveryStream stream;

  /** Whether the cursor is in one of its stream's work queues, or in a batch read. */
  boolean isScheduled;

  /** While the cursor is scheduled, a lower bound of the visible position of its next message. */
  long nextVisiblePosition;

  /** See {@link BacklogHead#isDeferred}. */
  boolean isNextDeferred;

  /** Whether a read that it shared has failed, so that it shares no further one. */
  boolean isIsolated;

  StreamCursor(DeliveryStream stream, int queueId, long offset, TagFilter tagFilter) {
    super(queueId, offset, Long.MAX_VALUE, tagFilter, KeyHash.NO_KEY);
    this.stream = stream;
  }

  void setNextEntry(IndexEntries entries, int index) {
    nextVisiblePosition = entries.getVisiblePosition(index);
    isNextDeferred = nextVisiblePosition > entries.getPosition(index);
  }

  BacklogHead getHead() {
    return new BacklogHead(nextVisiblePosition, isNextDeferred);
  }

  DeliveryStream getStream() {
    return stream;
  }
}
