package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.pomelo.server.security.SelfSignedTls;
import java.io.IOException;
import java.util.List;

/**
 * Tells RocketMQ's protocols apart by a connection's first byte. That of a Remoting frame is 0 or
 * 1, because it belongs to a length of at most 16 MiB.
 */
final class RocketMqProtocolDetector extends ByteToMessageDecoder {
  private static final byte TLS_HANDSHAKE = 0x16;
  private static final byte HTTP2_PREFACE = 'P';

  private final Runnable remotingServer;
  private final Runnable grpcServer;
  private final boolean acceptsTls;

  /**
   * {@code acceptsTls} is for a node without security. A secured one decrypts before this handler.
   */
  RocketMqProtocolDetector(Runnable remotingServer, Runnable grpcServer, boolean acceptsTls) {
    this.remotingServer = remotingServer;
    this.grpcServer = grpcServer;
    this.acceptsTls = acceptsTls;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    byte firstByte = input.getByte(input.readerIndex());
    if (firstByte == TLS_HANDSHAKE && acceptsTls) {
      SelfSignedTls.addServerTls(context.channel());
      context.pipeline().addLast(new RocketMqProtocolDetector(remotingServer, grpcServer, false));
    } else {
      (firstByte == HTTP2_PREFACE ? grpcServer : remotingServer).run();
    }
    // That passes the bytes on to the new handlers.
    context.pipeline().remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      context.fireExceptionCaught(cause);
    }
    var _ = context.close();
  }
}
