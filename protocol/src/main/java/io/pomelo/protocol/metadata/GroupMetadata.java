package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A broker group.
 *
 * @param hashRange the routing hashes of its first co-located shard, or null for none. Before the
 *     metadata has shards, those that it owns once all moves are complete
 * @param initialDirectoryIds the first voters of a group that was added to a running cluster, by
 *     node id; empty for a group of the bootstrap plan
 */
public record GroupMetadata(
    int groupId, @Nullable HashRange hashRange, GroupStatus status, List<UUID> initialDirectoryIds)
    implements Encodable {
  public static GroupMetadata decode(ByteBuf source) {
    return new GroupMetadata(
        Wire.readVarInt(source),
        source.readBoolean() ? HashRange.decode(source) : null,
        GroupStatus.decode(source),
        Wire.readList(source, Wire::readUuid));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, groupId);
    target.writeBoolean(hashRange != null);
    if (hashRange != null) {
      hashRange.encode(target);
    }
    status.encode(target);
    Wire.writeList(target, initialDirectoryIds, Wire::writeUuid);
  }

  public boolean isActive() {
    return status == GroupStatus.ACTIVE;
  }
}
