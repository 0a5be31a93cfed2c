package io.pomelo.client.cluster;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.frame.FrameType;

/** A request body that is stored behind space for its headers, so that its frame needs no copy. */
public interface FramedBody extends Encodable {
  /** Returns a frame with this body, which the caller owns. */
  ByteBuf encodeFrame(FrameType type, int requestId);
}
