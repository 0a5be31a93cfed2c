package io.pomelo.storage.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.storage.file.Blocks;

/**
 * Describes the valid prefix of one file. Blocks beyond {@code blockCount} are never read.
 *
 * @param firstAttribute the attribute of the entry at {@code firstOffset}
 * @param lastAttribute the attribute of the entry before {@code endOffset}
 * @param isSealed whether the queue's next write must start a new file
 */
record QueueFile(
    int queueId,
    long firstOffset,
    long endOffset,
    int blockCount,
    long firstAttribute,
    long lastAttribute,
    boolean isSealed,
    EntryFormat format)
    implements Encodable {
  private static final int SEALED_FLAG = 1;
  private static final int WIDE_FLAG = 2;

  static final int JOURNAL_QUEUE_ID = -1;
  static final String JOURNAL_SUFFIX = ".journal";

  static QueueFile decode(ByteBuf source) {
    int queueId = source.readInt();
    long firstOffset = Wire.readVarLong(source);
    long endOffset = Wire.readVarLong(source);
    int blockCount = Wire.readVarInt(source);
    long firstAttribute = Wire.readVarLong(source);
    long lastAttribute = Wire.readVarLong(source);
    int flags = source.readByte();
    return new QueueFile(
        queueId,
        firstOffset,
        endOffset,
        blockCount,
        firstAttribute,
        lastAttribute,
        (flags & SEALED_FLAG) != 0,
        (flags & WIDE_FLAG) != 0 ? EntryFormat.WIDE : EntryFormat.NARROW);
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(queueId);
    Wire.writeVarLong(target, firstOffset);
    Wire.writeVarLong(target, endOffset);
    Wire.writeVarInt(target, blockCount);
    Wire.writeVarLong(target, firstAttribute);
    Wire.writeVarLong(target, lastAttribute);
    target.writeByte((isSealed ? SEALED_FLAG : 0) | (format == EntryFormat.WIDE ? WIDE_FLAG : 0));
  }

  /** Returns what the result of {@link #getName} tells about a file. Its end is unknown. */
  static QueueFile parseName(String name, EntryFormat format) {
    int separatorIndex = name.indexOf('-');
    int queueId =
        separatorIndex < 0 ? JOURNAL_QUEUE_ID : Integer.parseInt(name.substring(0, separatorIndex));
    long firstOffset = Long.parseLong(name.substring(separatorIndex + 1, name.indexOf('.')));
    return new QueueFile(queueId, firstOffset, Long.MAX_VALUE, 0, 0, 0, false, format);
  }

  boolean isJournal() {
    return queueId == JOURNAL_QUEUE_ID;
  }

  BlockRange getBlocks() {
    return new BlockRange(0, blockCount, firstOffset, endOffset, format);
  }

  String getName() {
    return isJournal() ? firstOffset + JOURNAL_SUFFIX : queueId + "-" + firstOffset + ".queue";
  }

  long getLength() {
    return (long) blockCount * Blocks.SIZE;
  }

  QueueFile toSealed() {
    return new QueueFile(
        queueId, firstOffset, endOffset, blockCount, firstAttribute, lastAttribute, true, format);
  }
}
