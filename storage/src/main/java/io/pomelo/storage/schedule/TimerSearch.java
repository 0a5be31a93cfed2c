package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import io.pomelo.storage.schedule.TimerQuery.Match;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Answers a {@link TimerQuery} in bounded memory, one batch of events at a time. A bucket's events
 * are not sorted, and any later one can cancel a match, so a search ends only between buckets.
 */
final class TimerSearch {
  private static final int BATCH_EVENTS = 32_768;

  /** No further bucket is read after this many events. */
  private static final long MAX_SCANNED_EVENTS = 1 << 21;

  /** The cost of moving to another bucket, in events. */
  private static final int SEEK_COST = 1024;

  private final QueueStore queues;
  private final BucketTable table;
  private final TargetFilter isQueuePresent;
  private final TimerQuery query;
  private final TimerQuery.Listener listener;

  /** The earliest matches, with their offsets in the schedule queue. */
  private final NavigableMap<Match, Long> matches =
      new TreeMap<>(Comparator.comparingLong(Match::dueMs).thenComparingLong(Match::position));

  private EntryBatch events = new EntryBatch(0);
  private long scannedEventCount;

  // The exclusive end of the result. It falls whenever a match is dropped for lack of space.
  private long endMs;
  private long endPosition;

  TimerSearch(
      QueueStore queues,
      BucketTable table,
      TargetFilter isQueuePresent,
      TimerQuery query,
      TimerQuery.Listener listener) {
    this.queues = queues;
    this.table = table;
    this.isQueuePresent = isQueuePresent;
    this.query = query;
    this.listener = listener;
    endMs = query.toMs();
  }

  /** Continues with the first pending bucket that ends after {@code dueMs}. */
  void searchFrom(long dueMs) {
    Bucket bucket = table.getLayout().findPendingBucketFrom(dueMs);
    if (bucket == null || !isBeforeEnd(bucket.getStartMs(), 0)) {
      listener.onMatches(List.copyOf(matches.keySet()), endMs, endPosition);
    } else if (scannedEventCount >= MAX_SCANNED_EVENTS || matches.size() == query.maxCount()) {
      listener.onMatches(List.copyOf(matches.keySet()), bucket.getStartMs(), 0);
    } else {
      scannedEventCount += SEEK_COST;
      readEvents(
          bucket, table.getFirstPendingOffset(bucket), queues.getEndOffset(bucket.getQueueId()));
    }
  }

  private void readEvents(Bucket bucket, long offset, long endOffset) {
    if (offset >= endOffset) {
      searchFrom(bucket.getEndMs());
      return;
    }
    int count = (int) Math.min(endOffset - offset, BATCH_EVENTS);
    if (events.getCapacity() < count) {
      events = new EntryBatch(count);
    }
    queues.readEntries(
        bucket.getQueueId(),
        offset,
        count,
        events,
        () -> {
          if (offset < queues.getStartOffset(bucket.getQueueId())) {
            // The bucket was split, purged or deleted during the read.
            matches.keySet().removeIf(match -> match.dueMs() >= bucket.getStartMs());
            scannedEventCount = 0;
            searchFrom(Math.max(query.fromMs(), bucket.getStartMs()));
          } else {
            replayEvents(bucket);
            readEvents(bucket, events.getEndOffset(), endOffset);
          }
        },
        listener::onFailure);
  }

  private void replayEvents(Bucket bucket) {
    scannedEventCount += events.getCount();
    for (int i = 0; i < events.getCount(); i++) {
      long attribute = events.getAttribute(i);
      int kind = ScheduleEvents.getKind(attribute);
      long dueMs = bucket.getStartMs() + ScheduleEvents.getRelativeDueMs(attribute);
      long position = events.getPosition(i);
      if (kind == ScheduleEvents.FIRE) {
        removeFiredMatches(bucket, dueMs, /* lastOffset= */ position);
      } else if (kind == ScheduleEvents.CANCEL) {
        markCancelled(dueMs, position);
      } else if (kind == ScheduleEvents.SCHEDULE
          && isInRange(dueMs, position)
          && isQueuePresent.testEvent(events, i)
          && query
              .filter()
              .matchesTimer(
                  ScheduleEvents.getTargetQueueId(attribute),
                  position,
                  events.getLowKeyHash(i),
                  events.getSize(i))) {
        addMatch(
            new Match(dueMs, position, events.getSize(i), events.getChecksum(i), false),
            events.getFirstOffset() + i);
      }
    }
  }

  private void addMatch(Match match, long offset) {
    matches.put(match, offset);
    if (matches.size() > query.maxCount()) {
      Match dropped = matches.pollLastEntry().getKey();
      endMs = dropped.dueMs();
      endPosition = dropped.position();
    }
  }

  private void markCancelled(long dueMs, long position) {
    if (matches.isEmpty() || !isInRange(dueMs, position)) {
      return;
    }
    Map.Entry<Match, Long> entry = matches.ceilingEntry(Match.createKey(dueMs, position));
    if (entry != null && entry.getKey().position() == position) {
      matches.remove(entry.getKey());
      matches.put(entry.getKey().toCancelled(), entry.getValue());
    }
  }

  private void removeFiredMatches(Bucket bucket, long lastDueMs, long lastOffset) {
    matches
        .subMap(Match.createKey(bucket.getStartMs(), 0), Match.createKey(lastDueMs + 1, 0))
        .entrySet()
        .removeIf(
            entry ->
                ScheduleEvents.isFired(
                    bucket.toRelativeMs(entry.getKey().dueMs()),
                    entry.getValue(),
                    bucket.toRelativeMs(lastDueMs),
                    lastOffset));
  }

  private boolean isInRange(long dueMs, long position) {
    return (dueMs > query.fromMs() || (dueMs == query.fromMs() && position >= query.fromPosition()))
        && isBeforeEnd(dueMs, position);
  }

  private boolean isBeforeEnd(long dueMs, long position) {
    return dueMs < endMs || (dueMs == endMs && position < endPosition);
  }
}
