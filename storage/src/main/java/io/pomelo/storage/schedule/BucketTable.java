package io.pomelo.storage.schedule;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All buckets, and the only writer of their schedule queues. This is replicated state.
 *
 * <p>A fine or overdue bucket without pending timers is <i>drained</i>. A timer that arrives
 * overdue makes it pending again. A <i>purge</i> copies the events of a distant bucket, except
 * those of dead timers, to a replacement.
 */
final class BucketTable implements Encodable {
  /** A wide bucket does not count its timers by second, so beyond this many it is split at once. */
  private static final int DENSE_TIMER_COUNT = 250_000;

  private final QueueStore queues;
  private final ScheduleContext context;
  private final BucketLayout layout = new BucketLayout();
  private final BucketRanges pendingFirableBuckets = layout.getPendingFirableBuckets();
  private final BucketRanges denseBuckets = new BucketRanges();
  private final DrainedBuckets drainedBuckets;
  private final BitSet usedQueueIds = new BitSet();
  private long pendingCount;
  private long highestFiredMs = -1;
  private long lowestPosition = Long.MAX_VALUE;
  private boolean isLowestPositionStale = true;

  /** The time in the latest fire command of version 2. It only selects the kind of a new bucket. */
  private long latestFireMs;

  /** Receives the events of the running purge, and has the range of the purged bucket. */
  private @Nullable Bucket replacement;

  /** The offset of the next event of the purged bucket. */
  private long purgeOffset;

  BucketTable(QueueStore queues, ScheduleContext context) {
    this.queues = queues;
    this.context = context;
    drainedBuckets = new DrainedBuckets(queues);
  }

  void restoreState(ByteBuf source) throws IOException {
    int version = source.readUnsignedByte();
    if (version != 1 && version != 2) {
      throw new IOException("bucket table version is " + version + ", expected 1 or 2");
    }
    pendingCount = source.readLong();
    highestFiredMs = source.readLong();
    List<Bucket> buckets = Wire.readList(source, Bucket::decode);
    buckets.forEach(this::addBucket);
    if (version == 2) {
      latestFireMs = source.readLong();
      if (source.readBoolean()) {
        replacement = Bucket.decode(source);
        purgeOffset = source.readLong();
        usedQueueIds.set(replacement.getQueueId());
      }
    }
    if (source.isReadable()) {
      listStoredBuckets().forEach(bucket -> bucket.addAliasCount(Wire.readVarLong(source)));
    }
    for (Bucket bucket : buckets) {
      bucket.addLiveCount(bucket.getPendingCount() - countOtherEvents(bucket));
      bucket.requireCensus();
    }
  }

  @Override
  public void encode(ByteBuf target) {
    target
        .writeByte(context.isVersion2() ? 2 : 1)
        .writeLong(pendingCount)
        .writeLong(highestFiredMs);
    Wire.writeList(target, listAllBuckets());
    if (context.isVersion2()) {
      target.writeLong(latestFireMs).writeBoolean(replacement != null);
      if (replacement != null) {
        replacement.encode(target);
        target.writeLong(purgeOffset);
      }
    }
    List<Bucket> buckets = listStoredBuckets();
    if (buckets.stream().anyMatch(bucket -> bucket.getAliasCount() > 0)) {
      buckets.forEach(bucket -> Wire.writeVarLong(target, bucket.getAliasCount()));
    }
  }

  private List<Bucket> listStoredBuckets() {
    List<Bucket> buckets = listAllBuckets();
    if (replacement != null) {
      buckets.add(replacement);
    }
    return buckets;
  }

  /** Returns the buckets, for reading. */
  BucketLayout getLayout() {
    return layout;
  }

  List<Bucket> listAllBuckets() {
    List<Bucket> buckets = layout.listPendingBuckets();
    buckets.addAll(drainedBuckets.getBuckets());
    return buckets;
  }

  long getPendingCount() {
    return pendingCount;
  }

  /** Returns the highest due time ever fired. It never decides whether a timer may fire. */
  long getHighestFiredMs() {
    return highestFiredMs;
  }

  long getLatestFireMs() {
    return latestFireMs;
  }

  long getLowestPosition() {
    if (isLowestPositionStale) {
      lowestPosition =
          layout.listPendingBuckets().stream()
              .mapToLong(Bucket::getLowestPosition)
              .min()
              .orElse(Long.MAX_VALUE);
      isLowestPositionStale = false;
    }
    return lowestPosition;
  }

