package io.pomelo.storage.schedule;

import io.pomelo.protocol.move.TimerCursor;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import java.util.function.Predicate;

/** Reads a journal, up to the end that it has at the start. A cursor has only an offset. */
final class JournalCopyScan extends CopyScan {
  private final Predicate<StoredTimer> filter;
  private final long endOffset;
  private final EventReader reader;
  private final TimerReplay replay = new TimerReplay();

  JournalCopyScan(
      QueueStore queues,
      int journalId,
      TimerCursor cursor,
      Predicate<StoredTimer> filter,
      int maxCount) {
    super(cursor, maxCount);
    this.filter = filter;
    endOffset = queues.getEndOffset(journalId);
    reader = new EventReader(queues, journalId, cursor.offset(), this::replayEntries);
  }

  @Override
  public Status advanceScan() {
    Status status = reader.hasLostEvents() ? Status.CURSOR_LOST : readStep(reader, endOffset);
    if (status == Status.COMPLETE) {
      events.removeIf(this::isCancelledTimer);
    }
    return status;
  }

  private boolean isCancelledTimer(Event event) {
    TimerReplay.Entry entry = replay.findEntry(event.timer().position());
    return !event.isCancellation()
        && entry != null
        && entry.toHistory().state() != TimerHistory.State.PENDING;
  }

  private void replayEntries(EntryBatch entries) {
    for (int i = 0; i < entries.getCount(); i++) {
      StoredTimer timer = TimerJournals.getTimer(entries, i);
      boolean isCancellation = TimerJournals.isCancellation(entries, i);
      if (isCancellation) {
        replay.cancelTimer(timer.position(), timer.dueMs());
      }
      if (events.size() < maxCount) {
        long offset = entries.getFirstOffset() + i;
        endCursor = TimerCursor.atOffset(offset + 1);
        if (isCancellation) {
          events.add(new Event(timer, /* isCancellation= */ true, endCursor));
        } else if (filter.test(timer)) {
          replay.selectTimer(timer, offset);
          events.add(new Event(timer, /* isCancellation= */ false, endCursor));
        }
      }
    }
  }
}
