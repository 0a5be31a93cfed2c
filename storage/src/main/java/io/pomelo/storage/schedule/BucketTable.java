package io.pomelo.storage.schedule;

import static io.pomelo.storage.schedule.Bucket.COARSE_WIDTH_MS;
import static io.pomelo.storage.schedule.Bucket.FINE_WIDTH_MS;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All buckets, and the only writer of their schedule queues. This is replicated state.
 *
 * <p>A coarse bucket is created only for a range without fine buckets, and receives every event of
 * that range until its split is complete. The events of one timer therefore stay in log order.
 *
 * <p>A fine bucket without pending timers is <i>drained</i>. Its history is kept for a limited
 * time, to answer cancellations. A timer that arrives overdue makes the bucket pending again.
 */
final class BucketTable implements Encodable {
  private static final int FORMAT_VERSION = 1;

  /** Timers within this horizon, such as 30-minute order timeouts, never need a split. */
  private static final long FINE_HORIZON_MS = Duration.ofHours(1).toMillis();

  private static final long MIN_HISTORY_MS = Duration.ofMinutes(1).toMillis();
  private static final long MAX_HISTORY_MS = Duration.ofHours(1).toMillis();
  private static final long MAX_HISTORY_EVENTS = 2_000_000;
  private static final int MAX_DRAINED_BUCKETS = 8192;

  private final QueueStore queues;
  private final NavigableMap<Long, Bucket> coarseBuckets = new TreeMap<>();
  private final NavigableMap<Long, Bucket> fineBuckets = new TreeMap<>();
  private final NavigableMap<Long, Bucket> pendingFineBuckets = new TreeMap<>();

  /** In the order of draining. */
  private final LinkedHashSet<Bucket> drainedBuckets = new LinkedHashSet<>();

  private final BitSet usedQueueIds = new BitSet();
  private long drainedEventCount;
  private long pendingCount;
  private long highestFiredMs = -1;
  private long lowestPosition = Long.MAX_VALUE;
  private boolean isLowestPositionStale = true;

  BucketTable(QueueStore queues) {
    this.queues = queues;
  }