  /** Returns the start of the earliest wide bucket that is to be split now, or Long.MAX_VALUE. */
  long getFirstDenseStartMs() {
    return denseBuckets.getFirstStartMs();
  }

  /** Returns the bucket that receives the events for {@code dueMs}, if it exists. */
  @Nullable Bucket findBucket(long dueMs) {
    return layout.findBucket(dueMs);
  }

  /** Returns whether the bucket of {@code dueMs} has timers that firing has not reached. */
  boolean hasPendingTimers(long dueMs) {
    Bucket bucket = findBucket(dueMs);
    return bucket != null && bucket.getPendingCount() > 0;
  }

  /** Returns the earliest pending buckets that no unsplit bucket precedes or overlaps. */
  List<Bucket> listFirableBuckets(int maxCount) {
    long limitMs = layout.getFirstUnsplitStartMs();
    return pendingFirableBuckets.getBuckets().stream()
        .limit(maxCount)
        .takeWhile(bucket -> bucket.getStartMs() < limitMs)
        .toList();
  }

  /** Returns the offset from which a bucket's queue has all events of its pending timers. */
  long getFirstPendingOffset(Bucket bucket) {
    // A bucket keeps all events of its range until its split is complete.
    return bucket.needsSplit()
        ? queues.getStartOffset(bucket.getQueueId())
        : bucket.getReplayOffset();
  }

  /**
   * Counts the events from that offset that are no pending timers or aliases: mostly cancellations.
   */
  long countOtherEvents(Bucket bucket) {
    long eventCount = queues.getEndOffset(bucket.getQueueId()) - getFirstPendingOffset(bucket);
    return eventCount - bucket.getPendingCount() - bucket.getAliasCount();
  }

  /** Adds a timer, and returns its bucket. */
  Bucket appendSchedule(
      long dueMs,
      long nowMs,
      int targetQueueId,
      long position,
      int size,
      int checksum,
      int tagHash,
      long keyHash) {
    Bucket bucket = findBucket(dueMs);
    if (bucket == null) {
      bucket =
          addBucket(
              createBucket(
                  context.isVersion2()
                      ? layout.chooseRange(dueMs, nowMs, latestFireMs)
                      : layout.chooseFixedRange(dueMs, nowMs)));
    }
    addTimer(bucket, dueMs, targetQueueId, position, size, checksum, tagHash, keyHash);
    checkDensity(bucket);
    pendingCount++;
    lowestPosition = Math.min(lowestPosition, position);
    return bucket;
  }

  /** Gives the timer that was just added another id. */
  void appendAlias(long dueMs, long position, GlobalRecordId alias) {
    addAlias(Objects.requireNonNull(findBucket(dueMs)), dueMs, position, alias);
  }

  void appendCancel(long dueMs, long position) {
    addCancellation(findBucket(dueMs), dueMs, position);
  }

  /** Records that firing has consumed {@code range} of {@code bucket}. */
  void appendFire(Bucket bucket, FiredRange range, long nowMs) {
    long attribute =
        ScheduleEvents.encodeAttribute(ScheduleEvents.FIRE, range.lastRelativeDueMs(), 0);
    queues.appendEntry(bucket.getQueueId(), range.lastOffset(), 0, 0, 0, 0, attribute);
    highestFiredMs = Math.max(highestFiredMs, bucket.getStartMs() + range.lastRelativeDueMs());
    pendingCount -= range.timerCount();
    bucket.removeTimers(range.timerCount());
    bucket.addLiveCount(-range.publishedCount());
    if (bucket.getPendingCount() == 0) {
      isLowestPositionStale |= bucket.getLowestPosition() == lowestPosition;
      bucket.markDrained(queues.getEndOffset(bucket.getQueueId()), nowMs);
      pendingFirableBuckets.removeBucket(bucket);
      if (drainedBuckets.isOversized(bucket)) {
        deleteBucket(bucket);
      } else {
        drainedBuckets.addBucket(bucket);
      }
    }
  }

  boolean hasExpiredHistory(long nowMs) {
    return drainedBuckets.findExpiredBucket(nowMs) != null;
  }

  /** Records the time of a fire command, and deletes the history that has expired by then. */
  void finishFire(long nowMs) {
    if (context.isVersion2()) {
      latestFireMs = nowMs;
    }
    for (Bucket expired = drainedBuckets.findExpiredBucket(nowMs);
        expired != null;
        expired = drainedBuckets.findExpiredBucket(nowMs)) {
      drainedBuckets.removeBucket(expired);
      deleteBucket(expired);
    }
  }

