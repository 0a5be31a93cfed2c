package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/** A broker group, and the routing hashes that it owns in topics with a queue in every group. */
public record GroupMetadata(int groupId, HashRange hashRange) implements Encodable {
  public static GroupMetadata decode(ByteBuf source) {
    return new GroupMetadata(Wire.readVarInt(source), HashRange.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, groupId);
    hashRange.encode(target);
  }
}