  static BucketTable decode(ByteBuf source, QueueStore queues) throws IOException {
    int version = source.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new IOException("bucket table version is " + version + ", expected " + FORMAT_VERSION);
    }
    BucketTable table = new BucketTable(queues);
    table.pendingCount = source.readLong();
    table.highestFiredMs = source.readLong();
    for (Bucket bucket : Wire.readList(source, Bucket::decode)) {
      table.addBucket(bucket);
    }
    return table;
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeByte(FORMAT_VERSION).writeLong(pendingCount).writeLong(highestFiredMs);
    List<Bucket> buckets = listPendingBuckets();
    buckets.addAll(drainedBuckets);
    Wire.writeList(target, buckets);
  }

  long getPendingCount() {
    return pendingCount;
  }

  int getPendingFineBucketCount() {
    return pendingFineBuckets.size();
  }

  /** Returns the highest due time ever fired. It never decides whether a timer may fire. */
  long getHighestFiredMs() {
    return highestFiredMs;
  }

  long getLowestPosition() {
    if (isLowestPositionStale) {
      lowestPosition =
          listPendingBuckets().stream()
              .mapToLong(Bucket::getLowestPosition)
              .min()
              .orElse(Long.MAX_VALUE);
      isLowestPositionStale = false;
    }
    return lowestPosition;
  }

  /** Returns the bucket that receives the events for {@code dueMs}, if it exists. */
  @Nullable Bucket findBucket(long dueMs) {
    Bucket coarse = findCoarseBucket(dueMs);
    return coarse != null ? coarse : findFineBucket(dueMs);
  }

  /** Returns whether the bucket of {@code dueMs} has timers that firing has not reached. */
  boolean hasPendingTimers(long dueMs) {
    Bucket bucket = findBucket(dueMs);
    return bucket != null && bucket.getPendingCount() > 0;
  }

  @Nullable Bucket findCoarseBucket(long dueMs) {
    return coarseBuckets.get(Bucket.computeStartMs(dueMs, COARSE_WIDTH_MS));
  }

  /**
   * Returns the first pending bucket that ends after {@code dueMs}. A coarse one hides its parts.
   */
  @Nullable Bucket findPendingBucketFrom(long dueMs) {
    Long coarseStartMs = coarseBuckets.ceilingKey(Bucket.computeStartMs(dueMs, COARSE_WIDTH_MS));
    Long fineStartMs = pendingFineBuckets.ceilingKey(Bucket.computeStartMs(dueMs, FINE_WIDTH_MS));
    if (coarseStartMs != null && (fineStartMs == null || coarseStartMs <= fineStartMs)) {
      return coarseBuckets.get(coarseStartMs);
    }
    return fineStartMs == null ? null : pendingFineBuckets.get(fineStartMs);
  }

  /** Returns the start of the earliest coarse bucket, or Long.MAX_VALUE. */
  long getFirstCoarseStartMs() {
    return coarseBuckets.isEmpty() ? Long.MAX_VALUE : coarseBuckets.firstKey();
  }

  /** Returns the earliest pending fine buckets that no coarse bucket precedes or overlaps. */
  List<Bucket> listFirableBuckets(int maxCount) {
    long limitMs = getFirstCoarseStartMs();
    return pendingFineBuckets.values().stream()
        .limit(maxCount)
        .takeWhile(bucket -> bucket.getStartMs() < limitMs)
        .toList();
  }

  /** Adds a timer, and returns its bucket. */
  Bucket appendSchedule(
      long dueMs,
      long nowMs,
      int targetQueueId,
      long position,
      int size,
      int tagHash,
      int keyHash) {
    Bucket bucket = findBucket(dueMs);
    if (bucket == null) {
      bucket = createBucket(dueMs, needsCoarseBucket(dueMs, nowMs));
    }
    addTimer(bucket, dueMs, targetQueueId, position, size, tagHash, keyHash);
    pendingCount++;
    lowestPosition = Math.min(lowestPosition, position);
    return bucket;
  }

  void appendCancel(long dueMs, long position) {
    addCancellation(findBucket(dueMs), dueMs, position);
  }

  /** Records that firing has consumed {@code range} of {@code bucket}. */
  void appendFire(Bucket bucket, FiredRange range, long nowMs) {
    long attribute =
        ScheduleEvents.encodeAttribute(ScheduleEvents.FIRE, range.lastRelativeDueMs(), 0);
    queues.appendEntry(bucket.getQueueId(), range.lastOffset(), 0, 0, 0, attribute);
    highestFiredMs = Math.max(highestFiredMs, bucket.getStartMs() + range.lastRelativeDueMs());
    pendingCount -= range.timerCount();
    bucket.removeTimers(range.timerCount());
    if (bucket.getPendingCount() == 0) {
      isLowestPositionStale |= bucket.getLowestPosition() == lowestPosition;
      bucket.markDrained(queues.getEndOffset(bucket.getQueueId()), nowMs);
      pendingFineBuckets.remove(bucket.getStartMs());
      addDrainedBucket(bucket);
    }
  }

  /**
   * Moves the next {@code events} of a coarse bucket to fine ones, and deletes it after the last.
   */
  void moveEvents(Bucket coarse, EntryBatch events) {
    for (int i = 0; i < events.getCount(); i++) {
      long attribute = events.getAttribute(i);
      long dueMs = coarse.getStartMs() + ScheduleEvents.getRelativeDueMs(attribute);
      Bucket fine = findFineBucket(dueMs);
      if (ScheduleEvents.getKind(attribute) == ScheduleEvents.CANCEL) {
        addCancellation(fine, dueMs, events.getPosition(i));
      } else {
        addTimer(
            fine != null ? fine : createBucket(dueMs, /* isCoarse= */ false),
            dueMs,
            ScheduleEvents.getTargetQueueId(attribute),
            events.getPosition(i),
            events.getSize(i),
            events.getTagHash(i),
            events.getKeyHash(i));
      }
    }
    coarse.setReplayOffset(events.getEndOffset());
    if (events.getEndOffset() == queues.getEndOffset(coarse.getQueueId())) {
      coarseBuckets.remove(coarse.getStartMs());
      releaseQueue(coarse);
    }
  }

  private void addTimer(
      Bucket bucket,
      long dueMs,
      int targetQueueId,
      long position,
      int size,
      int tagHash,
      int keyHash) {
    if (bucket.getPendingCount() == 0 && !bucket.isCoarse()) {
      removeDrainedBucket(bucket);
      pendingFineBuckets.put(bucket.getStartMs(), bucket);
    }
    bucket.addTimer(dueMs, position);
    long attribute =
        ScheduleEvents.encodeAttribute(
            ScheduleEvents.SCHEDULE, bucket.toRelativeMs(dueMs), targetQueueId);
    queues.appendEntry(bucket.getQueueId(), position, size, tagHash, keyHash, attribute);
  }

  private void addCancellation(@Nullable Bucket bucket, long dueMs, long position) {
    if (bucket != null && bucket.getPendingCount() > 0) {
      long attribute =
          ScheduleEvents.encodeAttribute(ScheduleEvents.CANCEL, bucket.toRelativeMs(dueMs), 0);
      queues.appendEntry(bucket.getQueueId(), position, 0, 0, 0, attribute);
    }
  }

  private @Nullable Bucket findFineBucket(long dueMs) {
    return fineBuckets.get(Bucket.computeStartMs(dueMs, FINE_WIDTH_MS));
  }

  boolean isPending(Bucket bucket) {
    return bucket.equals(
        (bucket.isCoarse() ? coarseBuckets : pendingFineBuckets).get(bucket.getStartMs()));
  }

  List<Bucket> listPendingBuckets() {
    List<Bucket> buckets = new ArrayList<>(coarseBuckets.values());
    buckets.addAll(pendingFineBuckets.values());
    return buckets;
  }

  private boolean needsCoarseBucket(long dueMs, long nowMs) {
    long startMs = Bucket.computeStartMs(dueMs, COARSE_WIDTH_MS);
    Long nextFineStartMs = fineBuckets.ceilingKey(startMs);
    boolean hasFineBucket = nextFineStartMs != null && nextFineStartMs - startMs < COARSE_WIDTH_MS;
    return startMs - FINE_HORIZON_MS > nowMs && !hasFineBucket;
  }

  private Bucket createBucket(long dueMs, boolean isCoarse) {
    int queueId = usedQueueIds.nextClearBit(0);
    long startMs = Bucket.computeStartMs(dueMs, isCoarse ? COARSE_WIDTH_MS : FINE_WIDTH_MS);
    Bucket bucket = new Bucket(startMs, isCoarse, queueId, queues.getEndOffset(queueId));
    addBucket(bucket);
    return bucket;
  }

  private void addBucket(Bucket bucket) {
    usedQueueIds.set(bucket.getQueueId());
    if (bucket.isCoarse()) {
      coarseBuckets.put(bucket.getStartMs(), bucket);
      return;
    }
    fineBuckets.put(bucket.getStartMs(), bucket);
    if (bucket.getPendingCount() > 0) {
      pendingFineBuckets.put(bucket.getStartMs(), bucket);
    } else {
      addDrainedBucket(bucket);
    }
  }

  private void addDrainedBucket(Bucket bucket) {
    drainedBuckets.add(bucket);
    drainedEventCount += countDrainedEvents(bucket);
  }

  private void removeDrainedBucket(Bucket bucket) {
    drainedBuckets.remove(bucket);
    drainedEventCount -= countDrainedEvents(bucket);
  }

  private long countDrainedEvents(Bucket bucket) {
    return bucket.getReplayOffset() - queues.getStartOffset(bucket.getQueueId());
  }

  boolean hasExpiredHistory(long nowMs) {
    if (drainedBuckets.isEmpty()) {
      return false;
    }
    // The difference is negative after a forward clock step has been corrected.
    long ageMs = Math.abs(nowMs - drainedBuckets.getFirst().getDrainedAtMs());
    long maxAgeMs = drainedEventCount > MAX_HISTORY_EVENTS ? MIN_HISTORY_MS : MAX_HISTORY_MS;
    return ageMs > maxAgeMs || drainedBuckets.size() > MAX_DRAINED_BUCKETS;
  }

  void deleteExpiredHistory(long nowMs) {
    while (hasExpiredHistory(nowMs)) {
      Bucket oldest = drainedBuckets.getFirst();
      removeDrainedBucket(oldest);
      fineBuckets.remove(oldest.getStartMs());
      releaseQueue(oldest);
    }
  }

  private void releaseQueue(Bucket bucket) {
    queues.clearQueue(bucket.getQueueId());
    usedQueueIds.clear(bucket.getQueueId());
  }
}
