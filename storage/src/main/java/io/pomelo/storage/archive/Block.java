package io.pomelo.storage.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.log.ReferenceChecksum;
import io.pomelo.storage.queue.EntryBatch;
import java.util.stream.IntStream;

/**
 * Consecutive entries of one stream with their records. An entry is {@code var position, var
 * attribute, var time, record}, where position 0 stands for a dead entry, which ends after its
 * attribute. The index entry's other fields follow from the record.
 */
public final class Block {
  public static final int MAX_ENTRIES = 1024;

  /** Selects entries, on any thread. */
  @FunctionalInterface
  public interface Filter {
    boolean matchesEntry(long offset, long keyHash);
  }

  private final long startOffset;
  private final ByteBuf content;
  private final long[] positions;
  private final long[] attributes;
  private final long[] timesMs;
  private final int[] recordIndexes;
  private long nextRank;

  Block(long startOffset, int entryCount, ByteBuf content) {
    this.startOffset = startOffset;
    this.content = content;
    positions = new long[entryCount];
    attributes = new long[entryCount];
    timesMs = new long[entryCount];
    recordIndexes = new int[entryCount];
    for (int index = 0; index < entryCount; index++) {
      positions[index] = Wire.readVarLong(content);
      attributes[index] = Wire.readVarLong(content);
      if (positions[index] != 0) {
        timesMs[index] = Wire.readVarLong(content);
        recordIndexes[index] = content.readerIndex();
        content.skipBytes(MessageRecord.getSize(content, content.readerIndex()));
      }
    }
  }

  static void encodeDeadEntry(ByteBuf target, long attribute) {
    Wire.writeVarLong(target.writeByte(0), attribute);
  }

  /** Consumes the record at the reader index of {@code records}. */
  static void encodeEntry(
      ByteBuf target, long position, long attribute, long timeMs, ByteBuf records) {
    Wire.writeVarLong(target, position);
    Wire.writeVarLong(target, attribute);
    Wire.writeVarLong(target, timeMs);
    target.writeBytes(records, MessageRecord.getSize(records, records.readerIndex()));
  }

  /**
   * Returns where the stream's next block is in the archive, or 0. Reads in that order share
   * chunks.
   */
  public long getNextRank() {
    return nextRank;
  }

  void setNextRank(long rank) {
    nextRank = rank;
  }

  /** Fills {@code target} from {@code offset}, or from the block's start if that is higher. */
  public void copyEntries(long offset, int maxCount, EntryBatch target) {
    target.reset(Math.max(offset, startOffset));
    for (int index = (int) (target.getFirstOffset() - startOffset);
        index < positions.length && target.getCount() < maxCount && !target.isFull();
        index++) {
      int recordIndex = recordIndexes[index];
      if (positions[index] == 0) {
        target.addEntry(0, 0, 0, 0, 0, attributes[index]);
      } else {
        target.addEntry(
            positions[index],
            MessageRecord.getSize(content, recordIndex),
            ReferenceChecksum.of(content, recordIndex),
            MessageRecord.getTagHash(content, recordIndex),
            MessageRecord.getKeyHash(content, recordIndex),
            attributes[index]);
      }
    }
  }

  /** Concatenates records of this block, which are in the order of their entries. */
  public ByteBuf copyRecords(long[] recordPositions) {
    int[] indexes = new int[recordPositions.length];
    int byteCount = 0;
    for (int count = 0, index = 0; count < indexes.length; count++, index++) {
      while (positions[index] != recordPositions[count]) {
        index++;
      }
      indexes[count] = recordIndexes[index];
      byteCount += MessageRecord.getSize(content, indexes[count]);
    }
    ByteBuf records = Unpooled.wrappedBuffer(new byte[byteCount]).clear();
    for (int index : indexes) {
      records.writeBytes(content, index, MessageRecord.getSize(content, index));
    }
    return records;
  }

  /** Returns when the message at a visible position of this block became visible. */
  public long getTimeMs(long visiblePosition) {
    int index = (int) (findOffset(visiblePosition) - startOffset);
    while (positions[index] == 0) {
      index++;
    }
    return timesMs[index];
  }

  /** Returns whether {@code filter} selects a live entry from {@code minOffset} on. */
  boolean hasMatch(long minOffset, Filter filter) {
    return IntStream.range((int) Math.max(0, minOffset - startOffset), positions.length)
        .anyMatch(
            index ->
                positions[index] != 0
                    && filter.matchesEntry(
                        startOffset + index,
                        MessageRecord.getKeyHash(content, recordIndexes[index])));
  }

  long getEndOffset() {
    return startOffset + positions.length;
  }

  /** Returns the highest position of a record with {@code key}, or 0. */
  long findPosition(RecordKey key) {
    return IntStream.range(0, positions.length)
        .filter(
            index ->
                positions[index] != 0
                    && key.matchesRecord(positions[index], content, recordIndexes[index]))
        .mapToLong(index -> positions[index])
        .max()
        .orElse(0);
  }

  /** Returns the first offset from {@code minAttribute} on, or the block's end. */
  long findOffset(long minAttribute) {
    int index = 0;
    while (index < attributes.length && attributes[index] < minAttribute) {
      index++;
    }
    return startOffset + index;
  }
}
