package io.pomelo.controller.placement;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.HashRange;

/**
 * One entry of a rebalance's plan: a part of a shard, and its future owner. A shard without an
 * entry stays where it is. The co-located entries of a shard cover its hashes, in ascending order.
 *
 * @param topicName empty for hashes of the co-located topics
 * @param keepsShardId whether this part remains the shard {@code shardId}
 */
public record ShardAssignment(
    int shardId, String topicName, HashRange hashRange, int groupId, boolean keepsShardId)
    implements Encodable {
  public static ShardAssignment decode(ByteBuf source) {
    return new ShardAssignment(
        Wire.readVarInt(source),
        Wire.readString(source),
        HashRange.decode(source),
        Wire.readVarInt(source),
        source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, shardId);
    Wire.writeString(target, topicName);
    hashRange.encode(target);
    Wire.writeVarInt(target, groupId);
    target.writeBoolean(keepsShardId);
  }
}