  /** Moves the next {@code events} of a bucket to its parts, and deletes it after the last. */
  void splitEvents(Bucket source, EntryBatch events) {
    if (getPurgeOffset(source) >= 0) {
      abandonPurge();
    }

    for (int i = 0; i < events.getCount(); i++) {
      long dueMs = source.getStartMs() + ScheduleEvents.getRelativeDueMs(events.getAttribute(i));
      Bucket part = layout.findPart(source, dueMs);
      if (part == null
          && ScheduleEvents.getKind(events.getAttribute(i)) == ScheduleEvents.SCHEDULE) {
        long majorityTimeMs = context.isVersion3() ? latestFireMs : 0;
        part = addBucket(createBucket(layout.choosePartRange(source, dueMs, majorityTimeMs)));
      }
      if (part != null) {
        copyEvent(events, i, dueMs, part);
      }
    }
    source.setReplayOffset(events.getEndOffset());
    if (events.getEndOffset() == queues.getEndOffset(source.getQueueId())) {
      deleteBucket(source);
    }
  }

  /** Returns whether {@code bucket} exists, needs a split, and has not begun it. */
  boolean isPurgeable(Bucket bucket) {
    return bucket.needsSplit()
        && bucket.equals(findBucket(bucket.getStartMs()))
        && bucket.getReplayOffset() == queues.getStartOffset(bucket.getQueueId());
  }

  /** Returns the offset at which the purge of {@code bucket} continues, or -1 if it has none. */
  long getPurgeOffset(Bucket bucket) {
    return replacement != null && replacement.getStartMs() == bucket.getStartMs()
        ? purgeOffset
        : -1;
  }

  /**
   * Copies those {@code events} of a purgeable bucket whose indexes are not in {@code dropped}.
   * They are either its first, which abandons any other purge, or follow those of the previous
   * call.
   *
   * @return whether they were its last, so that the bucket has been replaced
   */
  boolean purgeEvents(Bucket source, EntryBatch events, BitSet dropped) {
    if (events.getFirstOffset() == source.getReplayOffset()) {
      abandonPurge();
      replacement = createReplacement(source);
    }
    Bucket target = Objects.requireNonNull(replacement);
    for (int i = dropped.nextClearBit(0); i < events.getCount(); i = dropped.nextClearBit(i + 1)) {
      long dueMs = source.getStartMs() + ScheduleEvents.getRelativeDueMs(events.getAttribute(i));
      copyEvent(events, i, dueMs, target);
    }
    purgeOffset = events.getEndOffset();
    if (purgeOffset < queues.getEndOffset(source.getQueueId())) {
      return false;
    }
    if (source.needsCensus()) {
      // A queue may have been deleted after some of its timers were copied.
      target.requireCensus();
    }
    deleteBucket(source);
    // Even an empty bucket stays, so that a repeated cancellation gets the same outcome.
    addBucket(target);
    replacement = null;
    pendingCount -= source.getPendingCount() - target.getPendingCount();
    isLowestPositionStale = true;
    return true;
  }

  /**
   * Returns whether {@code bucket} exists, and neither it nor a bucket around it is being split.
   */
  boolean isClearable(Bucket bucket) {
    return bucket.needsSplit()
        ? isPurgeable(bucket)
        : bucket.equals(findBucket(bucket.getStartMs()));
  }

  /** Removes all events of a clearable bucket. */
  void clearBucket(Bucket bucket, long nowMs) {
    if (bucket.isDrained()) {
      drainedBuckets.removeBucket(bucket);
      deleteBucket(bucket);
      return;
    }
    if (!bucket.needsSplit()) {
      pendingFirableBuckets.removeBucket(bucket);
    } else if (getPurgeOffset(bucket) >= 0) {
      abandonPurge();
    }
    deleteBucket(bucket);
    pendingCount -= bucket.getPendingCount();
    isLowestPositionStale = true;
    // As after a purge, an empty bucket keeps the outcome of a repeated cancellation.
    Bucket emptyBucket = createReplacement(bucket);
    emptyBucket.markDrained(emptyBucket.getReplayOffset(), nowMs);
    addBucket(emptyBucket);
  }

  private Bucket createReplacement(Bucket source) {
    return createBucket(
        new BucketLayout.Range(source.getKind(), source.getStartMs(), source.getEndMs()));
  }

