package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/**
 * SET_GROUP_STATUS. Starts or cancels the removal of a group, and includes a {@link
 * RebalanceRequest}.
 */
public record SetGroupStatusRequest(UUID operationId, int groupId, GroupStatus status)
    implements MetadataChangeRequest {
  public static SetGroupStatusRequest decode(ByteBuf source) {
    return new SetGroupStatusRequest(
        Wire.readUuid(source), source.readInt(), GroupStatus.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    status.encode(target.writeInt(groupId));
  }
}
