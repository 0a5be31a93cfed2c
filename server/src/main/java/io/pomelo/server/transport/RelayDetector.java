package io.pomelo.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.node.RelayRequest;
import io.pomelo.protocol.security.AuthenticateRequest;
import io.pomelo.server.security.ChannelLogin;
import io.pomelo.server.security.ConnectionLimits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the first request of an authenticated connection. If that is a RELAY to another node, all
 * bytes go to that node from then on, the request included. Otherwise this handler removes itself.
 */
final class RelayDetector extends ByteToMessageDecoder {
  private static final int REQUEST_SIZE = Frames.HEADER_SIZE + RelayRequest.SIZE;

  private final RelayOpener opener;
  private final ConnectionLimits limits;
  private final @Nullable ChannelLogin login;
  private boolean isOpening;

  RelayDetector(RelayOpener opener, ConnectionLimits limits, @Nullable ChannelLogin login) {
    this.opener = opener;
    this.limits = limits;
    this.login = login;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (input.readableBytes() < Frames.HEADER_SIZE) {
      return;
    }
    if (!isRelayRequest(input)) {
      context.pipeline().remove(this);
      return;
    }
    if (input.readableBytes() < REQUEST_SIZE) {
      return;
    }
    int targetNodeId = RelayRequest.decode(Frames.getBody(input)).targetNodeId();
    if (targetNodeId == opener.getNodeId()) {
      context.pipeline().remove(this);
    } else if (input.readableBytes() > REQUEST_SIZE) {
      // Nothing would bound what the client sends before the response.
      var _ = context.close();
    } else if (!isOpening) {
      isOpening = true;
      if (!limits.admitRelay(context.channel())) {
        return;
      }
      opener.openRelay(
          context.channel(),
          targetNodeId,
          login == null ? AuthenticateRequest.NODE : login.getAuthentication(),
          target -> startForwarding(context, target));
    }
  }

  /** The request decoder reports what is wrong with an invalid frame. */
  private static boolean isRelayRequest(ByteBuf input) {
    try {
      return Frames.getValidatedSize(input) == REQUEST_SIZE
          && Frames.getType(input) == FrameType.RELAY
          && !Frames.hasFlag(input, Frames.FLAG_COMPRESSED);
    } catch (PomeloException e) {
      return false;
    }
  }

  private void startForwarding(ChannelHandlerContext context, Channel target) {
    if (context.channel().isActive()) {
      target.pipeline().addLast(new ByteForwarder(context.channel()));
      context.pipeline().addAfter(context.name(), null, new ByteForwarder(target)).remove(this);
    }
  }
}
