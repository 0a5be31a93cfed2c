package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The offsets of one queue.
 *
 * @param startOffset all lower offsets have expired; some higher ones may have too, unless the
 *     request needs an exact start
 * @param endOffset the offset of the next message
 * @param watermark the consumer group's committed watermark, or {@link #NO_SUBSCRIPTION}
 */
public record QueueDescription(int queueId, long startOffset, long endOffset, long watermark)
    implements Encodable {
  public static final long NO_SUBSCRIPTION = -1;

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(queueId).writeLong(startOffset).writeLong(endOffset).writeLong(watermark);
  }

  public static QueueDescription decode(ByteBuf source) {
    return new QueueDescription(
        source.readInt(), source.readLong(), source.readLong(), source.readLong());
  }
}
