package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * TRANSFER_LEADERSHIP, sent to a leader. The response is empty, and follows the successor's first
 * heartbeat. A request that names the receiver keeps the leadership there until the next election.
 *
 * @param controller whether it concerns the node's controller replica, instead of its broker
 *     replica
 */
public record TransferLeadershipRequest(boolean controller, int targetNodeId) implements Encodable {
  public static TransferLeadershipRequest decode(ByteBuf source) {
    return new TransferLeadershipRequest(source.readBoolean(), Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeBoolean(controller);
    Wire.writeVarInt(target, targetNodeId);
  }
}
