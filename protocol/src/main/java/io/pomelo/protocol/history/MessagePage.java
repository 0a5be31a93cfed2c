package io.pomelo.protocol.history;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.record.MessageRecord;

/**
 * The messages of one queue between two offsets, for another broker group. Each record has its
 * {@link io.pomelo.protocol.record.RecordOrigin}, with the time at which it became visible.
 *
 * @param retainedOffset the messages from {@code startOffset} up to it no longer exist
 * @param endOffset at most {@link #MAX_OFFSET_COUNT} above {@code retainedOffset}
 * @param messages a sequence of {@code i64 offset | record}, by offset
 */
public record MessagePage(long startOffset, long retainedOffset, long endOffset, ByteBuf messages)
    implements Encodable {
  public static final int MAX_OFFSET_COUNT = 8192;

  /** The encoded bytes before the messages. */
  public static final int HEADER_SIZE = 3 * Long.BYTES + Integer.BYTES;

  /** Receives the messages of a page. */
  @FunctionalInterface
  public interface Visitor {
    /** {@code recordIndex} is an index of {@link #messages}. */
    void visitMessage(long offset, int recordIndex);
  }

  /** Returns a page that reports that the messages of a range no longer exist. */
  public static MessagePage ofMissingRange(long startOffset, long endOffset) {
    return new MessagePage(startOffset, endOffset, endOffset, Unpooled.EMPTY_BUFFER);
  }

  /** The result shares the bytes of {@code source}. */
  public static MessagePage decode(ByteBuf source) {
    return new MessagePage(
        source.readLong(), source.readLong(), source.readLong(), readMessages(source));
  }

  private static ByteBuf readMessages(ByteBuf source) {
    int byteCount = source.readInt();
    if (byteCount < 0) {
      throw Wire.newMalformedException("the messages' size " + byteCount + " is negative");
    }
    return source.readSlice(byteCount);
  }

  public int getByteCount() {
    return messages.writerIndex();
  }

  public void visitMessages(Visitor visitor) {
    for (int index = 0; index < messages.writerIndex(); ) {
      int recordIndex = index + Long.BYTES;
      visitor.visitMessage(messages.getLong(index), recordIndex);
      index = recordIndex + MessageRecord.getSize(messages, recordIndex);
    }
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(startOffset).writeLong(retainedOffset).writeLong(endOffset);
    target.writeInt(getByteCount()).writeBytes(messages, 0, getByteCount());
  }
}
