package io.pomelo.protocol.security;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The response to LIST_PREVIOUS_LOGINS, whose request is a credential's name: one node's
 * connections that have authenticated with the previous secret.
 *
 * @param addresses the remote addresses of the first {@link #MAX_ADDRESSES}
 */
public record PreviousLogins(int count, List<String> addresses) implements Encodable {
  public static final int MAX_ADDRESSES = 100;

  public static PreviousLogins decode(ByteBuf source) {
    return new PreviousLogins(
        Wire.readVarInt(source), Wire.readList(source, MAX_ADDRESSES, Wire::readString));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, count);
    Wire.writeList(target, addresses, Wire::writeString);
  }
}
