package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/**
 * Opens a peer connection, so that a reused or mistyped address cannot mix up nodes or clusters.
 *
 * @param groupId that of the source's broker replica, whose messages only that group may receive
 * @param acceptsPlan whether the source takes a PLAN in reply; release 0.4.0 would disconnect
 */
record PeerHello(
    UUID clusterId,
    int sourceNodeId,
    int targetNodeId,
    long topologyVersion,
    int groupId,
    boolean acceptsPlan)
    implements Encodable {
  private static final int VERSION = 1;

  /** Release 0.3.0 names no group, and its nodes never change theirs. */
  private static final int UNKNOWN_GROUP = -1;

  PeerHello(UUID clusterId, int sourceNodeId, int targetNodeId, long topologyVersion) {
    this(
        clusterId,
        sourceNodeId,
        targetNodeId,
        topologyVersion,
        UNKNOWN_GROUP,
        /* acceptsPlan= */ false);
  }

  boolean isOfOtherGroup(int localGroupId) {
    return groupId != UNKNOWN_GROUP && groupId != localGroupId;
  }

  static PeerHello decode(ByteBuf source) {
    int version = source.readUnsignedByte();
    if (version != VERSION) {
      throw new PomeloException(
          ErrorCode.UNSUPPORTED_VERSION,
          "peer protocol version " + version + " is not supported; expected " + VERSION);
    }
    return new PeerHello(
        Wire.readUuid(source),
        source.readInt(),
        source.readInt(),
        source.readLong(),
        source.isReadable() ? source.readInt() : UNKNOWN_GROUP,
        source.isReadable() && source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeByte(VERSION);
    Wire.writeUuid(target, clusterId);
    target
        .writeInt(sourceNodeId)
        .writeInt(targetNodeId)
        .writeLong(topologyVersion)
        .writeInt(groupId)
        .writeBoolean(acceptsPlan);
  }
}
