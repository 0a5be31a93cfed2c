package io.pomelo.storage.schedule;

import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Replays the history of one bucket to learn whether some of its timers fired or were cancelled.
 */
final class OutcomeScan {
  private record Timer(int relativeDueMs, long offset, long position) {}

  private final List<OutcomeQuery> queries;
  private final EventReader reader;
  private final long endOffset;
  private final LongHashSet queriedPositions = new LongHashSet();

  /** The due second of each scheduled timer; see {@link CancellationSet}. */
  private final Long2LongHashMap secondsByPosition = new Long2LongHashMap(Long.MIN_VALUE);

  private final long bucketStartMs;

  /** The first cancellation or firing after a timer's scheduling decides its outcome. */
  private final Map<Long, CancelOutcome> outcomes = new HashMap<>();

  private final PriorityQueue<Timer> unfiredTimers =
      new PriorityQueue<>(
          Comparator.comparingInt(Timer::relativeDueMs).thenComparingLong(Timer::offset));

  OutcomeScan(QueueStore queues, Bucket bucket, List<OutcomeQuery> queries) {
    this.queries = queries;
    queries.forEach(query -> queriedPositions.add(query.position()));
    bucketStartMs = bucket.getStartMs();
    int queueId = bucket.getQueueId();
    reader = new EventReader(queues, queueId, queues.getStartOffset(queueId), this::replayEvents);
    endOffset = queues.getEndOffset(queueId);
  }

  long countRemainingEvents() {
    return endOffset - reader.getOffset();
  }

  /**
   * Continues the scan, and returns whether it has ended. It then has answered its queries or, if
   * the bucket was split or deleted meanwhile, passed them to {@code retryHandler}.
   */
  boolean tryFinish(Consumer<OutcomeQuery> retryHandler) {
    if (reader.readUntil(endOffset)) {
      for (OutcomeQuery query : queries) {
        query.callback().accept(outcomes.getOrDefault(query.position(), CancelOutcome.NOT_FOUND));
      }
      return true;
    }
    if (reader.hasLostEvents()) {
      queries.forEach(retryHandler);
      return true;
    }
    return false;
  }

  private void replayEvents(EntryBatch events) {
    for (int i = 0; i < events.getCount(); i++) {
      int kind = ScheduleEvents.getKind(events.getAttribute(i));
      int relativeDueMs = ScheduleEvents.getRelativeDueMs(events.getAttribute(i));
      long position = events.getPosition(i);
      if (kind == ScheduleEvents.FIRE) {
        recordFiredTimers(relativeDueMs, /* lastOffset= */ position);
      } else if (kind == ScheduleEvents.SCHEDULE && queriedPositions.contains(position)) {
        secondsByPosition.put(position, getSecondMs(relativeDueMs));
        unfiredTimers.add(new Timer(relativeDueMs, events.getFirstOffset() + i, position));
      } else if (kind == ScheduleEvents.CANCEL
          && secondsByPosition.get(position) == getSecondMs(relativeDueMs)) {
        outcomes.putIfAbsent(position, CancelOutcome.CANCELLED);
      }
    }
  }

  private long getSecondMs(int relativeDueMs) {
    return BucketKind.FINE.alignTime(bucketStartMs + relativeDueMs);
  }

  private void recordFiredTimers(int lastRelativeDueMs, long lastOffset) {
    for (Timer timer = unfiredTimers.peek();
        timer != null
            && ScheduleEvents.isFired(
                timer.relativeDueMs(), timer.offset(), lastRelativeDueMs, lastOffset);
        timer = unfiredTimers.peek()) {
      outcomes.putIfAbsent(unfiredTimers.remove().position(), CancelOutcome.ALREADY_FIRED);
    }
  }
}
