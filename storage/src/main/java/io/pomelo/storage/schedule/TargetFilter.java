package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;

/**
 * Selects timers by their target queue. The record's position tells the queues of one id apart, and
 * the key hash the parts of a split queue. The last two parameters are as in {@link TimerSink}.
 */
@FunctionalInterface
public interface TargetFilter {
  boolean test(int queueId, long position, int checksum, long keyHash);

  /** Returns whether a move is filling any queue, whose timers its source still owns. */
  default boolean hasHiddenQueues() {
    return false;
  }

  /** Returns whether {@code queueId} is such a queue. */
  default boolean isHidden(int queueId) {
    return false;
  }

  /** Tests the timer of a SCHEDULE event. */
  default boolean testEvent(EntryBatch events, int index) {
    return test(
        ScheduleEvents.getTargetQueueId(events.getAttribute(index)),
        events.getPosition(index),
        events.getChecksum(index),
        events.getStoredKeyHash(index));
  }
}
