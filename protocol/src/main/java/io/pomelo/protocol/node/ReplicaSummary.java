package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The state of one replica on a node.
 *
 * @param leaderId the node that leads the replica's group, or -1 if unknown
 * @param appliedPosition the end of the log entries that the replica has applied
 * @param commitPosition the end of the log entries that it knows to be committed
 */
public record ReplicaSummary(
    NodeRole role, long term, int leaderId, long appliedPosition, long commitPosition)
    implements Encodable {
  private static final List<NodeRole> ROLES = List.of(NodeRole.values());

  public static ReplicaSummary decode(ByteBuf source) {
    int roleCode = source.readUnsignedByte();
    if (roleCode >= ROLES.size()) {
      throw Wire.newMalformedException("unknown role " + roleCode);
    }
    return new ReplicaSummary(
        ROLES.get(roleCode),
        source.readLong(),
        source.readInt(),
        source.readLong(),
        source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeByte(ROLES.indexOf(role)).writeLong(term).writeInt(leaderId);
    target.writeLong(appliedPosition).writeLong(commitPosition);
  }
}
