package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * A node. Addresses have the form {@code HOST:PORT}.
 *
 * @param groupId the broker group that the node replicates, or -1 for a dedicated controller
 */
public record NodeMetadata(int nodeId, int groupId, String clientAddress, String peerAddress)
    implements Encodable {
  public static NodeMetadata decode(ByteBuf source) {
    return new NodeMetadata(
        source.readInt(), source.readInt(), Wire.readString(source), Wire.readString(source));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(nodeId).writeInt(groupId);
    Wire.writeString(target, clientAddress);
    Wire.writeString(target, peerAddress);
  }
}
