package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Follows selected timers of one bucket through its later events. */
final class TimerReplay {
  /** A selected timer, with the offset of its SCHEDULE event. */
  static final class Entry {
    private final StoredTimer timer;
    private final long offset;
    private TimerHistory.State state = TimerHistory.State.PENDING;

    Entry(StoredTimer timer, long offset) {
      this.timer = timer;
      this.offset = offset;
    }

    long getOffset() {
      return offset;
    }

    TimerHistory toHistory() {
      return new TimerHistory(timer, state);
    }

    private void endTimer(TimerHistory.State endState) {
      state = state == TimerHistory.State.PENDING ? endState : state;
    }
  }

  private final Long2ObjectHashMap<Entry> entriesByPosition = new Long2ObjectHashMap<>();
  private final PriorityQueue<Entry> unfiredEntries =
      new PriorityQueue<>(
          Comparator.<Entry>comparingLong(entry -> entry.timer.dueMs())
              .thenComparingLong(Entry::getOffset));

  /** Selects a timer, unless it is selected already, before any event that follows its own. */
  Entry selectTimer(StoredTimer timer, long offset) {
    return entriesByPosition.computeIfAbsent(
        timer.position(),
        (long _) -> {
          Entry entry = new Entry(timer, offset);
          unfiredEntries.add(entry);
          return entry;
        });
  }

  @Nullable Entry findEntry(long position) {
    return entriesByPosition.get(position);
  }

  /** Applies an event of the bucket at {@code startMs} if it is a cancellation or a firing. */
  void replayEvent(long startMs, EntryBatch events, int index) {
    int kind = ScheduleEvents.getKind(events.getAttribute(index));
    int relativeDueMs = ScheduleEvents.getRelativeDueMs(events.getAttribute(index));
    if (kind == ScheduleEvents.CANCEL) {
      cancelTimer(events.getPosition(index), startMs + relativeDueMs);
    } else if (kind == ScheduleEvents.FIRE) {
      for (Entry entry = unfiredEntries.peek();
          entry != null
              && ScheduleEvents.isFired(
                  (int) (entry.timer.dueMs() - startMs),
                  entry.offset,
                  relativeDueMs,
                  /* lastOffset= */ events.getPosition(index));
          entry = unfiredEntries.peek()) {
        unfiredEntries.remove().endTimer(TimerHistory.State.FIRED);
      }
    }
  }

  void cancelTimer(long position, long dueMs) {
    Entry entry = findEntry(position);
    if (entry != null && entry.timer.isDueInSecondOf(dueMs)) {
      entry.endTimer(TimerHistory.State.CANCELLED);
    }
  }
}
