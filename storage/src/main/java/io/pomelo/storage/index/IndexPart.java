package io.pomelo.storage.index;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.history.HistorySource;
import io.pomelo.protocol.metadata.HashRange;
import org.jspecify.annotations.Nullable;

/** A range of a queue's offsets that is stored elsewhere than in the queue's own index. */
public sealed interface IndexPart extends Encodable {
  long startOffset();

  long endOffset();

  /** Returns this part without the offsets below {@code offset}. */
  IndexPart withStartOffset(long offset);

  static IndexPart decode(ByteBuf source) {
    int kind = source.readUnsignedByte();
    long startOffset = Wire.readVarLong(source);
    long endOffset = Wire.readVarLong(source);
    return switch (kind) {
      case Inherited.KIND ->
          new Inherited(
              startOffset,
              endOffset,
              Wire.readVarInt(source),
              source.readLong(),
              Wire.readVarLong(source),
              HashRange.decode(source));
      case Imported.KIND, Imported.KEYED_KIND ->
          new Imported(
              startOffset,
              endOffset,
              Wire.readVarInt(source),
              source.readLong(),
              Wire.readVarLong(source),
              source.readBoolean(),
              kind == Imported.KEYED_KIND ? HashRange.decode(source) : null);
      case Remote.KIND -> new Remote(startOffset, endOffset, HistorySource.decode(source));
      default -> throw Wire.newMalformedException("index part kind " + kind + " is unknown");
    };
  }

  private static void encodeHeader(ByteBuf target, int kind, IndexPart part) {
    Wire.writeVarLong(target.writeByte(kind), part.startOffset());
    Wire.writeVarLong(target, part.endOffset());
  }

  /** A part whose entries this replica stores. */
  sealed interface Local extends IndexPart {
    /** Returns the id of the queue of its store that has the entries. */
    int row();

    /** Returns the difference between an entry's stored offset and its offset in the queue. */
    long baseOffset();
  }

  /**
   * Entries that a queue had in its own index when it was split or handed over.
   *
   * @param lastVisiblePosition at least the visible position of the last entry
   * @param storedRange the hash range of that queue
   */
  record Inherited(
      long startOffset,
      long endOffset,
      int row,
      long baseOffset,
      long lastVisiblePosition,
      HashRange storedRange)
      implements Local {
    private static final int KIND = 0;

    @Override
    public Inherited withStartOffset(long offset) {
      return new Inherited(offset, endOffset, row, baseOffset, lastVisiblePosition, storedRange);
    }

    @Override
    public void encode(ByteBuf target) {
      encodeHeader(target, KIND, this);
      Wire.writeVarInt(target, row);
      Wire.writeVarLong(target.writeLong(baseOffset), lastVisiblePosition);
      storedRange.encode(target);
    }
  }

  /**
   * Entries that were copied from another group or queue. The attribute of each has the time at
   * which it became visible there.
   *
   * @param isShared whether a split has given the part to several queues, so that it cannot grow
   * @param keyRange set if the row has the messages of siblings that were copied together. Those of
   *     the queue then are the ones with these hashes. It needs format version 5
   */
  record Imported(
      long startOffset,
      long endOffset,
      int row,
      long baseOffset,
      long lastTimeMs,
      boolean isShared,
      @Nullable HashRange keyRange)
      implements Local {
    private static final int KIND = 1;
    private static final int KEYED_KIND = 3;

    @Override
    public Imported withStartOffset(long offset) {
      return new Imported(offset, endOffset, row, baseOffset, lastTimeMs, isShared, keyRange);
    }

    Imported shiftOffsets(long difference) {
      return new Imported(
          startOffset + difference,
          endOffset + difference,
          row,
          baseOffset - difference,
          lastTimeMs,
          isShared,
          keyRange);
    }

    Imported toShared() {
      return new Imported(startOffset, endOffset, row, baseOffset, lastTimeMs, true, keyRange);
    }

    @Override
    public void encode(ByteBuf target) {
      encodeHeader(target, keyRange == null ? KIND : KEYED_KIND, this);
      Wire.writeVarInt(target, row);
      Wire.writeVarLong(target.writeLong(baseOffset), lastTimeMs);
      target.writeBoolean(isShared);
      if (keyRange != null) {
        keyRange.encode(target);
      }
    }
  }

  /** The remote prefix: entries and records that this group does not store. */
  record Remote(long startOffset, long endOffset, HistorySource source) implements IndexPart {
    private static final int KIND = 2;

    @Override
    public Remote withStartOffset(long offset) {
      return new Remote(offset, endOffset, source);
    }

    @Override
    public void encode(ByteBuf target) {
      encodeHeader(target, KIND, this);
      source.encode(target);
    }
  }
}
