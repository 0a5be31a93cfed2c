package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * CLOSE_STREAM: ends a stream if it exists. It is usually one-way; otherwise the response is empty.
 */
public record CloseStreamRequest(int streamId) implements Encodable {
  @Override
  public void encode(ByteBuf target) {
    target.writeInt(streamId);
  }

  public static CloseStreamRequest decode(ByteBuf source) {
    return new CloseStreamRequest(source.readInt());
  }
}
