package io.pomelo.broker.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.shard.SourceQueues;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.inspection.TimerCount;
import io.pomelo.protocol.move.TimerCursor;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.schedule.CopyScan;
import io.pomelo.storage.schedule.ScheduleStore;
import io.pomelo.storage.schedule.StoredTimer;
import java.util.Arrays;

/**
 * Divides the timers of a move's source in two: those that were in a bucket when the export began,
 * and those in its journal. It is replicated state, which the move keeps.
 */
public final class TimerExport implements Encodable {
  private static final int HELD_POSITION_BYTES = 16;

  private final ScheduleStore store;
  private final VoidTimers voidTimers;
  private final long startPosition;
  private final int journalId;
  private final long journalStartOffset;

  /** The sorted positions of the timers that were held at the start, and so reach the journal. */
  private final long[] heldPositions;

  private TimerExport(
      ScheduleStore store,
      VoidTimers voidTimers,
      long startPosition,
      int journalId,
      long journalStartOffset,
      long[] heldPositions) {
    this.store = store;
    this.voidTimers = voidTimers;
    this.startPosition = startPosition;
    this.journalId = journalId;
    this.journalStartOffset = journalStartOffset;
    this.heldPositions = heldPositions;
  }

  static TimerExport begin(
      ScheduleStore store, VoidTimers voidTimers, long startPosition, long[] heldPositions) {
    int journalId = store.getJournals().openJournal();
    return new TimerExport(
        store,
        voidTimers,
        startPosition,
        journalId,
        store.getJournals().getEndOffset(journalId),
        heldPositions);
  }

  static TimerExport decode(ScheduleStore store, VoidTimers voidTimers, ByteBuf source) {
    return new TimerExport(
        store,
        voidTimers,
        source.readLong(),
        source.readInt(),
        source.readLong(),
        Wire.readList(source, ByteBuf::readLong).stream().mapToLong(Long::longValue).toArray());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(startPosition).writeInt(journalId).writeLong(journalStartOffset);
    Wire.writeVarInt(target, heldPositions.length);
    Arrays.stream(heldPositions).forEach(target::writeLong);
  }

  /** Deletes the journal, during apply. */
  public void close() {
    store.getJournals().closeJournal(journalId);
  }

  public long getMemoryBytes() {
    return (long) HELD_POSITION_BYTES * heldPositions.length;
  }

  public long getJournalBytes() {
    return countJournalEntries(getJournalStart()) * EntryBatch.ENTRY_BYTES;
  }

  public TimerCursor getJournalStart() {
    return TimerCursor.atOffset(journalStartOffset);
  }

  /** Returns the count of the journal's entries after {@code cursor}. */
  public long countJournalEntries(TimerCursor cursor) {
    return store.getJournals().getEndOffset(journalId) - cursor.offset();
  }

  /** Returns about how many timers of all shards the buckets have after {@code cursor}. */
  public long estimateTimerCount(TimerCursor cursor) {
    return store.countTimers(cursor.fromMs(), Long.MAX_VALUE, Integer.MAX_VALUE).stream()
        .mapToLong(TimerCount::count)
        .sum();
  }

  /** Returns the lowest horizon of a freeze now: this group may have fired any timer due by it. */
  public long getMinHorizonMs() {
    return store.getHighestFiredMs();
  }

  /** Scans the timers that precede the journal. It omits those within every future horizon. */
  public CopyScan scanOlderTimers(SourceQueues shard, TimerCursor cursor, int maxCount) {
    return store.scanBuckets(
        cursor,
        getMinHorizonMs() + 1,
        Long.MAX_VALUE,
        timer ->
            timer.position() < startPosition
                && Arrays.binarySearch(heldPositions, timer.position()) < 0
                && isMoving(shard, timer),
        maxCount);
  }

  /** Scans the journal, with the same omission. */
  public CopyScan scanJournal(SourceQueues shard, TimerCursor cursor, int maxCount) {
    return store.scanJournal(
        journalId,
        cursor,
        timer -> timer.dueMs() > getMinHorizonMs() && isMoving(shard, timer),
        maxCount);
  }

  /** Scans all pending timers that are due by {@code horizonMs}. */
  public CopyScan scanNearTimers(
      SourceQueues shard, TimerCursor cursor, long horizonMs, int maxCount) {
    return store.scanBuckets(cursor, 0, horizonMs, timer -> isMoving(shard, timer), maxCount);
  }

  private boolean isMoving(SourceQueues shard, StoredTimer timer) {
    return shard.mayContainTimer(timer)
        && !voidTimers.isVoid(timer.queueId(), timer.position(), timer.dueMs());
  }
}
