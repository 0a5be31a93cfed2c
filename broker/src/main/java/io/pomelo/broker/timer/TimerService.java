package io.pomelo.broker.timer;

import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.OwnerSearches;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.inspection.TimerCount;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.metrics.Metric;
import io.pomelo.protocol.metrics.MetricSample;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.compaction.ReferenceScan;
import io.pomelo.storage.queue.QueueStoreContext;
import io.pomelo.storage.repair.RepairableStore;
import io.pomelo.storage.schedule.ClearCommand;
import io.pomelo.storage.schedule.PurgeStep;
import io.pomelo.storage.schedule.ScheduleContext;
import io.pomelo.storage.schedule.ScheduleStore;
import io.pomelo.storage.schedule.TimerQuery;
import io.pomelo.storage.schedule.TimerRangeCount;
import io.pomelo.storage.schedule.TimerSink;
import io.pomelo.storage.schedule.TimerTargetScan;
import io.pomelo.storage.staging.TimerBodyStore;
import java.io.IOException;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Holds references to delayed messages, and publishes each to its queue once it is due. */
public final class TimerService implements BrokerComponent {
  private static final long READ_INTERVAL_MS = 5;

  /** Above this apply lag, the disk is left to the replay of the log. */
  private static final long MAX_PREFETCH_LAG_BYTES = 32 << 20;

  /**
   * A fire command is short, so the limit on the bytes that a poll applies does not bound its work.
   * A poll starts no further one after this many timers, which take about a millisecond.
   */
  private static final int MAX_FIRED_PER_POLL = 4096;

  private final BrokerContext context;
  private final QueueTable queueTable;
  private final ScheduleStore store;
  private final TimerBodyStore bodies;
  private final TimerRoutingHashes routingHashes;
  private final HeldTimers heldTimers;
  private final ShardOwnership ownership;
  private final TimerMoves moves;
  private final CancellationHandler cancellations;
  private final TimerSink firingSink = new FiringSink();
  private final HistoryWeights historyWeights = new HistoryWeights();
  private final ScheduledBytes scheduledBytes = new ScheduledBytes();
  private long nextReadMs = Long.MIN_VALUE;
  private long firedAsLeaderCount;
  private long firedSincePollCount;

  /** Present while this replica leads. */
  private @Nullable TimerProposer timerProposer;

  private @Nullable PurgeProposer purgeProposer;

  /** Restores the timers of {@code checkpoint}, and registers their handlers. This call blocks. */
  public TimerService(
      BrokerContext context,
      Checkpoint checkpoint,
      QueueTable queueTable,
      TimerBodyStore bodies,
      LongUnaryOperator rollbackFinder,
      OwnerSearches searches)
      throws IOException {
    this.context = context;
    this.queueTable = queueTable;
    this.bodies = bodies;
    store =
        ScheduleStore.open(
            new QueueStoreContext(context.fileSystem(), context.executors(), context.directory()),
            new ScheduleContext(context.log()::getFormatVersion, new PresentQueues(queueTable)),
            context.options().getTimerMemoryBytes(),
            context.options().getTimerBucketBytes(),
            checkpoint,
            bodies);
    routingHashes = new TimerRoutingHashes(context, queueTable, store);
    heldTimers = new HeldTimers(checkpoint);
    ownership = searches.getOwnership();
    moves = new TimerMoves(context, checkpoint, store, heldTimers, ownership);
    cancellations =
        new CancellationHandler(
            context, queueTable, store, heldTimers, rollbackFinder, moves, searches);
    cancellations.registerHandlers(context.dispatcher());
    context.dispatcher().registerCommandHandler(CommandType.FIRE_TIMERS, this::applyFire);
    context.dispatcher().registerCommandHandler(CommandType.SPLIT_BUCKET, this::applySplit);
    context.dispatcher().registerCommandHandler(CommandType.PURGE_TIMERS, this::applyPurge);
    context.dispatcher().registerCommandHandler(CommandType.CLEAR_BUCKETS, this::applyClear);
  }

