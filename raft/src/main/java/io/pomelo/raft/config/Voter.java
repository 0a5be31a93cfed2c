package io.pomelo.raft.config;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/**
 * A voting member of a group. The vote belongs to the data directory: a node that returns with
 * another {@code directoryId} has lost what it promised, and is not this voter.
 */
public record Voter(int nodeId, UUID directoryId) implements Encodable {
  static final int ENCODED_SIZE = 20;

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target.writeInt(nodeId), directoryId);
  }

  public static Voter decode(ByteBuf source) {
    return new Voter(source.readInt(), Wire.readUuid(source));
  }
}
