package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The body of RELAY, which turns a new connection into one to the node {@code targetNodeId}. The
 * target sends the empty response, and the client sends nothing before it.
 */
public record RelayRequest(int targetNodeId) implements Encodable {
  public static final int SIZE = Integer.BYTES;

  public static RelayRequest decode(ByteBuf source) {
    return new RelayRequest(source.readInt());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(targetNodeId);
  }
}
