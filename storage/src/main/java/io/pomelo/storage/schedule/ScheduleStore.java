package io.pomelo.storage.schedule;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.inspection.TimerCount;
import io.pomelo.protocol.move.TimerCursor;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.queue.QueueKind;
import io.pomelo.storage.queue.QueueStore;
import io.pomelo.storage.queue.QueueStoreContext;
import io.pomelo.storage.repair.RepairableStore;
import io.pomelo.storage.staging.TimerBodyStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pending timers of a replica. Memory grows with the timers of the next few seconds, and not
 * with the number that are pending or cancelled. Due times before 1970 count as 0. A pending timer
 * is <i>dead</i> if it is cancelled or its queue is deleted, and otherwise <i>live</i>.
 *
 * <p>Scheduling, cancelling, firing and splitting are deterministic, for use in apply. The store
 * has no notion of the current time: a timer fires only when a command names a time at or after its
 * due time. Everything runs on the replica thread, and only {@link #open} blocks.
 */
public final class ScheduleStore {
  /** The most timers that one call of {@link #tryFireTimers} may consume. */
  public static final int MAX_FIRE_COUNT = 32_768;

  public static final int COARSE_WIDTH_MS = BucketKind.COARSE.getMaxWidthMs();

  private static final String BUCKET_SECTION = "schedule-buckets";
  private static final long MAX_TAIL_BYTES = 64 << 20;

  /** An entry, plus its share of partly filled pages and of the set of cancelled positions. */
  private static final int LOADED_TIMER_BYTES = 56;

  private final QueueStore queues;
  private final BucketTable table;
  private final BucketCache cache;
  private final TimerBodyStore bodies;
  private final OutcomeResolver outcomeResolver;
  private final ScheduleContext context;
  private final BucketRewriter rewriter;
  private final TimerJournals journals;
  private final BucketScan.Factory scans;

  private ScheduleStore(
      QueueStore queues,
      ScheduleContext context,
      TimerBodyStore bodies,
      long maxTimerCount,
      long maxBucketBytes,
      Checkpoint checkpoint) {
    this.queues = queues;
    this.context = context;
    this.bodies = bodies;
    table = new BucketTable(queues, context);
    cache =
        new BucketCache(
            queues, table, bodies, context.isQueuePresent(), maxTimerCount, maxBucketBytes);
    journals = new TimerJournals(queues, table, checkpoint);
    outcomeResolver = new OutcomeResolver(queues, table);
    rewriter = new BucketRewriter(queues, table, bodies);
    scans = new BucketScan.Factory(queues, table, context.isQueuePresent(), maxTimerCount);
  }

  /**
   * Restores the store from {@code checkpoint}, without reading any bucket's files.
   *
   * @param memoryBudgetBytes for off-heap tails and on-heap buckets. The last loaded bucket may
   *     exceed it
   * @param maxBucketBytes the most heap that one loaded bucket takes
   * @param bodies belongs to the store, which closes it
   */
  public static ScheduleStore open(
      QueueStoreContext storage,
      ScheduleContext context,
      long memoryBudgetBytes,
      long maxBucketBytes,
      Checkpoint checkpoint,
      TimerBodyStore bodies)
      throws IOException {
    long tailBytes = Math.min(memoryBudgetBytes / 2, MAX_TAIL_BYTES);
    QueueStore queues =
        QueueStore.open(
            storage, QueueKind.SCHEDULE, tailBytes, checkpoint, context.formatVersion());
    // The cache must hold all buckets of one command, or that command could wait forever.
    long maxTimerCount =
        Math.max(MAX_FIRE_COUNT, (memoryBudgetBytes - tailBytes) / LOADED_TIMER_BYTES);
    ScheduleStore store =
        new ScheduleStore(queues, context, bodies, maxTimerCount, maxBucketBytes, checkpoint);
    ByteBuf section = checkpoint.getSection(BUCKET_SECTION);
    if (section != null) {
      store.table.restoreState(section);
    }
    bodies.restoreCopies(checkpoint, store.table::hasPendingTimers);
    return store;
  }

  /** Returns whether the next command may be applied. */
  public boolean hasCapacity() {
    return queues.hasCapacity();
  }

  /** Returns the local count of live timers, in time linear in the number of buckets. */
  public long countLiveTimers() {
    return countTimers(0, Long.MAX_VALUE, Integer.MAX_VALUE).stream()
        .mapToLong(TimerCount::count)
        .sum();
  }

  /** Returns the replicated count of timers that neither firing nor a purge has removed. */
  public long getPendingCount() {
    return table.getPendingCount();
  }

  /** Returns a replicated lower bound on the positions of pending timers, or Long.MAX_VALUE. */
  public long getLowestPendingPosition() {
    return table.getLowestPosition();
  }

  /** Returns a scan that includes all live timers whose records start between the positions. */
  public ReferenceScan scanReferences(long startPosition, long endPosition) {
    // A replica of version 1 needs the records of dead timers, also in a snapshot from this one.
    Function<Bucket, BucketScan> scanFactory =
        context.isVersion2() ? scans::scanLiveTimers : scans::scanAllTimers;
    TimerTargetScan scan =
        new TimerTargetScan(
            table.getLayout(),
            bucket ->
                bucket.mayReferenceRange(startPosition, endPosition)
                    ? scanFactory.apply(bucket)
                    : null);
    return visitor ->
        scan.visitEvents(
            (events, index, _) ->
                visitor.visitReference(
                    events.getPosition(index), events.getSize(index), events.getChecksum(index)));
  }

  /** Starts a census, which the caller advances. At most one may be in use. */
  public TimerCensus startCensus() {
    return new TimerCensus(table, scans, context.isQueuePresent());
  }

  /** Starts a sweep, which the caller advances. It keeps the timers at the selected positions. */
  public OrphanSweep startSweep(LongPredicate isKept) {
    return new OrphanSweep(
        queues,
        table,
        (queueId, position, checksum, keyHash) ->
            isKept.test(position)
                || context.isQueuePresent().test(queueId, position, checksum, keyHash));
  }

  /** Starts a search that changes no state. {@code listener} may run before this call returns. */
  public void searchTimers(TimerQuery query, TimerQuery.Listener listener) {
    new TimerSearch(queues, table, context.isQueuePresent(), query, listener)
        .searchFrom(query.fromMs());
  }

  /**
   * Returns the first {@code maxCount} buckets with live timers that overlap a time range. The
   * timers of hidden queues count in the source of their move.
   */
  public List<TimerCount> countTimers(long fromMs, long toMs, int maxCount) {
    List<TimerCount> counts = new ArrayList<>();
    boolean hasHiddenQueues = context.isQueuePresent().hasHiddenQueues();
    for (Bucket bucket = table.getLayout().findPendingBucketFrom(toDueMs(fromMs));
        bucket != null && bucket.getStartMs() < toMs && counts.size() < maxCount;
        bucket = table.getLayout().findPendingBucketFrom(bucket.getEndMs())) {
      long timerCount = bucket.getLiveCount() - (hasHiddenQueues ? bucket.getHiddenCount() : 0);
      if (timerCount > 0) {
        counts.add(new TimerCount(bucket.getStartMs(), bucket.getEndMs(), timerCount));
      }
    }
    return counts;
  }

  /** Like {@link #countTimers}, without the timers outside the range. The caller advances it. */
  public TimerRangeCount startRangeCount(
      long fromMs, long toMs, int maxCount, TimerRangeCount.@Nullable Filter filter) {
    return new TimerRangeCount(scans, toDueMs(fromMs), toMs, maxCount, filter);
  }

  public RepairableStore getRepairableStore() {
    return queues.getRepairableStore();
  }

  /** Passes all live timers to {@code visitor}. This call blocks, so it is for a stopped node. */
  public void visitTimers(TimerSink visitor) throws IOException {
    for (Bucket bucket = table.getLayout().findPendingBucketFrom(0);
        bucket != null;
        bucket = table.getLayout().findPendingBucketFrom(bucket.getEndMs())) {
      scans
          .scanLiveTimers(bucket)
          .runBlocking(
              (events, index, _) ->
                  visitor.publishMessage(
                      ScheduleEvents.getTargetQueueId(events.getAttribute(index)),
                      events.getPosition(index),
                      events.getSize(index),
                      events.getChecksum(index),
                      events.getTagHash(index),
                      events.getStoredKeyHash(index)));
    }
  }

  public long getDiskBytes() {
    return queues.getDiskBytes() + bodies.getDiskBytes();
  }

  /** Returns the size of the schedule queues and their journal. */
  public long getEventDiskBytes() {
    return queues.getDiskBytes();
  }

  public long getRetiredDiskBytes() {
    return queues.getRetiredDiskBytes();
  }

  /** See {@link QueueStore#getProtectedDiskBytes}. */
  public long getProtectedDiskBytes() {
    return queues.getProtectedDiskBytes();
  }

  /** Returns a replicated count, which omits the first timers of a bucket that needs a split. */
  public long countTimersInSecond(long deliverAtMs) {
    long dueMs = toDueMs(deliverAtMs);
    Bucket bucket = table.findBucket(dueMs);
    return bucket == null ? 0 : bucket.countTimersInSecond(dueMs);
  }

  /** Returns the replicated count of fine and overdue buckets that have pending timers. */
  public int getPendingSecondCount() {
    return table.getLayout().getPendingFirableBuckets().getCount();
  }

  /**
   * Adds a timer for the record at {@code position}, which identifies it.
   *
   * @param commandTimestampMs selects the kind of bucket; a wrong value affects only cost
   */
  public void scheduleTimer(
      long deliverAtMs,
      long commandTimestampMs,
      int queueId,
      long position,
      int size,
      int checksum,
      int tagHash,
      long keyHash) {
    long dueMs = toDueMs(deliverAtMs);
    Bucket bucket =
        table.appendSchedule(
            dueMs, commandTimestampMs, queueId, position, size, checksum, tagHash, keyHash);
    journals.appendTimer(dueMs, queueId, position, size, checksum, keyHash);
    // A timer that is already due would take a page that no other record shares.
    if (dueMs > commandTimestampMs && bucket.getKind() != BucketKind.OVERDUE) {
      bodies.copyBody(
          BucketKind.FINE.alignTime(dueMs),
          dueMs - commandTimestampMs,
          bucket.countTimersInSecond(dueMs),
          position,
          size);
    }
  }

  /** Keeps a timer from firing if it is pending, and has no effect otherwise. It reads nothing. */
  public void cancelTimer(long deliverAtMs, long position) {
    table.appendCancel(toDueMs(deliverAtMs), position);
    journals.appendCancellation(toDueMs(deliverAtMs), position);
  }

  /** Lets {@link #findTimers} find the timer that was just scheduled by another group's id. */
  public void addAlias(long deliverAtMs, long position, GlobalRecordId alias) {
    table.appendAlias(toDueMs(deliverAtMs), position, alias);
  }

  /**
   * Reports what an earlier {@link #cancelTimer} achieved. If firing has not reached the due time,
   * {@code callback} runs at once, and the timer's existence is not verified. Otherwise it runs in
   * a later {@link #advanceReads}.
   */
  public void resolveOutcome(long deliverAtMs, long position, Consumer<CancelOutcome> callback) {
    long dueMs = toDueMs(deliverAtMs);
    if (dueMs > table.getHighestFiredMs() && table.findBucket(dueMs) != null) {
      callback.accept(CancelOutcome.CANCELLED);
    } else {
      scanOutcome(deliverAtMs, position, callback);
    }
  }

  /** Like {@link #resolveOutcome}, but always verifies the timer by reading its bucket's events. */
  public void scanOutcome(long deliverAtMs, long position, Consumer<CancelOutcome> callback) {
    outcomeResolver.submitQuery(
        new OutcomeQuery(
            position, null, toDueMs(deliverAtMs), found -> callback.accept(toOutcome(found))));
  }

  private static CancelOutcome toOutcome(List<TimerHistory> found) {
    return switch (found.isEmpty() ? TimerHistory.State.PENDING : found.getFirst().state()) {
      case CANCELLED -> CancelOutcome.CANCELLED;
      case FIRED -> CancelOutcome.ALREADY_FIRED;
      // The cancellation has named another due second.
      case PENDING -> CancelOutcome.NOT_FOUND;
    };
  }

  /**
   * Reports the timers of a due second that have {@code position} or {@code alias}, whether or not
   * their queue exists. {@code callback} runs at once or in a later {@link #advanceReads}.
   */
  public void findTimers(
      long deliverAtMs,
      long position,
      GlobalRecordId alias,
      Consumer<List<TimerHistory>> callback) {
    long dueMs = toDueMs(deliverAtMs);
    outcomeResolver.submitQuery(
        new OutcomeQuery(
            position,
            alias,
            dueMs,
            found ->
                callback.accept(
                    found.stream()
                        .filter(history -> history.timer().isDueInSecondOf(dueMs))
                        .toList())));
  }

  public TimerJournals getJournals() {
    return journals;
  }

  /**
   * Starts a scan of the pending timers that are due from {@code minDueMs} through {@code
   * maxDueMs}.
   */
  public CopyScan scanBuckets(
      TimerCursor cursor,
      long minDueMs,
      long maxDueMs,
      Predicate<StoredTimer> filter,
      int maxCount) {
    return new BucketCopyScan(queues, table, cursor, minDueMs, maxDueMs, filter, maxCount);
  }

  /** Starts a scan of a journal. {@code filter} selects its timers, but not its cancellations. */
  public CopyScan scanJournal(
      int journalId, TimerCursor cursor, Predicate<StoredTimer> filter, int maxCount) {
    return new JournalCopyScan(queues, journalId, cursor, filter, maxCount);
  }

  /** Returns the replicated highest due time that firing has reached, or -1. */
  public long getHighestFiredMs() {
    return table.getHighestFiredMs();
  }

  /** Returns whether a timer that is due by {@code dueMs} may be pending. It is replicated. */
  public boolean hasPendingBucketBy(long dueMs) {
    Bucket first = table.getLayout().findPendingBucketFrom(0);
    return first != null && first.getStartMs() <= dueMs;
  }

  /** Returns whether the split of the bucket at {@code startMs} has begun. */
  public boolean isSplitting(long startMs) {
    Bucket bucket = table.findBucket(startMs);
    return bucket != null && bucket.needsSplit() && !table.isPurgeable(bucket);
  }

  /** Returns how many events {@link #scanOutcome} reads for a timer that is due at this time. */
  public long countBucketEvents(long deliverAtMs) {
    Bucket bucket = table.findBucket(toDueMs(deliverAtMs));
    return bucket == null
        ? 0
        : queues.getEndOffset(bucket.getQueueId()) - queues.getStartOffset(bucket.getQueueId());
  }

  /**
   * Returns the due time of the first timer that {@link #tryFireTimers} would consume now. It is
   * empty if none is due by {@code throughMs}, or if its bucket is still loading.
   */
  public OptionalLong findEarliestDueMs(long throughMs) {
    List<Bucket> buckets = listDueBuckets(throughMs, 1);
    if (buckets.isEmpty()) {
      return OptionalLong.empty();
    }
    LoadedBucket loaded = cache.loadDueBucket(buckets.getFirst(), throughMs);
    return loaded.tryCatchUp() && loaded.getWindow().findEarliestDueMs() <= throughMs
        ? OptionalLong.of(loaded.getWindow().findEarliestDueMs())
        : OptionalLong.empty();
  }

  /**
   * Consumes up to {@code maxCount} timers that are due by {@code throughMs}, by due time and then
   * in scheduling order, and publishes those that are not cancelled. Returns false, with nothing
   * changed, while a bucket is loading.
   */
  public boolean tryFireTimers(long throughMs, int maxCount, TimerSink sink) {
    Objects.checkIndex(maxCount, MAX_FIRE_COUNT + 1);
    List<Bucket> buckets = listDueBuckets(throughMs, maxCount);
    if (!tryLoadBuckets(buckets, throughMs)) {
      return false;
    }
    int remainingCount = maxCount;
    for (Bucket bucket : buckets) {
      FiredRange range =
          cache
              .loadDueBucket(bucket, throughMs)
              .getWindow()
              .fireTimers(throughMs, remainingCount, sink);
      if (range.timerCount() > 0) {
        table.appendFire(bucket, range, throughMs);
        remainingCount -= range.timerCount();
      }
      if (bucket.getPendingCount() == 0) {
        cache.evictBucket(bucket);
      }
    }
    table.finishFire(throughMs);
    return true;
  }

  /**
   * Passes to {@code visitor} at least those timers without a routing hash that {@link
   * #tryFireTimers} would publish. Returns false while a bucket is loading.
   */
  public boolean tryVisitUnroutedTimers(long throughMs, int maxCount, TimerSink visitor) {
    List<Bucket> buckets = listDueBuckets(throughMs, maxCount);
    if (!tryLoadBuckets(buckets, throughMs)) {
      return false;
    }
    for (Bucket bucket : buckets) {
      cache
          .loadDueBucket(bucket, throughMs)
          .getWindow()
          .visitUnroutedTimers(throughMs, maxCount, visitor);
    }
    return true;
  }

  private boolean tryLoadBuckets(List<Bucket> buckets, long throughMs) {
    boolean areAllLoaded = true;
    for (Bucket bucket : buckets) {
      areAllLoaded &= cache.loadDueBucket(bucket, throughMs).tryCatchUp();
    }
    return areAllLoaded;
  }

  /** Returns whether firing at {@code nowMs} would delete the history of a drained bucket. */
  public boolean hasExpiredHistory(long nowMs) {
    return table.hasExpiredHistory(nowMs);
  }

  /** Returns the time in the latest fire command, or 0 if the format version is 1. */
  public long getLatestFireMs() {
    return table.getLatestFireMs();
  }

  /**
   * Returns the start of the earliest coarse or wide bucket, or Long.MAX_VALUE. Firing stops there.
   */
  public long getFirstCoarseStartMs() {
    return table.getLayout().getFirstUnsplitStartMs();
  }

  /** Returns the start of a wide bucket whose size calls for a split now, or Long.MAX_VALUE. */
  public long getFirstDenseStartMs() {
    return table.getFirstDenseStartMs();
  }

  /**
   * Moves the next events of the wide or else coarse bucket at {@code startMs}, if it exists, to
   * its parts. Returns false, with nothing changed, while those events are loading.
   */
  public boolean trySplitBucket(long startMs) {
    return rewriter.trySplitBucket(startMs);
  }

  /** Applies {@code step}. Returns false, with nothing changed, while its events are loading. */
  public boolean tryPurgeEvents(PurgeStep step) {
    return rewriter.tryPurgeEvents(step);
  }

  /** Applies {@code command}. It reads nothing. */
  public void clearBuckets(ClearCommand command, long commandTimestampMs) {
    for (ClearCommand.Target target : command.targets()) {
      Bucket bucket = table.findBucket(target.startMs());
      if (bucket != null
          && bucket.getQueueId() == target.queueId()
          && queues.getEndOffset(target.queueId()) == target.endOffset()
          && table.isClearable(bucket)) {
        if (!bucket.isDrained()) {
          cache.unloadBucket(bucket);
          bodies.discardSeconds(bucket.getStartMs(), bucket.getEndMs());
        }
        table.clearBucket(bucket, commandTimestampMs);
      }
    }
    queues.releaseObsoleteFiles();
  }

  /** Returns a scan of all live timers. */
  public TimerTargetScan scanTargets() {
    return new TimerTargetScan(table.getLayout(), scans::scanLiveTimers);
  }

  /** Starts the writes and deletions that are due. */
  public void poll() {
    queues.poll();
  }

  /**
   * Loads and prefetches approaching buckets, and resolves outcomes. Call it every few
   * milliseconds.
   */
  public void advanceReads(long wallTimeMs) {
    bodies.advanceFiredSeconds(wallTimeMs);
    cache.prepareBuckets(wallTimeMs);
    outcomeResolver.advanceScans();
  }

  public void captureCheckpoint(CheckpointBuilder builder) {
    bodies.captureCheckpoint(builder);
    queues.captureCheckpoint(builder);
    journals.captureCheckpoint(builder);
    ByteBuf section = Unpooled.buffer();
    table.encode(section);
    builder.addSection(BUCKET_SECTION, section);
  }

  public void close() {
    cache.close();
    bodies.close();
    queues.close();
  }

  private List<Bucket> listDueBuckets(long throughMs, int maxTimerCount) {
    List<Bucket> buckets = new ArrayList<>();
    long timerCount = 0;
    for (Bucket bucket :
        table.listFirableBuckets(Math.min(maxTimerCount, BucketCache.MAX_BUCKETS))) {
      if (bucket.getStartMs() > throughMs || timerCount >= maxTimerCount) {
        break;
      }
      buckets.add(bucket);
      timerCount += bucket.getPendingCount();
    }
    return buckets;
  }

  private static long toDueMs(long deliverAtMs) {
    return Math.max(0, deliverAtMs);
  }
}
