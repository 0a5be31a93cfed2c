package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * FIND_START_OFFSETS: asks a leader where a start at the latest, {@code startAgeMs} ago, would have
 * begun in each of a topic's queues. The response is a list of {@link
 * io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset}, METADATA_STALE or
 * TOPIC_NOT_FOUND.
 */
public record FindStartOffsetsRequest(int topicId, long requiredMetadataVersion, long startAgeMs)
    implements Encodable {
  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, topicId);
    target.writeLong(requiredMetadataVersion);
    Wire.writeVarLong(target, startAgeMs);
  }

  public static FindStartOffsetsRequest decode(ByteBuf source) {
    return new FindStartOffsetsRequest(
        Wire.readVarInt(source), source.readLong(), Wire.readVarLong(source));
  }
}
