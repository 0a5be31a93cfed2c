package io.pomelo.storage.schedule;

import io.pomelo.storage.ShardedLongMap;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;

/**
 * The pending timers of one fine or overdue bucket, in memory and in firing order. It is a cache:
 * replaying the schedule queue rebuilds it.
 */
final class LoadedBucket {
  private static final int MIN_DROPPED_CANCELLATIONS = 1000;

  private final long startMs;
  private final long baseOffset;
  private final EventReader reader;

  /** An entry's attribute is its queue offset minus baseOffset, then its target queue id. */
  private final FiringOrder timers;

  private ShardedLongMap cancelledPositions = new ShardedLongMap();
  private long loadedTimerCount;

  LoadedBucket(QueueStore queues, Bucket bucket) {
    startMs = bucket.getStartMs();
    baseOffset = bucket.getReplayOffset();
    timers = bucket.getKind() == BucketKind.FINE ? new MillisecondSlots() : new DueTimeHeap();
    reader = new EventReader(queues, bucket.getQueueId(), baseOffset, this::replayEvents);
  }

  /** Continues loading, and returns whether every event so far has been replayed. */
  boolean tryCatchUp() {
    return reader.readUntil(Long.MAX_VALUE);
  }

  boolean isCancelled(long position) {
    return cancelledPositions.containsKey(position);
  }

  long getCancelledCount() {
    return cancelledPositions.getSize();
  }

  /** Returns the earliest due time, or Long.MAX_VALUE if no timer is pending. */
  long findEarliestDueMs() {
    return timers.findHead() ? startMs + timers.getHeadDueMs() : Long.MAX_VALUE;
  }

  /** Removes up to {@code maxCount} timers due by {@code throughMs}, publishing the uncancelled. */
  FiredRange fireTimers(long throughMs, int maxCount, TimerSink sink) {
    int count = 0;
    int publishedCount = 0;
    int lastDueMs = 0;
    long lastOffset = 0;
    while (count < maxCount && timers.findHead() && startMs + timers.getHeadDueMs() <= throughMs) {
      EntryBatch page = timers.getHeadPage();
      int index = timers.getHeadIndex();
      if (!isCancelled(page.getPosition(index))) {
        publishedCount++;
        sink.publishMessage(
            (int) page.getAttribute(index),
            page.getPosition(index),
            page.getSize(index),
            page.getTagHash(index),
            page.getKeyHash(index));
      }
      count++;
      lastDueMs = timers.getHeadDueMs();
      lastOffset = getHeadOffset();
      timers.removeHead();
    }
    return new FiredRange(count, publishedCount, lastDueMs, lastOffset);
  }

  void close() {
    reader.close();
  }

  private void replayEvents(EntryBatch events) {
    for (int i = 0; i < events.getCount(); i++) {
      int kind = ScheduleEvents.getKind(events.getAttribute(i));
      int relativeDueMs = ScheduleEvents.getRelativeDueMs(events.getAttribute(i));
      switch (kind) {
        case ScheduleEvents.SCHEDULE -> addTimer(relativeDueMs, events, i);
        case ScheduleEvents.CANCEL -> addCancellation(events.getPosition(i));
        case ScheduleEvents.FIRE -> removeFiredTimers(relativeDueMs, events.getPosition(i));
        default -> throw new IllegalStateException("unknown schedule event kind " + kind);
      }
    }
  }

  private void addTimer(int relativeDueMs, EntryBatch events, int index) {
    long relativeOffset = events.getFirstOffset() + index - baseOffset;
    int targetQueueId = ScheduleEvents.getTargetQueueId(events.getAttribute(index));
    long attribute = (relativeOffset << Integer.SIZE) | Integer.toUnsignedLong(targetQueueId);
    timers.addEntry(relativeDueMs, events, index, attribute);
    loadedTimerCount++;
  }

  /**
   * Only cancellations that name no timer can outnumber the timers, and cause the scan that drops
   * them.
   */
  private void addCancellation(long position) {
    cancelledPositions.addKey(position);
    if (getCancelledCount() > 2 * loadedTimerCount + MIN_DROPPED_CANCELLATIONS) {
      dropUnmatchedCancellations();
    }
  }

  private void dropUnmatchedCancellations() {
    ShardedLongMap matched = new ShardedLongMap();
    timers.forEachPosition(
        position -> {
          if (isCancelled(position)) {
            matched.addKey(position);
          }
        });
    cancelledPositions = matched;
  }

  /** Has no effect if {@link #fireTimers} on this instance produced the range. */
  private void removeFiredTimers(int lastDueMs, long lastOffset) {
    while (timers.findHead()
        && ScheduleEvents.isFired(timers.getHeadDueMs(), getHeadOffset(), lastDueMs, lastOffset)) {
      timers.removeHead();
    }
  }

  private long getHeadOffset() {
    return baseOffset + (timers.getHeadPage().getAttribute(timers.getHeadIndex()) >>> Integer.SIZE);
  }
}
