package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * One queue range of a {@link ShardMove}. Its queues have consecutive ids in the target group too.
 *
 * @param sourceRange the range as it is, or was, in the source group
 */
public record QueueMapping(
    int topicId, String topicName, QueueRange sourceRange, int firstTargetQueueId)
    implements Encodable {
  public static QueueMapping decode(ByteBuf source) {
    return new QueueMapping(
        Wire.readVarInt(source),
        Wire.readString(source),
        QueueRange.decode(source).decodePlacement(source),
        Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, topicId);
    Wire.writeString(target, topicName);
    sourceRange.encode(target);
    sourceRange.encodePlacement(target);
    Wire.writeVarInt(target, firstTargetQueueId);
  }
}
