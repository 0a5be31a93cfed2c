package io.pomelo.protocol.frame;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/**
 * A frame that any thread may encode. Its owner calls either {@link #encode} or {@link #release},
 * once.
 */
public interface DeferredFrame {
  int getSize();

  /** Returns the frame, which the caller owns, and releases its sources. */
  ByteBuf encode(ByteBufAllocator allocator);

  void release();
}
