package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/**
 * REBALANCE. Balances the load of the active groups; the plan and its moves follow the response.
 */
public record RebalanceRequest(UUID operationId) implements MetadataChangeRequest {
  public static RebalanceRequest decode(ByteBuf source) {
    return new RebalanceRequest(Wire.readUuid(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
  }
}
