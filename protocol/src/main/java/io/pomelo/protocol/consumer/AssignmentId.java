package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/** Identifies one assignment in the whole cluster, and the key lease that may outlast it. */
public record AssignmentId(int groupId, long membershipId, int queueId, int epoch)
    implements Encodable {
  public static AssignmentId decode(ByteBuf source) {
    return new AssignmentId(
        Wire.readVarInt(source),
        source.readLong(),
        Wire.readVarInt(source),
        Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, groupId);
    Wire.writeVarInt(target.writeLong(membershipId), queueId);
    Wire.writeVarInt(target, epoch);
  }
}
