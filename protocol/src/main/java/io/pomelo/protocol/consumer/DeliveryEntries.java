package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.record.MessageRecord;

/**
 * Writes and iterates over the entries that fill a DELIVER push, after its {@code i32 streamId},
 * and the whole body of a FETCH response. A push without entries is a keep-alive.
 *
 * <pre>
 * record:  i64 offset                    | i64 position | message record, which contains the queue id
 * gap:     i64 complement of startOffset | i32 queueId | i64 endOffset
 * </pre>
 *
 * <p>A gap stands for filtered or expired messages. In a stream it counts as acknowledged. Queues
 * interleave, and the entries of one queue are contiguous from the offset that the client asked
 * for. A client accepts an entry only if it owns the queue and {@code startOffset <= next expected
 * offset < endOffset}. Any other entry was in flight when the queue was removed or repositioned.
 */
public final class DeliveryEntries {
  public static final int RECORD_PREFIX_SIZE = 2 * Long.BYTES;
  public static final int GAP_SIZE = Long.BYTES + Integer.BYTES + Long.BYTES;

  private static final int NO_RECORD = -1;
  private static final int RANK_QUEUE_ID = -1;

  private final ByteBuf source;
  private int queueId;
  private long startOffset;
  private long endOffset;
  private long position;
  private int recordIndex = NO_RECORD;

  /** Iterates over the readable bytes of {@code source}, and consumes them. */
  public DeliveryEntries(ByteBuf source) {
    this.source = source;
  }

  /** Starts a record entry; the caller appends the record. */
  public static void writeRecordPrefix(ByteBuf target, long offset, long position) {
    target.writeLong(offset).writeLong(position);
  }

  public static void writeGap(ByteBuf target, int queueId, long startOffset, long endOffset) {
    target.writeLong(~startOffset).writeInt(queueId).writeLong(endOffset);
  }

  /** Writes a rank, in the form of a gap. It must precede all entries. */
  public static void writeRank(ByteBuf target, long rank) {
    writeGap(target, RANK_QUEUE_ID, 0, rank);
  }

  /**
   * Consumes the rank of a FETCH response, or returns 0 if it has none. A reader that fetches the
   * queue with the lowest rank next reads the archive sequentially.
   */
  public static long readRank(ByteBuf source) {
    int index = source.readerIndex();
    if (source.readableBytes() < GAP_SIZE
        || source.getLong(index) >= 0
        || source.getInt(index + Long.BYTES) != RANK_QUEUE_ID) {
      return 0;
    }
    return source.skipBytes(GAP_SIZE - Long.BYTES).readLong();
  }

  /** Moves to the next entry, or returns false if there is none. */
  public boolean readNext() {
    if (!source.isReadable()) {
      return false;
    }
    long prefix = source.readLong();
    if (prefix < 0) {
      recordIndex = NO_RECORD;
      startOffset = ~prefix;
      queueId = source.readInt();
      endOffset = source.readLong();
    } else {
      position = source.readLong();
      recordIndex = source.readerIndex();
      startOffset = prefix;
      endOffset = prefix + 1;
      queueId = MessageRecord.getQueueId(source, recordIndex);
      source.skipBytes(MessageRecord.getSize(source, recordIndex));
    }
    return true;
  }

  public int getQueueId() {
    return queueId;
  }

  /** Returns the record's offset, or the first offset of the gap. */
  public long getStartOffset() {
    return startOffset;
  }

  /** Returns the offset that follows this entry. */
  public long getEndOffset() {
    return endOffset;
  }

  public boolean isRecord() {
    return recordIndex != NO_RECORD;
  }

  /** Returns the record's log position, which identifies the message within its broker group. */
  public long getPosition() {
    return position;
  }

  /**
   * Returns the record's index in the source buffer, for the accessors of {@link MessageRecord}.
   */
  public int getRecordIndex() {
    return recordIndex;
  }
}
