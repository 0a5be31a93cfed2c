package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import java.util.List;
import java.util.UUID;

/**
 * ADD_GROUP. Registers a group that owns no hashes yet. Its id, and those of its nodes, must never
 * have been used, so a group is created only once.
 *
 * @param nodes by ascending node id
 * @param directoryIds the data directory of each node; these are the group's first voters
 */
public record AddGroupRequest(UUID operationId, List<NodeMetadata> nodes, List<UUID> directoryIds)
    implements MetadataChangeRequest {
  public static final int GROUP_SIZE = 3;

  public static AddGroupRequest decode(ByteBuf source) {
    return new AddGroupRequest(
        Wire.readUuid(source),
        Wire.readList(source, GROUP_SIZE, NodeMetadata::decode),
        Wire.readList(source, GROUP_SIZE, Wire::readUuid));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    Wire.writeList(target, nodes);
    Wire.writeList(target, directoryIds, Wire::writeUuid);
  }
}
