package io.pomelo.rocketmq.remoting;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Splits a client's stream into frames. A malformed or oversized one closes the connection. */
final class RemotingDecoder extends ByteToMessageDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemotingDecoder.class);

  private static final int MAX_FRAME_BYTES = 16 << 20;

  /** Admits the largest properties, even if JSON escapes each of their bytes with six. */
  private static final int MAX_HEADER_BYTES = 256 << 10;

  /** A partial frame up to this size is always buffered, so that heartbeats are not refused. */
  private static final int SMALL_FRAME_BYTES = 64 << 10;

  private static final int SMALL_UNAUTHENTICATED_FRAME_BYTES = 4 << 10;

  /** Four heartbeat intervals, as in RocketMQ. It ends the group memberships of a silent client. */
  private static final long IDLE_TIMEOUT_SECONDS = 120;

  private static final long PARTIAL_FRAME_TIMEOUT_SECONDS = 30;
  private static final long IDLE_CHECK_INTERVAL_SECONDS = 10;

  private final RemotingConnection connection;

  private int partialFrameBytes;
  private long remainingDiscardBytes;
  private long idleSeconds;

  RemotingDecoder(RemotingConnection connection) {
    this.connection = connection;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    var idleCheck =
        context
            .executor()
            .scheduleWithFixedDelay(
                this::checkIdleTime,
                IDLE_CHECK_INTERVAL_SECONDS,
                IDLE_CHECK_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    connection.addCloseListener(
        () -> {
          idleCheck.cancel(false);
          remainingDiscardBytes = Long.MAX_VALUE;
          setPartialFrameBytes(0);
        });
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    idleSeconds = 0;
    connection.recordReceivedData();
    try {
      if (remainingDiscardBytes == 0 && input.readableBytes() >= HeaderFormat.PREFIX_SIZE) {
        decodeFrame(input);
      }
    } catch (PomeloException e) {
      LOGGER.debug(
          "Closing the connection of {}: {}", connection.getRemoteAddress(), e.getMessage());
      connection.close();
    }
    int discardedBytes = (int) Math.min(remainingDiscardBytes, input.readableBytes());
    input.skipBytes(discardedBytes);
    remainingDiscardBytes -= discardedBytes;
  }

  private void decodeFrame(ByteBuf input) {
    int start = input.readerIndex();
    long frameSize = input.getUnsignedInt(start) + Integer.BYTES;
    HeaderFormat format = HeaderFormat.fromCode(input.getByte(start + Integer.BYTES));
    int headerSize = input.getUnsignedMedium(start + Integer.BYTES + 1);
    Limits.checkLimit("frame size", frameSize, MAX_FRAME_BYTES, "bytes");
    Limits.checkLimit(
        "header size",
        headerSize,
        Math.min(MAX_HEADER_BYTES, frameSize - HeaderFormat.PREFIX_SIZE),
        "bytes");
    int bodyOffset = HeaderFormat.PREFIX_SIZE + headerSize;
    int receivedBytes = input.readableBytes();
    setPartialFrameBytes(0);
    if (receivedBytes < frameSize && tryBufferPartialFrame(receivedBytes)) {
      return;
    }
    if (receivedBytes < bodyOffset) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "the node has no buffer space for a header of " + headerSize + " bytes");
    }
    // A decoded header is much larger than its bytes, so that of a partial frame is not retained.
    RemotingHeader header =
        format.decodeHeader(input.slice(start + HeaderFormat.PREFIX_SIZE, headerSize));
    if (receivedBytes >= frameSize) {
      byte[] body = new byte[(int) frameSize - bodyOffset];
      input.skipBytes(bodyOffset).readBytes(body);
      connection.handleFrame(format, header, body, (int) frameSize);
    } else {
      remainingDiscardBytes = frameSize;
      connection.refuseFrame(
          format, header, "the node has no buffer space for a frame of " + frameSize + " bytes");
    }
  }

  private boolean tryBufferPartialFrame(int byteCount) {
    if (byteCount
        <= (connection.isAuthenticated() ? SMALL_FRAME_BYTES : SMALL_UNAUTHENTICATED_FRAME_BYTES)) {
      return true;
    }
    if (connection.getPartialFrameBudget().isExceeded()) {
      return false;
    }
    setPartialFrameBytes(byteCount);
    return true;
  }

  private void setPartialFrameBytes(int byteCount) {
    if (byteCount != partialFrameBytes) {
      connection.getPartialFrameBudget().addBytes((long) byteCount - partialFrameBytes);
      partialFrameBytes = byteCount;
    }
  }

  private void checkIdleTime() {
    if (idleSeconds
        >= (partialFrameBytes > 0 ? PARTIAL_FRAME_TIMEOUT_SECONDS : IDLE_TIMEOUT_SECONDS)) {
      connection.close();
    }
    idleSeconds += IDLE_CHECK_INTERVAL_SECONDS;
  }

  /**
   * Omits the superclass's version, which would read on although the connection has paused reading.
   */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException)) {
      LOGGER.warn("Closing the RocketMQ connection of {}", connection.getRemoteAddress(), failure);
    }
    connection.close();
  }
}
