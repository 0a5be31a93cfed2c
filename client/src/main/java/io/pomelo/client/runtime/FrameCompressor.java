package io.pomelo.client.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.pomelo.protocol.compression.AdaptiveCompressor;
import io.pomelo.protocol.compression.Lz4Codec;
import io.pomelo.protocol.frame.Frames;

/**
 * Compresses the bodies of a connection's outbound frames, on a client or a node. The first frame
 * tells the other end that it may compress too. Each write must be exactly one frame.
 */
public final class FrameCompressor extends ChannelOutboundHandlerAdapter {
  private final AdaptiveCompressor compressor;
  private boolean isFirstFrame = true;

  public FrameCompressor(Lz4Codec codec) {
    this.compressor = new AdaptiveCompressor(codec);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf frame = (ByteBuf) message;
    try {
      var unused = context.write(encodeFrame(context.alloc(), frame), promise);
    } finally {
      frame.release();
    }
  }

  /** Never modifies {@code frame}, which its sender may keep for a retry. */
  private ByteBuf encodeFrame(ByteBufAllocator allocator, ByteBuf frame) {
    ByteBuf result = compressor.tryCompress(allocator, frame, Frames.HEADER_SIZE);
    if (result != null) {
      Frames.addFlag(result, Frames.FLAG_COMPRESSED);
      Frames.endFrame(result);
    }
    if (isFirstFrame) {
      isFirstFrame = false;
      result = result != null ? result : frame.copy();
      Frames.addFlag(result, Frames.FLAG_ACCEPTS_COMPRESSION);
    }
    return result != null ? result : frame.retain();
  }
}
