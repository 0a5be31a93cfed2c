package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.pomelo.client.runtime.FrameCompressor;
import io.pomelo.protocol.ByteBudget;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.compression.Lz4Codec;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.producer.ProduceBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits a client's stream into frames and validates them, on a network thread. An invalid length
 * or version loses the frame boundaries, so it gets an error and closes the connection. Any other
 * invalid frame only gets an error.
 */
final class RequestDecoder extends ByteToMessageDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestDecoder.class);

  /** A partial frame up to this size is always buffered, so control requests are never refused. */
  static final int SMALL_FRAME_BYTES = 64 << 10;

  /** Keeps a stalled sender of a large frame from holding the shared budget. */
  static final Duration PARTIAL_FRAME_TIMEOUT = Duration.ofSeconds(30);

  /** Closing with unread input resets the connection, which could destroy the error in transit. */
  static final Duration CLOSE_DELAY = Duration.ofMillis(500);

  /** The type of an error frame that answers a frame of no known type. */
  private static final FrameType FALLBACK_TYPE = FrameType.GET_NODE_STATUS;

  private final RequestQueue queue;
  private final ByteBudget partialFrameBudget;
  private int partialFrameBytes;
  private long remainingDiscardBytes;
  private long readCycleCount;
  private boolean stallCheckScheduled;

  RequestDecoder(RequestQueue queue, ByteBudget partialFrameBudget) {
    this.queue = queue;
    this.partialFrameBudget = partialFrameBudget;
    setCumulator(Cumulators.COMPACTING);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (remainingDiscardBytes > 0) {
      discardInput(input);
      return;
    }
    if (input.readableBytes() < Frames.HEADER_SIZE) {
      return;
    }
    int frameSize;
    try {
      frameSize = Frames.getValidatedSize(input);
    } catch (PomeloException e) {
      LOGGER.debug(
          "Closing the connection of {}: {}", context.channel().remoteAddress(), e.getMessage());
      refuseFrame(input, Long.MAX_VALUE, e);
      var _ =
          context
              .executor()
              .schedule(
                  () -> closeConnection(context), CLOSE_DELAY.toNanos(), TimeUnit.NANOSECONDS);
      return;
    }
    try {
      decodeFrame(context, input, frameSize);
    } catch (PomeloException e) {
      refuseFrame(input, frameSize, e);
    }
  }

  private void decodeFrame(ChannelHandlerContext context, ByteBuf input, int frameSize) {
    FrameType type = Frames.getType(input);
    if (input.readableBytes() < frameSize) {
      setPartialFrameBytes(input.readableBytes() > SMALL_FRAME_BYTES ? input.readableBytes() : 0);
      if (partialFrameBytes > 0 && partialFrameBudget.isExceeded()) {
        throw newOverloadException(frameSize);
      }
      return;
    }
    setPartialFrameBytes(0);
    ByteBuf frame = input.slice(input.readerIndex(), frameSize);
    if (Frames.hasFlag(frame, Frames.FLAG_ACCEPTS_COMPRESSION)
        && context.pipeline().get(FrameCompressor.class) == null) {
      context.pipeline().addLast(new FrameCompressor(Lz4Codec.getFastestCodec()));
    }
    if (Frames.hasFlag(frame, Frames.FLAG_COMPRESSED)) {
      submitCompressedFrame(context, type, frame);
    } else {
      submitFrame(type, input, frameSize);
    }
    input.skipBytes(frameSize);
  }

  private void submitCompressedFrame(ChannelHandlerContext context, FrameType type, ByteBuf frame) {
    int bodySize = Frames.getDecompressedBodySize(frame);
    if (bodySize > SMALL_FRAME_BYTES && queue.isBudgetExceeded()) {
      throw newOverloadException(Frames.HEADER_SIZE + bodySize);
    }
    ByteBuf original = Frames.decompressFrame(context.alloc(), Lz4Codec.getFastestCodec(), frame);
    try {
      submitFrame(type, original, original.readableBytes());
    } finally {
      original.release();
    }
  }

  /** Submits the frame at the reader index of {@code stream}, and leaves the indexes unchanged. */
  private void submitFrame(FrameType type, ByteBuf stream, int frameSize) {
    int start = stream.readerIndex();
    int end = stream.writerIndex();
    int requestId = Frames.getRequestId(stream);
    try {
      // A slice would allocate a NIO view for each record's checksum.
      ProduceBatch.validateFrame(
          type, stream.setIndex(start + Frames.HEADER_SIZE, start + frameSize));
      queue.addRequest(type, requestId, stream.slice());
    } finally {
      stream.setIndex(start, end);
    }
  }

  private static PomeloException newOverloadException(int frameSize) {
    return new PomeloException(
        ErrorCode.OVERLOADED,
        "the node has no buffer space for a frame of " + frameSize + " bytes");
  }

  /** Answers the frame at the reader index, and discards its bytes as they arrive. */
  private void refuseFrame(ByteBuf input, long frameSize, PomeloException error) {
    FrameType type;
    try {
      type = Frames.getType(input);
    } catch (PomeloException e) {
      type = FALLBACK_TYPE;
    }
    queue.addError(type, Frames.getRequestId(input), error);
    setPartialFrameBytes(0);
    remainingDiscardBytes = frameSize;
    discardInput(input);
  }

  private void discardInput(ByteBuf input) {
    int byteCount = (int) Math.min(remainingDiscardBytes, input.readableBytes());
    input.skipBytes(byteCount);
    remainingDiscardBytes -= byteCount;
  }

  private void setPartialFrameBytes(int byteCount) {
    if (byteCount != partialFrameBytes) {
      partialFrameBudget.addBytes((long) byteCount - partialFrameBytes);
      partialFrameBytes = byteCount;
    }
  }

  /** Omits the superclass's version, which would read on although the queue has paused reading. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    readCycleCount++;
    queue.submitBatch();
    scheduleStallCheck(context);
  }

  private void scheduleStallCheck(ChannelHandlerContext context) {
    if (partialFrameBytes == 0 || stallCheckScheduled) {
      return;
    }
    stallCheckScheduled = true;
    long initialCycleCount = readCycleCount;
    var _ =
        context
            .executor()
            .schedule(
                () -> {
                  stallCheckScheduled = false;
                  if (readCycleCount == initialCycleCount) {
                    closeConnection(context);
                  } else {
                    scheduleStallCheck(context);
                  }
                },
                PARTIAL_FRAME_TIMEOUT.toNanos(),
                TimeUnit.NANOSECONDS);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    setPartialFrameBytes(0);
    queue.addClosure();
    queue.submitBatch();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (!(failure instanceof IOException)) {
      LOGGER.warn("Closing the connection of {}", context.channel().remoteAddress(), failure);
    }
    closeConnection(context);
  }

  private static void closeConnection(ChannelHandlerContext context) {
    var _ = context.close();
  }
}
