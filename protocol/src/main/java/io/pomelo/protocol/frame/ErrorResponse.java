package io.pomelo.protocol.frame;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * The body of a frame whose error code is not NONE.
 *
 * @param leaderId the node to retry at, or {@link #NO_LEADER}
 */
public record ErrorResponse(int leaderId, String message) implements Encodable {
  public static final int NO_LEADER = -1;

  public static ErrorResponse decode(ByteBuf source) {
    return new ErrorResponse(source.readInt(), Wire.readString(source));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(leaderId);
    Wire.writeString(target, message);
  }
}
