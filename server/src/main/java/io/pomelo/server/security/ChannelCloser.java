package io.pomelo.server.security;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;

/** Closes a client's connection of any protocol without the client's cooperation. Thread-safe. */
final class ChannelCloser {
  private ChannelCloser() {}

  /** Bypasses the gRPC library's handler, which would serve the open calls until they end. */
  static void closeChannel(Channel channel) {
    ChannelHandlerContext http2 = channel.pipeline().context(Http2ConnectionHandler.class);
    var _ = http2 == null ? channel.close() : http2.close();
  }
}
