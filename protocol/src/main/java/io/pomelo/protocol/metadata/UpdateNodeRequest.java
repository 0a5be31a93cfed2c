package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/** UPDATE_NODE. Replaces the addresses of an existing node, whose id and group stay the same. */
public record UpdateNodeRequest(UUID operationId, NodeMetadata node)
    implements MetadataChangeRequest {
  public static UpdateNodeRequest decode(ByteBuf source) {
    return new UpdateNodeRequest(Wire.readUuid(source), NodeMetadata.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    node.encode(target);
  }
}
