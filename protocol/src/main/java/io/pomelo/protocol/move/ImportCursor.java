package io.pomelo.protocol.move;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * How much of a shard's timers and held messages the target has imported. The target stores it with
 * each page and returns it, so the source keeps no state for a reader.
 *
 * @param exportId rises when the source makes the target start again; 0 before the first page
 * @param appliedId the source's applied record id at the last read, which a deposed leader may lack
 * @param heldRecordId the id of the last held record that was copied
 */
public record ImportCursor(
    long exportId,
    long appliedId,
    TimerCursor olderTimers,
    TimerCursor journal,
    long heldRecordId,
    Freeze freeze)
    implements Encodable {
  public static final ImportCursor NONE = atStart(0, TimerCursor.START);

  /**
   * The progress within one freeze.
   *
   * @param horizonMs the timers that are due by this time are sent again
   * @param partCount the number of parts of exported state that were sent
   */
  public record Freeze(long freezeId, long horizonMs, TimerCursor nearTimers, int partCount) {
    public static final Freeze NONE = new Freeze(0, 0, TimerCursor.START, 0);
  }

  public static ImportCursor atStart(long exportId, TimerCursor journalStart) {
    return new ImportCursor(exportId, exportId, TimerCursor.START, journalStart, 0, Freeze.NONE);
  }

  public static ImportCursor decode(ByteBuf source) {
    return new ImportCursor(
        source.readLong(),
        source.readLong(),
        TimerCursor.decode(source),
        TimerCursor.decode(source),
        source.readLong(),
        new Freeze(
            source.readLong(),
            source.readLong(),
            TimerCursor.decode(source),
            Wire.readVarInt(source)));
  }

  public boolean isFrozen() {
    return freeze.freezeId() != Freeze.NONE.freezeId();
  }

  /** Returns whether nothing lies between this cursor and {@code other}. */
  public boolean isAt(ImportCursor other) {
    return equals(
        new ImportCursor(
            other.exportId,
            appliedId,
            other.olderTimers,
            other.journal,
            other.heldRecordId,
            other.freeze));
  }

  public ImportCursor withoutFreeze() {
    return new ImportCursor(exportId, appliedId, olderTimers, journal, heldRecordId, Freeze.NONE);
  }

  public ImportCursor withoutHeldRecords() {
    return new ImportCursor(exportId, appliedId, olderTimers, journal, 0, freeze);
  }

  @Override
  public void encode(ByteBuf target) {
    olderTimers.encode(target.writeLong(exportId).writeLong(appliedId));
    journal.encode(target);
    target.writeLong(heldRecordId).writeLong(freeze.freezeId()).writeLong(freeze.horizonMs());
    freeze.nearTimers().encode(target);
    Wire.writeVarInt(target, freeze.partCount());
  }
}
