package io.pomelo.storage.schedule;

import io.pomelo.protocol.move.TimerCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the next timers that a move has to copy, in bounded memory, from the buckets or from a
 * journal. It omits those that later events cancel or fire, whose records may be gone.
 */
public abstract sealed class CopyScan permits BucketCopyScan, JournalCopyScan {
  /** A pending timer or a cancellation, and the cursor that follows it. */
  public record Event(StoredTimer timer, boolean isCancellation, TimerCursor next) {}

  /** The state of a scan. */
  public enum Status {
    /** A disk read or a split is running. */
    WAITING,
    /** More work is ready. */
    YIELDED,
    COMPLETE,
    /** The cursor's bucket was replaced, so it is unknown which of its timers were copied. */
    CURSOR_LOST
  }

  /** The work of one step, in events. */
  static final int STEP_EVENTS = 32_768;

  final List<Event> events = new ArrayList<>();
  final int maxCount;
  TimerCursor endCursor;

  CopyScan(TimerCursor cursor, int maxCount) {
    this.maxCount = maxCount;
    endCursor = cursor;
  }

  /** Does a bounded amount of work. */
  public abstract Status advanceScan();

  /** Returns the result of a complete scan, in the order of scheduling for each due time. */
  public final List<Event> listEvents() {
    return events;
  }

  /** Returns the cursor at which the scan after a complete one continues. */
  public final TimerCursor getEndCursor() {
    return endCursor;
  }

  /** Reads one step of the events below {@code endOffset}. */
  static Status readStep(EventReader reader, long endOffset) {
    long limitOffset = Math.min(endOffset, reader.getOffset() + STEP_EVENTS);
    if (!reader.readUntil(limitOffset)) {
      return Status.WAITING;
    }
    return limitOffset == endOffset ? Status.COMPLETE : Status.YIELDED;
  }
}
