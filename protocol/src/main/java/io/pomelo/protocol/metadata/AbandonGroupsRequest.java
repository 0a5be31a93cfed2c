package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import java.util.List;
import java.util.UUID;

/**
 * ABANDON_GROUPS. Removes the groups that a restored or promoted controller awaits in vain, without
 * draining them. Needs format version 3.
 */
public record AbandonGroupsRequest(UUID operationId, List<Integer> groupIds)
    implements MetadataChangeRequest {
  public AbandonGroupsRequest {
    groupIds = List.copyOf(groupIds);
  }

  public static AbandonGroupsRequest decode(ByteBuf source) {
    return new AbandonGroupsRequest(Wire.readUuid(source), Wire.readList(source, Wire::readVarInt));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    Wire.writeList(target, groupIds, Wire::writeVarInt);
  }
}
