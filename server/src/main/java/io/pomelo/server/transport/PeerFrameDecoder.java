package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.pomelo.protocol.Wire;
import io.pomelo.raft.config.RaftTimeouts;
import java.util.concurrent.TimeUnit;

/**
 * Splits a peer connection's bytes into frames, which start at the {@link PeerFrameType}. A frame
 * that spans reads is assembled in a buffer that the connection keeps. Netty's decoders allocate
 * and grow one for each such frame, and with log entries that makes the pool map and unmap memory.
 */
final class PeerFrameDecoder extends ChannelInboundHandlerAdapter {
  /** The user event for a frame that is still arriving after another heartbeat interval. */
  record TransferProgress(long bytesPerSecond) {}

  private static final long PROGRESS_INTERVAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(RaftTimeouts.HEARTBEAT_INTERVAL_MS);

  /** A buffer that an unusually large frame has grown beyond this is not kept. */
  private static final int MAX_KEPT_BYTES = 2 << 20;

  /** The first bytes of a frame, from its length field on. */
  private ByteBuf partialFrame = Unpooled.EMPTY_BUFFER;

  private long frameStartNanos;
  private long nextProgressNanos;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      while (input.isReadable() && !context.isRemoved()) {
        if (!partialFrame.isReadable() && input.isReadable(getExpectedSize(input))) {
          passFrame(context, input.readRetainedSlice(getExpectedSize(input)));
        } else {
          extendPartialFrame(context, input);
        }
      }
      if (input.isReadable()) {
        // The connection has become a relay, and these bytes belong to its client.
        context.fireChannelRead(input.retain());
      }
    } finally {
      input.release();
    }
  }

  private void extendPartialFrame(ChannelHandlerContext context, ByteBuf input) {
    if (partialFrame.capacity() == 0) {
      partialFrame = context.alloc().directBuffer();
    }
    reportProgress(context);
    int missingBytes = getExpectedSize(partialFrame) - partialFrame.readableBytes();
    partialFrame.writeBytes(input, Math.min(missingBytes, input.readableBytes()));
    if (partialFrame.readableBytes() == getExpectedSize(partialFrame)) {
      passFrame(context, partialFrame.slice().retain());
      if (partialFrame.clear().refCnt() > 1 || partialFrame.capacity() > MAX_KEPT_BYTES) {
        releaseBuffer();
      }
    }
  }

  private void reportProgress(ChannelHandlerContext context) {
    long nowNanos = System.nanoTime();
    if (!partialFrame.isReadable()) {
      frameStartNanos = nowNanos;
      nextProgressNanos = nowNanos + PROGRESS_INTERVAL_NANOS;
    } else if (nowNanos - nextProgressNanos >= 0) {
      nextProgressNanos = nowNanos + PROGRESS_INTERVAL_NANOS;
      long bytesPerSecond =
          partialFrame.readableBytes() * TimeUnit.SECONDS.toNanos(1) / (nowNanos - frameStartNanos);
      context.fireUserEventTriggered(new TransferProgress(bytesPerSecond));
    }
  }

  /**
   * Returns the size of the frame in {@code bytes}, or of its length field if that is incomplete.
   */
  private static int getExpectedSize(ByteBuf bytes) {
    if (!bytes.isReadable(Integer.BYTES)) {
      return Integer.BYTES;
    }
    long length = bytes.getUnsignedInt(bytes.readerIndex());
    if (length < 1 || length > 1 + PeerFrameType.MAX_PAYLOAD_BYTES) {
      throw Wire.newMalformedException(
          "peer frame length "
              + length
              + " is not between 1 and "
              + (1 + PeerFrameType.MAX_PAYLOAD_BYTES));
    }
    return Integer.BYTES + (int) length;
  }

  private static void passFrame(ChannelHandlerContext context, ByteBuf frame) {
    context.fireChannelRead(frame.skipBytes(Integer.BYTES).slice());
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releaseBuffer();
  }

  private void releaseBuffer() {
    partialFrame.release();
    partialFrame = Unpooled.EMPTY_BUFFER;
  }
}
