package io.pomelo.protocol.move;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.protocol.record.RecordOrigin;

/** The items of a {@link ShardPage}. Queue ids are the target's, and record ids the source's. */
public final class PageItems implements Encodable {
  private static final int QUEUE_START = 0;
  private static final int MESSAGES = 1;
  private static final int TIMER = 2;
  private static final int CANCELLATION = 3;
  private static final int HELD_RECORD = 4;
  private static final int HORIZON = 5;
  private static final int STATE_PART = 6;
  private static final int SHARED_MESSAGES = 7;

  /** Looking up a cancellation's timer costs the target about as much as this many bytes. */
  private static final int CANCELLATION_COST = 512;

  /** Receives the items in order. An index refers to the buffer that is being read. */
  public interface Visitor {
    /**
     * The queue's backlog begins at {@code startOffset}, and its history at {@code historyOffset}.
     */
    default void visitQueueStart(int queueId, long historyOffset, long startOffset) {}

    /** The {@code size} bytes at {@code index} are a page of the queue's next messages. */
    default void visitMessages(int queueId, int index, int size) {}

    /** The {@code size} bytes at {@code index} are a page of several queues' next messages. */
    default void visitSharedMessages(int index, int size) {}

    default void visitTimer(long recordId, int index) {}

    default void visitCancellation(long recordId, long dueMs) {}

    default void visitHeldRecord(long recordId, int index) {}

    /** The timers after this item replace all earlier ones that are due by the freeze's horizon. */
    default void visitHorizon(int index) {}

    default void visitStatePart(String participant, byte[] part) {}
  }

  /** Whether a record is a timer or a held message. */
  public enum RecordKind {
    TIMER,
    HELD
  }

  private final ByteBuf items = Unpooled.buffer();
  private long extraCost;

  /** Passes the readable items of {@code source} to {@code visitor}, and consumes them. */
  public static void readItems(ByteBuf source, Visitor visitor) {
    while (source.isReadable()) {
      int type = source.readUnsignedByte();
      switch (type) {
        case QUEUE_START ->
            visitor.visitQueueStart(source.readInt(), source.readLong(), source.readLong());
        case MESSAGES -> {
          int queueId = source.readInt();
          int size = source.readInt();
          visitor.visitMessages(queueId, skipBytes(source, size), size);
        }
        case SHARED_MESSAGES -> {
          int size = source.readInt();
          visitor.visitSharedMessages(skipBytes(source, size), size);
        }
        case TIMER -> visitor.visitTimer(source.readLong(), skipRecord(source));
        case CANCELLATION -> visitor.visitCancellation(source.readLong(), source.readLong());
        case HELD_RECORD -> visitor.visitHeldRecord(source.readLong(), skipRecord(source));
        case HORIZON -> visitor.visitHorizon(source.readerIndex());
        case STATE_PART -> visitor.visitStatePart(Wire.readString(source), Wire.readBytes(source));
        default -> throw Wire.newMalformedException("unknown page item type " + type);
      }
    }
  }

  /** Returns the size, plus an allowance for items that cost more than their bytes. */
  public long getCost() {
    return items.readableBytes() + extraCost;
  }

  public void addQueueStart(int queueId, long historyOffset, long startOffset) {
    items.writeByte(QUEUE_START).writeInt(queueId).writeLong(historyOffset).writeLong(startOffset);
  }

  public void addMessages(int queueId, Encodable page) {
    items.writeByte(MESSAGES).writeInt(queueId);
    writePage(page);
  }

  /** Only a target that {@linkplain ReadShardRequest#acceptsSharedPages accepts} it may get one. */
  public void addSharedMessages(Encodable page) {
    items.writeByte(SHARED_MESSAGES);
    writePage(page);
  }

  private void writePage(Encodable page) {
    int start = items.writeInt(0).writerIndex();
    page.encode(items);
    items.setInt(start - Integer.BYTES, items.writerIndex() - start);
  }

  /**
   * Adds a copy, for {@code queueId}, of the record at {@code index} that has {@code id} in the
   * source.
   */
  public void addRecord(
      RecordKind kind, GlobalRecordId id, ByteBuf buffer, int index, int queueId) {
    items.writeByte(kind == RecordKind.TIMER ? TIMER : HELD_RECORD).writeLong(id.recordId());
    RecordOrigin.appendCopy(
        items,
        buffer,
        index,
        queueId,
        new RecordOrigin(id.groupId(), id.recordId(), RecordOrigin.NOT_VISIBLE));
  }

  public void addCancellation(long recordId, long dueMs) {
    items.writeByte(CANCELLATION).writeLong(recordId).writeLong(dueMs);
    extraCost += CANCELLATION_COST;
  }

  public void addHorizon() {
    items.writeByte(HORIZON);
  }

  public void addStatePart(String participant, byte[] part) {
    Wire.writeString(items.writeByte(STATE_PART), participant);
    Wire.writeBytes(items, part);
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeBytes(items, 0, items.writerIndex());
  }

  private static int skipRecord(ByteBuf source) {
    return skipBytes(source, MessageRecord.getSize(source, source.readerIndex()));
  }

  /** Returns the index of the first skipped byte. */
  private static int skipBytes(ByteBuf source, int size) {
    if (size <= 0) {
      throw Wire.newMalformedException("page item size " + size + " is not positive");
    }
    return source.skipBytes(size).readerIndex() - size;
  }
}
