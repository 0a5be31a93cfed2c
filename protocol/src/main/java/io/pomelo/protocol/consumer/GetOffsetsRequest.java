package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * GET_OFFSETS: asks the leader for a {@link GetOffsetsResponse}, once a majority has confirmed it.
 * The watermark is {@link QueueDescription#NO_SUBSCRIPTION} until the group has a start offset in
 * the queue.
 *
 * @param consumerGroup may be empty
 */
public record GetOffsetsRequest(String consumerGroup, long requiredMetadataVersion, int queueId)
    implements Encodable {
  public static GetOffsetsRequest decode(ByteBuf source) {
    return new GetOffsetsRequest(
        Wire.readString(source), source.readLong(), Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, consumerGroup);
    Wire.writeVarInt(target.writeLong(requiredMetadataVersion), queueId);
  }
}
