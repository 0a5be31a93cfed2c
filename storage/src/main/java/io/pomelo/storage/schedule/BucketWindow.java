package io.pomelo.storage.schedule;

import io.pomelo.storage.ShardedLongMap;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import java.util.BitSet;
import org.agrona.collections.LongHashSet;

/**
 * The earliest pending timers of one bucket, as many as fit into its memory, in firing order. One
 * replay of the schedule queue builds it.
 */
final class BucketWindow {
  private static final int MIN_DROPPED_CANCELLATIONS = 1000;

  /** What the sink loads for this many timers fits into the processor's second-level cache. */
  private static final int PREFETCH_COUNT = 128;

  /** The most that a key takes in a {@link ShardedLongMap}. */
  private static final int CANCELLATION_BYTES = 52;

  /**
   * The timers that a previous window knew to have fired: those below both ends that are not
   * pending.
   */
  private record FiredTimers(long endKey, long endOffset, LongHashSet pendingOffsets) {
    boolean containsTimer(long sortKey, long offset) {
      return sortKey < endKey && offset < endOffset && !pendingOffsets.contains(offset);
    }
  }

  private final QueueStore queues;
  private final Bucket bucket;
  private final long maxBytes;
  private final long startMs;
  private final long baseOffset;
  private final FiredTimers firedTimers;
  private final EventReader reader;

  /** An entry's attribute is its queue offset minus baseOffset, then its target queue id. */
  private final FiringOrder timers;

  /** The cancellations that have not been matched with their timers yet. */
  private ShardedLongMap cancelledPositions = new ShardedLongMap();

  /** The other cancelled timers, by queue offset minus baseOffset. */
  private final BitSet cancelledOffsets = new BitSet();

  /** The window has exactly the pending timers whose sort key is below this. */
  private long endKey = Long.MAX_VALUE;

  private final int[] prefetchedQueueIds = new int[PREFETCH_COUNT];
  private final long[] prefetchedPositions = new long[PREFETCH_COUNT];
  private int prefetchedCount;

  private long loadedTimerCount;
  private boolean lacksRoutingHashes;

  BucketWindow(QueueStore queues, Bucket bucket, long maxBytes) {
    this(queues, bucket, maxBytes, new FiredTimers(0, 0, new LongHashSet()));
  }

  private BucketWindow(QueueStore queues, Bucket bucket, long maxBytes, FiredTimers firedTimers) {
    this.queues = queues;
    this.bucket = bucket;
    this.maxBytes = maxBytes;
    this.firedTimers = firedTimers;
    startMs = bucket.getStartMs();
    baseOffset = bucket.getReplayOffset();
    timers = bucket.getKind() == BucketKind.FINE ? new MillisecondSlots() : new DueTimeHeap();
    reader = new EventReader(queues, bucket.getQueueId(), baseOffset, this::replayEvents);
  }

  /** Returns whether the window has the next {@code count} pending timers, or all of them. */
  boolean coversTimers(int count) {
    return endKey == Long.MAX_VALUE || timers.getEntryCount() >= count;
  }

  /** Closes this window, and returns one that starts with its remaining timers. */
  BucketWindow openNextWindow() {
    close();
    LongHashSet pendingOffsets = new LongHashSet();
    for (; timers.findHead(); timers.removeHead()) {
      pendingOffsets.add(getHeadOffset());
    }
    return new BucketWindow(
        queues, bucket, maxBytes, new FiredTimers(endKey, reader.getOffset(), pendingOffsets));
  }

  long estimateBytes() {
    return timers.estimateBytes() + getCancelledCount() * CANCELLATION_BYTES;
  }

  /** Continues loading, and returns whether every event so far has been replayed. */
  boolean tryCatchUp() {
    return reader.readUntil(Long.MAX_VALUE);
  }

