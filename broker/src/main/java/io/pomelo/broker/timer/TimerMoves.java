package io.pomelo.broker.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.log.ReferenceChecksum;
import io.pomelo.storage.schedule.ScheduleStore;
import java.util.Objects;

/**
 * The timers' side of moves. journal/shard-moves.md explains why no timer fires twice or is lost.
 */
public final class TimerMoves {
  private static final String SECTION = "imported-timers";
  private static final String DROPPED_SECTION = "dropped-timers";

  /** Decides, during apply, whether a timer that is neither cancelled nor void may be published. */
  @FunctionalInterface
  public interface FiringFilter {
    boolean acceptTimer(int queueId, long dueMs);
  }

  private final BrokerContext context;
  private final ScheduleStore store;
  private final HeldTimers heldTimers;
  private final ShardOwnership ownership;
  private final VoidTimers voidTimers;
  private final ImportedCancellations cancellations;
  private final DroppedTimers droppedTimers = new DroppedTimers();
  private FiringFilter firingFilter = (_, _) -> true;

  // Local to the leader, in monotonic time.
  private long firingResumeMs = Long.MIN_VALUE;
  private long rewritingResumeMs = Long.MIN_VALUE;

  TimerMoves(
      BrokerContext context,
      Checkpoint checkpoint,
      ScheduleStore store,
      HeldTimers heldTimers,
      ShardOwnership ownership) {
    this.context = context;
    this.store = store;
    this.heldTimers = heldTimers;
    this.ownership = ownership;
    voidTimers = new VoidTimers(store);
    cancellations = new ImportedCancellations(context, store);
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      voidTimers.restoreState(section);
      cancellations.restoreState(section);
    }
    ByteBuf droppedSection = checkpoint.getSection(DROPPED_SECTION);
    if (droppedSection != null) {
      droppedTimers.restoreState(droppedSection);
    }
  }

  /** See {@link TimerService#hasCapacity}. */
  public boolean hasCapacity() {
    return store.hasCapacity();
  }

  /** Begins an export during apply. */
  public TimerExport beginExport() {
    return TimerExport.begin(
        store, voidTimers, context.dispatcher().getCommandPosition(), heldTimers.listPositions());
  }

  public TimerExport decodeExport(ByteBuf source) {
    return TimerExport.decode(store, voidTimers, source);
  }

  /**
   * Schedules, during apply, the imported record at {@code index}, which is stored at {@code
   * position}. A cancellation finds it by its original id, or by {@code sourceId}.
   */
  public void importTimer(ByteBuf buffer, int index, long position, GlobalRecordId sourceId) {
    long dueMs = MessageRecord.getDeliverAtMs(buffer, index);
    store.scheduleTimer(
        dueMs,
        context.dispatcher().getCommandTimestampMs(),
        MessageRecord.getQueueId(buffer, index),
        position,
        MessageRecord.getSize(buffer, index),
        ReferenceChecksum.of(buffer, index),
        MessageRecord.getTagHash(buffer, index),
        MessageRecord.getKeyHash(buffer, index));
    GlobalRecordId originalId =
        Objects.requireNonNull(RecordOrigin.findOrigin(buffer, index)).toGlobalId();
    store.addAlias(dueMs, position, originalId);
    if (!sourceId.equals(originalId)) {
      store.addAlias(dueMs, position, sourceId);
    }
    ownership.recordImportedTimer(originalId.groupId());
  }

  /** Like {@link TimerService#holdTimer}, for a half message that was imported. */
  public void importHeldTimer(
      ByteBuf header, long position, GlobalRecordId originalId, boolean isCancelled) {
    voidTimers.exemptTimer(
        MessageRecord.getQueueId(header, 0), position, MessageRecord.getDeliverAtMs(header, 0));
    heldTimers.addTimer(position);
    if (isCancelled) {
      heldTimers.cancelTimer(position);
    }
    ownership.getImportedIds().addId(position, originalId);
    ownership.recordImportedTimer(originalId.groupId());
  }

  public boolean isHeld(long position) {
    return heldTimers.isHeld(position);
  }

  public boolean isCancelledWhileHeld(long position) {
    return heldTimers.isCancelled(position);
  }

  public VoidTimers getVoidTimers() {
    return voidTimers;
  }

  public ImportedCancellations getCancellations() {
    return cancellations;
  }

  /** Returns the bytes of the state that changes only when the caller changes it. */
  public long getMemoryBytes() {
    return voidTimers.getMemoryBytes();
  }

  public void setFiringFilter(FiringFilter firingFilter) {
    this.firingFilter = firingFilter;
  }

  /** Makes the leader fire nothing for {@code durationMs}; 0 ends the pause. */
  public void pauseFiring(long durationMs) {
    firingResumeMs = context.clock().getMonotonicMs() + durationMs;
  }

  /**
   * Makes the leader begin no purge or early split for {@code durationMs}, since they end a scan.
   */
  public void pauseRewriting(long durationMs) {
    rewritingResumeMs = context.clock().getMonotonicMs() + durationMs;
  }

  boolean isFiringPaused(long monotonicMs) {
    return monotonicMs < firingResumeMs || context.dispatcher().getFreeze().isActive();
  }

  boolean isRewritingPaused(long monotonicMs) {
    return monotonicMs < rewritingResumeMs;
  }

  /**
   * Returns the time through which a fire command for {@code throughMs} fires. It is replicated.
   */
  long limitFiringTime(long throughMs) {
    return Math.min(throughMs, cancellations.getFiringLimitMs());
  }

  boolean acceptTimer(int queueId, long position, long dueMs) {
    return !voidTimers.isVoid(queueId, position, dueMs) && firingFilter.acceptTimer(queueId, dueMs);
  }

  /** Returns whether {@link #recordDroppedTimer} applies to a timer at {@code position}. */
  boolean tracksDropsAt(long position) {
    return ownership.mayHaveMoved(position) && context.log().getFormatVersion() >= FormatVersion.V5;
  }

  /** Records, during apply, that firing has passed a timer whose queue is gone. */
  void recordDroppedTimer(int queueId, long storedKeyHash, long dueMs) {
    droppedTimers.addTimer(
        queueId,
        storedKeyHash,
        dueMs,
        ownership.getVersion(),
        context.dispatcher().getCommandTimestampMs());
  }

  DroppedTimers getDroppedTimers() {
    return droppedTimers;
  }

  /** Gives a half message that has just been scheduled its original id, if it was imported. */
  void addHeldAlias(long deliverAtMs, long position) {
    GlobalRecordId originalId = ownership.getImportedIds().findId(position);
    if (originalId != null) {
      store.addAlias(deliverAtMs, position, originalId);
    }
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    if (!droppedTimers.isEmpty()) {
      context.addSection(builder, DROPPED_SECTION, droppedTimers);
    }
    if (!voidTimers.isEmpty() || cancellations.getMemoryBytes() > 0) {
      context.addSection(
          builder,
          SECTION,
          target -> {
            voidTimers.encode(target);
            cancellations.encode(target);
          });
    }
  }
}
