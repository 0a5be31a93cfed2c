package io.pomelo.client.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import java.util.function.Function;

/**
 * A request and the decoder of its response.
 *
 * @param body encoded once per attempt
 * @param decoder receives the borrowed response body
 */
public record Call<T>(FrameType type, Encodable body, Function<ByteBuf, T> decoder) {
  /** Returns a call whose response has no body. */
  public static Call<Encodable> withEmptyResponse(FrameType type, Encodable body) {
    return new Call<>(type, body, response -> Encodable.EMPTY);
  }

  /** Returns the request's frame, which the caller owns. */
  ByteBuf encodeFrame(ByteBufAllocator allocator, int requestId) {
    return body instanceof FramedBody framed
        ? framed.encodeFrame(type, requestId)
        : Frames.encodeFrame(allocator, type, requestId, body);
  }
}
