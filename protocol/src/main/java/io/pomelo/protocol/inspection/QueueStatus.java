package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * A subscription's progress in one queue.
 *
 * @param watermark the lowest offset that is not acknowledged
 * @param lag the retained offsets from there on that are not acknowledged
 * @param ownerId the owner's member id, or null if the queue is unowned
 */
public record QueueStatus(
    int queueId, long watermark, long endOffset, long lag, @Nullable Long ownerId)
    implements Encodable {
  public static QueueStatus decode(ByteBuf source) {
    return new QueueStatus(
        source.readInt(),
        source.readLong(),
        source.readLong(),
        source.readLong(),
        source.readBoolean() ? source.readLong() : null);
  }

  @Override
  public void encode(ByteBuf target) {
    target
        .writeInt(queueId)
        .writeLong(watermark)
        .writeLong(endOffset)
        .writeLong(lag)
        .writeBoolean(ownerId != null);
    if (ownerId != null) {
      target.writeLong(ownerId);
    }
  }
}
