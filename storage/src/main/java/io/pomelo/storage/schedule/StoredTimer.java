package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;

/** A timer's SCHEDULE event. {@code checksum} and {@code keyHash} are as in {@link TimerSink}. */
public record StoredTimer(
    long dueMs, int queueId, long position, int size, int checksum, long keyHash) {
  static StoredTimer ofEvent(long bucketStartMs, EntryBatch events, int index) {
    long attribute = events.getAttribute(index);
    return ofEntry(
        bucketStartMs + ScheduleEvents.getRelativeDueMs(attribute),
        ScheduleEvents.getTargetQueueId(attribute),
        events,
        index);
  }

  static StoredTimer ofEntry(long dueMs, int queueId, EntryBatch entries, int index) {
    return new StoredTimer(
        dueMs,
        queueId,
        entries.getPosition(index),
        entries.getSize(index),
        entries.getChecksum(index),
        entries.getStoredKeyHash(index));
  }

  /** Returns whether a cancellation that names {@code otherDueMs} reaches this timer. */
  boolean isDueInSecondOf(long otherDueMs) {
    return BucketKind.FINE.alignTime(dueMs) == BucketKind.FINE.alignTime(otherDueMs);
  }
}