  public TimerMoves getMoves() {
    return moves;
  }

  /** Returns false while a command that schedules timers must wait for schedule queue writes. */
  public boolean hasCapacity() {
    return store.hasCapacity();
  }

  /**
   * Returns whether the second has reached {@link Limits#MAX_TIMERS_PER_SECOND}. It is replicated.
   */
  public boolean isSecondFull(long deliverAtMs) {
    return store.countTimersInSecond(deliverAtMs) >= Limits.MAX_TIMERS_PER_SECOND;
  }

  /** Returns the replicated count of fine and overdue buckets that have pending timers. */
  public int getPendingSecondCount() {
    return store.getPendingSecondCount();
  }

  /**
   * Returns, on the leader, for how long firing has been unable to consume all due timers; 0 while
   * it keeps up. It is at most the first timer's lateness, but does not grow with a due time that a
   * sender puts far in the past.
   */
  public long getFiringLagMs() {
    return timerProposer == null ? 0 : timerProposer.getFiringLagMs(readMonotonicMs());
  }

  /**
   * Makes a delayed half message cancellable until {@link #scheduleTimer} or {@link
   * #dropHeldTimer}.
   */
  public void holdTimer(long position) {
    heldTimers.addTimer(position);
  }

  /** Removes a held timer whose transaction was rolled back. */
  public void dropHeldTimer(long position) {
    heldTimers.removeTimer(position);
  }

  /**
   * Schedules a delayed message during apply. It fires in a later command even if it is overdue.
   */
  public void scheduleTimer(
      long deliverAtMs,
      int queueId,
      long position,
      int size,
      int checksum,
      int tagHash,
      long keyHash) {
    store.scheduleTimer(
        deliverAtMs,
        context.dispatcher().getCommandTimestampMs(),
        queueId,
        position,
        size,
        checksum,
        tagHash,
        keyHash);
    TopicMetadata topic = queueTable.findTopic(queueId, position);
    if (topic != null) {
      scheduledBytes.addBytes(topic.topicId(), size);
    }
    moves.addHeldAlias(deliverAtMs, position);
    boolean wasCancelledWhileHeld = heldTimers.removeTimer(position);
    if (wasCancelledWhileHeld) {
      // The bucket records both events, so that a repeated cancellation gets the same outcome.
      store.cancelTimer(deliverAtMs, position);
    }
  }

  /** Returns a replicated lower bound on the positions of scheduled timers, or Long.MAX_VALUE. */
  public long getLowestPendingPosition() {
    return store.getLowestPendingPosition();
  }

  /** See {@link ScheduleStore#getPendingCount}. */
  public long getPendingCount() {
    return store.getPendingCount();
  }

  /** Returns a scan that includes all live timers whose records start between the positions. */
  public ReferenceScan scanReferences(long startPosition, long endPosition) {
    return store.scanReferences(startPosition, endPosition);
  }

  /** See {@link ScheduleStore#searchTimers}. */
  public void searchTimers(TimerQuery query, TimerQuery.Listener listener) {
    store.searchTimers(query, listener);
  }

  /** See {@link ScheduleStore#countTimers}. */
  public List<TimerCount> countTimers(long fromMs, long toMs, int maxCount) {
    return store.countTimers(fromMs, toMs, maxCount);
  }

  /**
   * Returns, on the leader, whether {@link #countTimers} may be wrong until the next census,
   * because a move has copied or removed timers, or a topic was deleted.
   */
  public boolean mayCountMovedTimers() {
    return queueTable.getMoves().getHiddenCount() > 0
        || moves.getVoidTimers().hasPendingTimers()
        || (purgeProposer != null && purgeProposer.isFullCensusDue());
  }

  /** See {@link ScheduleStore#startRangeCount}. It omits the timers that another group owns. */
  public TimerRangeCount startRangeCount(long fromMs, long toMs, int maxCount) {
    return store.startRangeCount(
        fromMs, toMs, maxCount, mayCountMovedTimers() ? this::isOwnedTimer : null);
  }