  private void abandonPurge() {
    if (replacement != null) {
      releaseQueue(replacement);
      replacement = null;
    }
  }

  private void copyEvent(EntryBatch events, int index, long dueMs, Bucket target) {
    long attribute = events.getAttribute(index);
    if (ScheduleEvents.getKind(attribute) == ScheduleEvents.CANCEL) {
      addCancellation(target, dueMs, events.getPosition(index));
    } else if (ScheduleEvents.getKind(attribute) == ScheduleEvents.ALIAS) {
      addAlias(target, dueMs, events.getPosition(index), ScheduleEvents.getAlias(events, index));
    } else {
      addTimer(
          target,
          dueMs,
          ScheduleEvents.getTargetQueueId(attribute),
          events.getPosition(index),
          events.getSize(index),
          events.getChecksum(index),
          events.getTagHash(index),
          events.getStoredKeyHash(index));
    }
  }

  private void addTimer(
      Bucket bucket,
      long dueMs,
      int targetQueueId,
      long position,
      int size,
      int checksum,
      int tagHash,
      long keyHash) {
    if (bucket.isDrained()) {
      drainedBuckets.removeBucket(bucket);
      pendingFirableBuckets.addBucket(bucket);
    }
    bucket.addTimer(dueMs, position);
    if (!context.isQueuePresent().test(targetQueueId, position, checksum, keyHash)) {
      bucket.addLiveCount(-1);
    } else if (context.isQueuePresent().isHidden(targetQueueId)) {
      bucket.addHiddenCount(1);
    }
    long attribute =
        ScheduleEvents.encodeAttribute(
            ScheduleEvents.SCHEDULE, bucket.toRelativeMs(dueMs), targetQueueId);
    queues.appendEntry(bucket.getQueueId(), position, size, checksum, tagHash, keyHash, attribute);
  }

  private void addAlias(Bucket bucket, long dueMs, long position, GlobalRecordId alias) {
    long attribute =
        ScheduleEvents.encodeAttribute(ScheduleEvents.ALIAS, bucket.toRelativeMs(dueMs), 0);
    queues.appendEntry(
        bucket.getQueueId(), position, alias.groupId(), 0, 0, alias.recordId(), attribute);
    bucket.addAliasCount(1);
  }

  private void addCancellation(@Nullable Bucket bucket, long dueMs, long position) {
    if (bucket != null && bucket.getPendingCount() > 0) {
      long attribute =
          ScheduleEvents.encodeAttribute(ScheduleEvents.CANCEL, bucket.toRelativeMs(dueMs), 0);
      queues.appendEntry(bucket.getQueueId(), position, 0, 0, 0, 0, attribute);
      bucket.addLiveCount(-1);
      bucket.requireCensus();
    }
  }

  private Bucket createBucket(BucketLayout.Range range) {
    int queueId = allocateQueueId();
    int widthMs = Math.toIntExact(range.endMs() - range.startMs());
    return new Bucket(
        range.kind(), range.startMs(), widthMs, queueId, queues.getEndOffset(queueId));
  }

  private Bucket addBucket(Bucket bucket) {
    usedQueueIds.set(bucket.getQueueId());
    layout.addBucket(bucket);
    if (bucket.needsSplit()) {
      checkDensity(bucket);
    } else if (bucket.getPendingCount() > 0) {
      pendingFirableBuckets.addBucket(bucket);
    } else {
      drainedBuckets.addBucket(bucket);
    }
    return bucket;
  }

  private void checkDensity(Bucket bucket) {
    if (bucket.getKind() == BucketKind.WIDE && bucket.getPendingCount() >= DENSE_TIMER_COUNT) {
      denseBuckets.addBucket(bucket);
    }
  }

  private void deleteBucket(Bucket bucket) {
    layout.removeBucket(bucket);
    denseBuckets.removeBucket(bucket);
    releaseQueue(bucket);
  }

  private void releaseQueue(Bucket bucket) {
    releaseQueueId(bucket.getQueueId());
  }

  int allocateQueueId() {
    int queueId = usedQueueIds.nextClearBit(0);
    reserveQueueId(queueId);
    return queueId;
  }

  void reserveQueueId(int queueId) {
    usedQueueIds.set(queueId);
  }

  void releaseQueueId(int queueId) {
    queues.clearQueue(queueId);
    usedQueueIds.clear(queueId);
  }
}
