package io.pomelo.grpc.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameTypes;

/**
 * Counts the RST_STREAM frames of a client. The library hides those of a call that it has answered,
 * although they show that the client gave up before the response arrived.
 */
final class ResetCounter extends ChannelInboundHandlerAdapter {
  private static final int PREFACE_BYTES = Http2CodecUtil.connectionPrefaceBuf().readableBytes();

  /** A frame begins with a length of three bytes and a type. */
  private static final int LENGTH_AND_TYPE_BYTES = 4;

  private int skippedBytesRemaining = PREFACE_BYTES;
  private int lengthAndType;
  private int headerByteCount;
  private long resetCount;

  long getResetCount() {
    return resetCount;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof ByteBuf bytes) {
      scanFrames(bytes);
    }
    context.fireChannelRead(message);
  }

  private void scanFrames(ByteBuf bytes) {
    int index = bytes.readerIndex();
    while (bytes.writerIndex() - index > skippedBytesRemaining) {
      index += skippedBytesRemaining;
      skippedBytesRemaining = 0;
      lengthAndType = lengthAndType << Byte.SIZE | bytes.getUnsignedByte(index++);
      if (++headerByteCount == LENGTH_AND_TYPE_BYTES) {
        headerByteCount = 0;
        resetCount += (byte) lengthAndType == Http2FrameTypes.RST_STREAM ? 1 : 0;
        skippedBytesRemaining =
            Http2CodecUtil.FRAME_HEADER_LENGTH
                - LENGTH_AND_TYPE_BYTES
                + (lengthAndType >>> Byte.SIZE);
      }
    }
    skippedBytesRemaining -= bytes.writerIndex() - index;
  }
}
