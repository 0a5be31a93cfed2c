package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.UUID;

/**
 * The response to DESCRIBE_EXCLUDED_GROUP, which has an empty body. A group that is part of its
 * cluster answers INVALID_ARGUMENT.
 *
 * @param topics those with queues in the group, as the group knows them
 */
public record ExcludedGroupDescription(UUID clusterId, int groupId, List<TopicMetadata> topics)
    implements Encodable {
  public static ExcludedGroupDescription decode(ByteBuf source) {
    return new ExcludedGroupDescription(
        new UUID(source.readLong(), source.readLong()),
        Wire.readVarInt(source),
        Wire.readList(source, TopicMetadata::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(clusterId.getMostSignificantBits());
    target.writeLong(clusterId.getLeastSignificantBits());
    Wire.writeVarInt(target, groupId);
    Wire.writeList(target, topics);
  }
}