  /** May return false for a cancelled timer that is outside the window. */
  boolean isCancelled(long position, long offset) {
    return cancelledOffsets.get(Math.toIntExact(offset - baseOffset))
        || cancelledPositions.containsKey(position);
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
      // The records of an overdue bucket are mostly at the log's end.
      if (count % PREFETCH_COUNT == 0 && bucket.getKind() == BucketKind.FINE) {
        prefetchTimers(throughMs, Math.min(PREFETCH_COUNT, maxCount - count), sink);
      }
      EntryBatch page = timers.getHeadPage();
      int index = timers.getHeadIndex();
      if (!isCancelled(page.getPosition(index), getHeadOffset())
          && sink.acceptTimer(
              (int) page.getAttribute(index),
              page.getPosition(index),
              startMs + timers.getHeadDueMs())) {
        publishedCount++;
        passTimer(page, index, sink);
      }
      count++;
      lastDueMs = timers.getHeadDueMs();
      lastOffset = getHeadOffset();
      timers.removeHead();
    }
    return new FiredRange(count, publishedCount, lastDueMs, lastOffset);
  }

  private void prefetchTimers(long throughMs, int maxCount, TimerSink sink) {
    prefetchedCount = 0;
    timers.forFirstEntries(
        throughMs - startMs,
        maxCount,
        (page, index) -> {
          prefetchedQueueIds[prefetchedCount] = (int) page.getAttribute(index);
          prefetchedPositions[prefetchedCount++] = page.getPosition(index);
        });
    sink.prefetchTimers(prefetchedQueueIds, prefetchedPositions, prefetchedCount);
  }

  /** Passes those timers without a routing hash to {@code sink} that firing could publish. */
  void visitUnroutedTimers(long throughMs, int maxCount, TimerSink sink) {
    if (!lacksRoutingHashes) {
      return;
    }
    timers.forFirstEntries(
        throughMs - startMs,
        maxCount,
        (page, index) -> {
          long offset = baseOffset + (page.getAttribute(index) >>> Integer.SIZE);
          if (!page.hasRoutingHash(index) && !isCancelled(page.getPosition(index), offset)) {
            passTimer(page, index, sink);
          }
        });
  }

  private static void passTimer(EntryBatch page, int index, TimerSink sink) {
    sink.publishMessage(
        (int) page.getAttribute(index),
        page.getPosition(index),
        page.getSize(index),
        page.getChecksum(index),
        page.getTagHash(index),
        page.getStoredKeyHash(index));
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
        default -> {} // An alias does not affect firing.
      }
    }
  }

  private void addTimer(int relativeDueMs, EntryBatch events, int index) {
    long relativeOffset = events.getFirstOffset() + index - baseOffset;
    int targetQueueId = ScheduleEvents.getTargetQueueId(events.getAttribute(index));
    long attribute = (relativeOffset << Integer.SIZE) | Integer.toUnsignedLong(targetQueueId);
    long sortKey = FiringOrder.computeSortKey(relativeDueMs, attribute);
    if (sortKey >= endKey || firedTimers.containsTimer(sortKey, baseOffset + relativeOffset)) {
      return;
    }
    timers.addEntry(relativeDueMs, events, index, attribute);
    loadedTimerCount++;
    lacksRoutingHashes |= !events.hasRoutingHash(index);
    if (timers.estimateBytes() > maxBytes - getMaxCancellationBytes()) {
      endKey = Math.min(endKey, timers.removeLatestEntries());
    }
  }

  /**
   * Matching visits all timers, so it waits until the cancellations fill their memory, or until
   * most of them name no loaded timer.
   */
  private void addCancellation(long position) {
    cancelledPositions.addKey(position);
    if (getCancelledCount() > 2 * loadedTimerCount + MIN_DROPPED_CANCELLATIONS
        || getCancelledCount() * CANCELLATION_BYTES > getMaxCancellationBytes()) {
      matchCancellations();
    }
  }

  /**
   * A timer's event precedes its cancellations, so the unmatched ones can be dropped at any time.
   */
  private void matchCancellations() {
    timers.forEachEntry(
        (page, index) -> {
          int relativeOffset = (int) (page.getAttribute(index) >>> Integer.SIZE);
          if (!cancelledOffsets.get(relativeOffset)
              && cancelledPositions.containsKey(page.getPosition(index))) {
            cancelledOffsets.set(relativeOffset);
          }
        });
    cancelledPositions = new ShardedLongMap();
  }

  private long getMaxCancellationBytes() {
    return maxBytes / 6;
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