  private boolean isOwnedTimer(int queueId, long position, long dueMs) {
    return !queueTable.getMoves().isHidden(queueId)
        && !moves.getVoidTimers().isVoid(queueId, position, dueMs);
  }

  public TimerTargetScan scanTargets() {
    return store.scanTargets();
  }

  public RepairableStore getRepairableStore() {
    return store.getRepairableStore();
  }

  /** See {@link ScheduleStore#visitTimers}. */
  public void visitTimers(TimerSink visitor) throws IOException {
    store.visitTimers(visitor);
  }

  public long getDiskBytes() {
    return store.getDiskBytes();
  }

  public long getEventDiskBytes() {
    return store.getEventDiskBytes();
  }

  /** Returns a local estimate of the history that the topic's fired timers have left. */
  public long estimateHistoryBytes(int topicId) {
    historyWeights.limitTotal(store.getEventDiskBytes());
    return historyWeights.getBytes(topicId);
  }

  public ScheduledBytes getScheduledBytes() {
    return scheduledBytes;
  }

  public long getRetiredDiskBytes() {
    return store.getRetiredDiskBytes();
  }

  /** See {@link ScheduleStore#getProtectedDiskBytes}. */
  public long getProtectedDiskBytes() {
    return store.getProtectedDiskBytes();
  }

  @Override
  public void poll() {
    firedSincePollCount = 0;
    long monotonicMs = readMonotonicMs();
    if (monotonicMs >= nextReadMs) {
      nextReadMs = monotonicMs + READ_INTERVAL_MS;
      bodies.setLogReadsPaused(
          context.log().isRecovering()
              || context.log().getApplyLagBytes() > MAX_PREFETCH_LAG_BYTES);
      store.advanceReads(context.clock().getWallTimeMs());
    }
    store.poll();
    if (timerProposer != null) {
      timerProposer.proposeDueCommands(monotonicMs);
    }
    moves.getCancellations().proposeResolutions();
    if (purgeProposer != null) {
      purgeProposer.proposeDueCommands(monotonicMs, moves.isRewritingPaused(monotonicMs));
    }
  }

  @Override
  public void collectMetrics(List<MetricSample> samples) {
    samples.add(MetricSample.ofCount(Metric.FIRED_TIMERS_TOTAL, firedAsLeaderCount));
    if (timerProposer != null) {
      samples.add(MetricSample.ofCount(Metric.PENDING_TIMERS, store.countLiveTimers()));
      samples.add(MetricSample.ofDuration(Metric.TIMER_LATENESS_SECONDS, computeLatenessMs()));
    }
  }

  /** While the earliest bucket is loading, its end substitutes for its first due time. */
  private long computeLatenessMs() {
    long nowMs = context.getGroupTimeMs();
    List<TimerCount> buckets = store.countTimers(0, nowMs, 1);
    return buckets.isEmpty()
        ? 0
        : nowMs - store.findEarliestDueMs(nowMs).orElse(buckets.getFirst().endMs());
  }

  @Override
  public void onLeadershipGained() {
    timerProposer = new TimerProposer(context, store, heldTimers, moves, readMonotonicMs());
    purgeProposer = new PurgeProposer(context, queueTable, store, ownership);
    moves.getCancellations().onLeadershipGained();
  }

  @Override
  public void onLeadershipLost() {
    timerProposer = null;
    purgeProposer = null;
    moves.getCancellations().onLeadershipLost();
    cancellations.onLeadershipLost();
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    store.captureCheckpoint(builder);
    heldTimers.captureCheckpoint(builder);
    moves.captureCheckpoint(builder);
  }

  @Override
  public void close() {
    store.close();
  }

  public boolean isWaitingForCorruptRecord() {
    return routingHashes.isRecordCorrupt();
  }

