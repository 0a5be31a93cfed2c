package io.pomelo.broker.consumer.delivery;

import io.pomelo.broker.consumer.group.TagFilter;
import io.pomelo.protocol.KeyHash;
import org.jspecify.annotations.Nullable;

/** A stream's cursor. An idle one is in no work queue, and is reached only by a new message. */
final class StreamCursor extends QueueCursor {
  private final DeliveryStream stream;

  /** Whether the cursor is in one of its stream's work queues, or in a batch read. */
  boolean isScheduled;

  /** The link of {@link CursorIndex}, kept here to save a cache miss for each message. */
  @Nullable StreamCursor nextOfQueue;

  StreamCursor(DeliveryStream stream, int queueId, long offset, TagFilter tagFilter) {
    super(queueId, offset, Long.MAX_VALUE, tagFilter, KeyHash.NO_KEY);
    this.stream = stream;
  }

  DeliveryStream getStream() {
    return stream;
  }
}
