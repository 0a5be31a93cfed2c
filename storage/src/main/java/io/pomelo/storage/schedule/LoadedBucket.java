package io.pomelo.storage.schedule;

import io.pomelo.storage.ShardedLongMap;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import org.jspecify.annotations.Nullable;

/**
 * The pending timers of one fine bucket, in memory and in firing order. One FIFO per millisecond
 * gives that order without sorting. It is a cache: replaying the schedule queue rebuilds it.
 */
final class LoadedBucket {
  private static final int SLOT_COUNT = Bucket.FINE_WIDTH_MS;

  private final long startMs;
  private final long baseOffset;
  private final EventReader reader;

  /** An entry's attribute is its queue offset minus baseOffset, then its target queue id. */
  private final @Nullable EntryFifo[] slots = new EntryFifo[SLOT_COUNT];

  private ShardedLongMap cancelledPositions = new ShardedLongMap();
  private long loadedTimerCount;

  /** All slots below this one are empty. */
  private int firstSlot = SLOT_COUNT;

  LoadedBucket(QueueStore queues, Bucket bucket) {
    startMs = bucket.getStartMs();
    baseOffset = bucket.getReplayOffset();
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
    return findFirstSlot() == null ? Long.MAX_VALUE : startMs + firstSlot;
  }

  /** Removes up to {@code maxCount} timers due by {@code throughMs}, publishing the uncancelled. */
  FiredRange fireTimers(long throughMs, int maxCount, TimerSink sink) {
    int count = 0;
    int lastSlot = 0;
    long lastOffset = 0;
    for (EntryFifo slot = findFirstSlot();
        slot != null && count < maxCount && startMs + firstSlot <= throughMs;
        slot = findFirstSlot()) {
      EntryBatch page = slot.getHeadPage();
      int index = slot.getHeadIndex();
      if (!isCancelled(page.getPosition(index))) {
        sink.publishMessage(
            (int) page.getAttribute(index),
            page.getPosition(index),
            page.getSize(index),
            page.getTagHash(index),
            page.getKeyHash(index));
      }
      count++;
      lastSlot = firstSlot;
      lastOffset = getHeadOffset(slot);
      slot.removeHead();
    }
    return new FiredRange(count, lastSlot, lastOffset);
  }

  void close() {
    reader.close();
  }

  private void replayEvents(EntryBatch events) {
    for (int i = 0; i < events.getCount(); i++) {
      int kind = ScheduleEvents.getKind(events.getAttribute(i));
      int slotIndex = ScheduleEvents.getRelativeDueMs(events.getAttribute(i));
      switch (kind) {
        case ScheduleEvents.SCHEDULE -> addTimer(slotIndex, events, i);
        case ScheduleEvents.CANCEL -> addCancellation(events.getPosition(i));
        case ScheduleEvents.FIRE -> removeFiredTimers(slotIndex, events.getPosition(i));
        default -> throw new IllegalStateException("unknown schedule event kind " + kind);
      }
    }
  }

  private void addTimer(int slotIndex, EntryBatch events, int index) {
    EntryFifo slot = slots[slotIndex];
    if (slot == null) {
      slot = new EntryFifo();
      slots[slotIndex] = slot;
    }
    long relativeOffset = events.getFirstOffset() + index - baseOffset;
    int targetQueueId = ScheduleEvents.getTargetQueueId(events.getAttribute(index));
    slot.addEntry(
        events.getPosition(index),
        events.getSize(index),
        events.getTagHash(index),
        events.getKeyHash(index),
        (relativeOffset << Integer.SIZE) | Integer.toUnsignedLong(targetQueueId));
    firstSlot = Math.min(firstSlot, slotIndex);
    loadedTimerCount++;
  }

  /**
   * Only cancellations that name no timer can outnumber the timers, and cause the scan that drops
   * them.
   */
  private void addCancellation(long position) {
    cancelledPositions.addKey(position);
    if (getCancelledCount() > 2 * loadedTimerCount + SLOT_COUNT) {
      dropUnmatchedCancellations();
    }
  }

  private void dropUnmatchedCancellations() {
    ShardedLongMap matched = new ShardedLongMap();
    for (EntryFifo slot : slots) {
      if (slot != null) {
        slot.forEachPosition(
            position -> {
              if (isCancelled(position)) {
                matched.addKey(position);
              }
            });
      }
    }
    cancelledPositions = matched;
  }

  /** Has no effect if {@link #fireTimers} on this instance produced the range. */
  private void removeFiredTimers(int lastSlot, long lastOffset) {
    for (EntryFifo slot = findFirstSlot();
        slot != null
            && ScheduleEvents.isFired(firstSlot, getHeadOffset(slot), lastSlot, lastOffset);
        slot = findFirstSlot()) {
      slot.removeHead();
    }
  }

  /** Advances firstSlot to the first slot that has a timer, and returns that slot. */
  private @Nullable EntryFifo findFirstSlot() {
    for (; firstSlot < SLOT_COUNT; firstSlot++) {
      EntryFifo slot = slots[firstSlot];
      if (slot != null && !slot.isEmpty()) {
        return slot;
      }
      slots[firstSlot] = null;
    }
    return null;
  }

  private long getHeadOffset(EntryFifo slot) {
    return baseOffset + (slot.getHeadPage().getAttribute(slot.getHeadIndex()) >>> Integer.SIZE);
  }
}
