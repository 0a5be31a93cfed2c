package io.pomelo.protocol.compression;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the frames of one connection while that saves bytes. After each failure it skips twice
 * as many frames, so an incompressible stream costs one block in 65 frames. Not thread-safe.
 */
public final class AdaptiveCompressor {
  /** Acknowledgements and heartbeats are smaller, and would save no packet. */
  private static final int MIN_CONTENT_BYTES = 512;

  private static final int MAX_SKIP_COUNT = 64;

  private final Lz4Codec codec;
  private int skipCount;
  private int remainingSkipCount;

  public AdaptiveCompressor(Lz4Codec codec) {
    this.codec = codec;
  }

  /**
   * Returns a new buffer with the first {@code headerSize} bytes of {@code frame} and the
   * compressed rest, or null if the frame is to be sent as it is. Borrows {@code frame}.
   */
  public @Nullable ByteBuf tryCompress(ByteBufAllocator allocator, ByteBuf frame, int headerSize) {
    if (frame.readableBytes() - headerSize < MIN_CONTENT_BYTES) {
      return null;
    }
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      return null;
    }
    ByteBuf source = frame.slice();
    ByteBuf target = allocator.buffer(frame.readableBytes() / 2).writeBytes(source, headerSize);
    if (codec.tryCompress(source, target)) {
      skipCount = 0;
      return target;
    }
    target.release();
    remainingSkipCount = skipCount;
    skipCount = Math.min(2 * skipCount + 1, MAX_SKIP_COUNT);
    return null;
  }
}