  private boolean applyFire(Command command) {
    if (firedSincePollCount >= MAX_FIRED_PER_POLL) {
      context.requestPoll();
      return false;
    }
    FireCommand fire = FireCommand.decode(command.body().duplicate());
    long pendingCount = store.getPendingCount();
    // The leader fires nothing during a freeze, and no timer of the frozen shard may fire.
    FireCommand limited = new FireCommand(moves.limitFiringTime(fire.throughMs()), fire.maxCount());
    if (!context.dispatcher().getFreeze().isFrozen()
        && (!queueTable.hasCapacity()
            || !store.hasCapacity()
            || !routingHashes.tryLoadHashes(limited)
            || !store.tryFireTimers(limited.throughMs(), limited.maxCount(), firingSink))) {
      return false;
    }
    routingHashes.clearHashes();
    historyWeights.limitTotal(store.getEventDiskBytes());
    long firedCount = pendingCount - store.getPendingCount();
    firedSincePollCount += firedCount;
    if (timerProposer != null) {
      firedAsLeaderCount += firedCount;
      timerProposer.onFireApplied(fire);
    }
    return true;
  }

  private void publishTimer(
      int queueId, long position, int size, int checksum, int tagHash, long keyHash, long dueMs) {
    TopicMetadata topic = queueTable.findTopic(queueId, position);
    if (topic != null) {
      historyWeights.addTimer(topic.topicId());
      scheduledBytes.addBytes(topic.topicId(), -size);
    }
    long fullKeyHash = routingHashes.getKeyHash(queueId, position, checksum, keyHash);
    if (moves.tracksDropsAt(position)
        && queueTable.getResolver().resolveQueue(queueId, position, fullKeyHash)
            == QueueTable.NO_QUEUE) {
      moves.recordDroppedTimer(queueId, keyHash, dueMs);
    }
    queueTable.publishTimer(queueId, position, size, checksum, tagHash, fullKeyHash);
  }

  private boolean applySplit(Command command) {
    SplitCommand split = SplitCommand.decode(command.body().duplicate());
    if (!store.hasCapacity() || !store.trySplitBucket(split.startMs())) {
      return false;
    }
    if (timerProposer != null) {
      timerProposer.onSplitApplied();
    }
    return true;
  }

  private boolean applyPurge(Command command) {
    if (!store.hasCapacity()
        || !store.tryPurgeEvents(PurgeStep.decode(command.body().duplicate()))) {
      return false;
    }
    if (purgeProposer != null) {
      purgeProposer.onStepApplied();
    }
    return true;
  }

  private boolean applyClear(Command command) {
    store.clearBuckets(
        ClearCommand.decode(command.body()), context.dispatcher().getCommandTimestampMs());
    if (purgeProposer != null) {
      purgeProposer.onStepApplied();
    }
    return true;
  }

  private long readMonotonicMs() {
    return context.clock().getMonotonicMs();
  }

  private final class FiringSink implements TimerSink {
    /** Of the timer that is published next. */
    private long currentDueMs;

    /** Keeps the compiler from removing the loads of a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long loadedSum;

    @Override
    public void prefetchTimers(int[] queueIds, long[] positions, int count) {
      loadedSum += queueTable.prefetchQueues(queueIds, count);
      int deliveredCount = 0;
      for (int i = 0; i < count; i++) {
        if (queueTable.getListeners().readsPublishedRecord(queueIds[i])) {
          positions[deliveredCount++] = positions[i];
        }
      }
      loadedSum += bodies.getRecordReader().prefetchCached(positions, deliveredCount);
    }

    @Override
    public boolean acceptTimer(int queueId, long position, long dueMs) {
      currentDueMs = dueMs;
      return moves.acceptTimer(queueId, position, dueMs);
    }

    @Override
    public void publishMessage(
        int queueId, long position, int size, int checksum, int tagHash, long keyHash) {
      publishTimer(queueId, position, size, checksum, tagHash, keyHash, currentDueMs);
    }
  }
}
