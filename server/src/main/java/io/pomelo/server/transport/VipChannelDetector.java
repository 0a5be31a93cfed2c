package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.pomelo.protocol.frame.Frames;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recognizes a Remoting client on the native port, which its option vipChannelEnabled selects.
 *
 * <pre>
 * Remoting frame: i32 length | u8 header format | u24 header length | header
 * </pre>
 */
final class VipChannelDetector extends ByteToMessageDecoder {
  private static final Logger LOGGER = LoggerFactory.getLogger(VipChannelDetector.class);
  private static final int FORMAT_OFFSET = 4;
  private static final int HEADER_OFFSET = 8;
  private static final int JSON_FORMAT = 0;
  private static final int BINARY_FORMAT = 1;
  private static final int MIN_BINARY_HEADER_BYTES = 21;

  /** In a native frame, the high byte of this length is the type, which is never 0. */
  private static final int MAX_BINARY_HEADER_BYTES = 0xffff;

  private final Runnable nativeServer;
  private final Supplier<CompletableFuture<Void>> remotingServer;
  private boolean isDetected;

  VipChannelDetector(Runnable nativeServer, Supplier<CompletableFuture<Void>> remotingServer) {
    this.nativeServer = nativeServer;
    this.remotingServer = remotingServer;
  }

  /** Removing this handler passes the bytes on to the protocol's handlers. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (isDetected || input.readableBytes() < Frames.HEADER_SIZE) {
      return;
    }
    isDetected = true;
    if (!isRemotingFrame(input.slice())) {
      nativeServer.run();
      context.pipeline().remove(this);
      return;
    }
    context.channel().config().setAutoRead(false);
    var _ =
        remotingServer
            .get()
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    exceptionCaught(context, failure);
                  } else if (context.channel().isActive()) {
                    context.channel().config().setAutoRead(true);
                    context.pipeline().remove(this);
                  }
                });
  }

  /** The inherited method would request a read, which would bypass the adapter's budgets. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.fireChannelReadComplete();
  }

  private static boolean isRemotingFrame(ByteBuf frame) {
    int headerBytes = frame.getUnsignedMedium(FORMAT_OFFSET + 1);
    return switch (frame.getByte(FORMAT_OFFSET)) {
      case JSON_FORMAT -> frame.getByte(HEADER_OFFSET) == '{';
      case BINARY_FORMAT ->
          headerBytes >= MIN_BINARY_HEADER_BYTES && headerBytes <= MAX_BINARY_HEADER_BYTES;
      default -> false;
    };
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the connection of {}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }
}
