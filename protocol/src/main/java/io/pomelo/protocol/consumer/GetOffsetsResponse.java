package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The response to a {@link GetOffsetsRequest}.
 *
 * @param isReset whether an operator has set the watermark, and no consumer has confirmed that yet
 */
public record GetOffsetsResponse(QueueDescription offsets, boolean isReset) implements Encodable {
  public static GetOffsetsResponse decode(ByteBuf source) {
    return new GetOffsetsResponse(QueueDescription.decode(source), source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    offsets.encode(target);
    target.writeBoolean(isReset);
  }
}
