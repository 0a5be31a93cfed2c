package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * Removes a session, if it exists, and has its open transactions checked. The response is empty.
 */
public record CloseSessionRequest(long sessionId) implements Encodable {
  public static CloseSessionRequest decode(ByteBuf source) {
    return new CloseSessionRequest(source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(sessionId);
  }
}
