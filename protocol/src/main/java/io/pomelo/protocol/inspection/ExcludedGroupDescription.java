package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The response to DESCRIBE_EXCLUDED_GROUP. Its request is a boolean: whether the group is to
 * exclude itself first, as it does when it learns of a restore that lacks it.
 *
 * @param isExcluded whether the exclusion is committed
 * @param topics those with queues in the group, as the group knows them
 * @param contents null from a node of release 0.4.0
 */
public record ExcludedGroupDescription(
    UUID clusterId,
    GroupMetadata group,
    boolean isExcluded,
    List<TopicMetadata> topics,
    @Nullable GroupContents contents)
    implements Encodable {
  public static ExcludedGroupDescription decode(ByteBuf source) {
    return new ExcludedGroupDescription(
        Wire.readUuid(source),
        GroupMetadata.decode(source),
        source.readBoolean(),
        Wire.readList(
            source, item -> TopicMetadata.decode(item).withMinRetentionMs(Wire.readVarLong(item))),
        source.isReadable() ? GroupContents.decode(source) : null);
  }

  public int getGroupId() {
    return group.groupId();
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, clusterId);
    group.encode(target);
    Wire.writeList(
        target.writeBoolean(isExcluded),
        topics,
        (item, topic) -> {
          topic.encode(item);
          Wire.writeVarLong(item, topic.config().minRetentionMs());
        });
    if (contents != null) {
      contents.encode(target);
    }
  }
}
