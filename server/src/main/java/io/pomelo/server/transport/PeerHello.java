package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/**
 * Opens a peer connection, so that a reused or mistyped address cannot mix up nodes or clusters.
 */
record PeerHello(UUID clusterId, int sourceNodeId, int targetNodeId, long topologyVersion)
    implements Encodable {
  private static final int VERSION = 1;

  static PeerHello decode(ByteBuf source) {
    int version = source.readUnsignedByte();
    if (version != VERSION) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_VERSION,
          "peer protocol version " + version + " is not supported; expected " + VERSION);
    }
    return new PeerHello(
        Wire.readUuid(source), source.readInt(), source.readInt(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeByte(VERSION);
    Wire.writeUuid(target, clusterId);
    target.writeInt(sourceNodeId).writeInt(targetNodeId).writeLong(topologyVersion);
  }
}
