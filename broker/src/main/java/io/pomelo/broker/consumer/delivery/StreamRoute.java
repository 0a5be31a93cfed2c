package io.pomelo.broker.consumer.delivery;

import io.pomelo.protocol.metadata.QueueIds;

/**
 * Packs a queue's generation and the {@linkplain StreamSlots slots} of up to four streams into a
 * {@code long}. The routes of 30,000 queues fit into a processor's second-level cache.
 */
final class StreamRoute {
  static final long NONE = 0;

  private static final int SLOT_BITS = 13;
  private static final int MAX_STREAM_COUNT = (Long.SIZE - QueueIds.GENERATION_BITS) / SLOT_BITS;

  static final int MAX_SLOT = (1 << SLOT_BITS) - 1;

  private StreamRoute() {}

  /**
   * Returns the route to the streams of {@code cursors}, in their order, or NONE if none can hold
   * them.
   */
  static long createRoute(int queueId, StreamCursor[] cursors) {
    if (cursors.length > MAX_STREAM_COUNT) {
      return NONE;
    }
    long route = QueueIds.getGeneration(queueId);
    for (int index = 0; index < cursors.length; index++) {
      long slot = cursors[index].getStream().getSlot();
      if (slot == StreamSlots.NO_SLOT || cursors[index].hasTagFilter()) {
        return NONE;
      }
      route |= slot << getShift(index);
    }
    return route;
  }

  static boolean belongsToQueue(long route, int queueId) {
    return (route & ((1 << QueueIds.GENERATION_BITS) - 1)) == QueueIds.getGeneration(queueId);
  }

  /** Returns {@link StreamSlots#NO_SLOT} for the index after the last stream. */
  static int getSlot(long route, int index) {
    return (int) (route >>> getShift(index)) & MAX_SLOT;
  }

  private static int getShift(int index) {
    return QueueIds.GENERATION_BITS + index * SLOT_BITS;
  }
}
