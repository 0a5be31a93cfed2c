package io.pomelo.server.security;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import javax.net.ssl.SSLException;

/** Closes an accepted connection after a TLS error, which later handlers would log as a defect. */
@ChannelHandler.Sharable
final class TlsFailureHandler extends ChannelInboundHandlerAdapter {
  private final RefusalLog refusals = new RefusalLog();

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    if (failure.getCause() instanceof SSLException cause) {
      // The message of a NotSslRecordException may quote the input, and with it a secret.
      refusals.refuseChannel(
          context.channel(),
          cause instanceof NotSslRecordException
              ? "it does not use TLS"
              : "TLS failed: " + cause.getMessage());
    } else {
      context.fireExceptionCaught(failure);
    }
  }
}
