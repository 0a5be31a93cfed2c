package io.pomelo.storage.schedule;

import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.storage.queue.EntryBatch;

/** Packs an event's kind, due time and target queue into the attribute of a queue entry. */
final class ScheduleEvents {
  /** The entry references a delayed message. */
  static final int SCHEDULE = 0;

  /** The entry's position is that of a message to drop instead of publishing. */
  static final int CANCEL = 1;

  /**
   * The entry's due time and position are the due time and queue offset of a SCHEDULE event. Every
   * earlier SCHEDULE event up to that pair has been published or, if cancelled, dropped.
   */
  static final int FIRE = 2;

  /**
   * Follows the SCHEDULE event of an imported timer, and has its position. The entry's size and key
   * hash are a broker group and the record id under which that group has stored the timer.
   */
  static final int ALIAS = 3;

  private static final int KIND_SHIFT = 56;
  private static final int KIND_MASK = 3;

  // The relative due time has 24 bits below the kind, and 6 more above it.
  private static final int LOW_DUE_BITS = 24;
  private static final int LOW_DUE_MASK = (1 << LOW_DUE_BITS) - 1;
  private static final int HIGH_DUE_SHIFT = 58;

  private ScheduleEvents() {}

  static long encodeAttribute(int kind, int relativeDueMs, int targetQueueId) {
    return ((long) (relativeDueMs >>> LOW_DUE_BITS) << HIGH_DUE_SHIFT)
        | ((long) kind << KIND_SHIFT)
        | ((long) (relativeDueMs & LOW_DUE_MASK) << Integer.SIZE)
        | Integer.toUnsignedLong(targetQueueId);
  }

  static int getKind(long attribute) {
    return (int) (attribute >>> KIND_SHIFT) & KIND_MASK;
  }

  /** Returns the due time in milliseconds since the start of the bucket. */
  static int getRelativeDueMs(long attribute) {
    return ((int) (attribute >>> HIGH_DUE_SHIFT) << LOW_DUE_BITS)
        | ((int) (attribute >>> Integer.SIZE) & LOW_DUE_MASK);
  }

  /** Returns whether a FIRE event that ends at the last two values covers an earlier timer. */
  static boolean isFired(int relativeDueMs, long offset, int lastRelativeDueMs, long lastOffset) {
    return relativeDueMs < lastRelativeDueMs
        || (relativeDueMs == lastRelativeDueMs && offset <= lastOffset);
  }

  static int getTargetQueueId(long attribute) {
    return (int) attribute;
  }

  static GlobalRecordId getAlias(EntryBatch events, int index) {
    return new GlobalRecordId(events.getSize(index), events.getStoredKeyHash(index));
  }
}
