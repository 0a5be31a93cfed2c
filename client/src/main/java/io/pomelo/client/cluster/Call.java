package io.pomelo.client.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;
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
}
