package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.security.CredentialTable;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Everything that changed after {@code baseVersion}, as of {@code version}: the response to
 * GET_METADATA and WATCH_METADATA. It holds whole topics and ranges, so it applies to a copy of any
 * version from {@code baseVersion} on. With a {@code baseVersion} of 0 it is a full image.
 *
 * @param historyStartVersion {@code tombstones} has every deletion after this version
 * @param topology null if unchanged
 * @param credentials null if unchanged, and always for a recipient that is not a node
 * @param tombstones in version order; they apply before {@code topics}
 * @param layoutChanges of the topics in which nothing else has changed
 */
public record MetadataUpdate(
    UUID clusterId,
    long baseVersion,
    long version,
    long historyStartVersion,
    @Nullable Topology topology,
    @Nullable CredentialTable credentials,
    List<TopicTombstone> tombstones,
    List<TopicMetadata> topics,
    List<LayoutChange> layoutChanges)
    implements Encodable {
  public static MetadataUpdate decode(ByteBuf source) {
    return new MetadataUpdate(
        Wire.readUuid(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        source.readBoolean() ? Topology.decode(source) : null,
        source.readBoolean() ? CredentialTable.decode(source) : null,
        Wire.readList(source, TopicTombstone::decode),
        Wire.readList(source, TopicMetadata::decode),
        Wire.readList(source, LayoutChange::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, clusterId);
    Wire.writeVarLong(target, baseVersion);
    Wire.writeVarLong(target, version);
    Wire.writeVarLong(target, historyStartVersion);
    target.writeBoolean(topology != null);
    if (topology != null) {
      topology.encode(target);
    }
    target.writeBoolean(credentials != null);
    if (credentials != null) {
      credentials.encode(target);
    }
    Wire.writeList(target, tombstones);
    Wire.writeList(target, topics);
    Wire.writeList(target, layoutChanges);
  }

  public boolean isFullImage() {
    return baseVersion == 0;
  }
}
