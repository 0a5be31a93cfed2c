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
        Wire.readUuid(source),
        Wire.readVarInt(source),
        Wire.readList(
            source, item -> TopicMetadata.decode(item).withMinRetentionMs(Wire.readVarLong(item))));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, clusterId);
    Wire.writeVarInt(target, groupId);
    Wire.writeList(
        target,
        topics,
        (item, topic) -> {
          topic.encode(item);
          Wire.writeVarLong(item, topic.config().minRetentionMs());
        });
  }
}
