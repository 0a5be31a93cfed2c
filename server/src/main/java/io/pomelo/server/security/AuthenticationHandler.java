package io.pomelo.server.security;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Frames;
import io.pomelo.protocol.security.AuthenticateRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Reads the first frame of a client connection, and removes itself if that authenticates it. Until
 * then, no byte reaches the request decoder, its buffers or the replica thread.
 */
final class AuthenticationHandler extends ByteToMessageDecoder {
  private static final int MAX_FRAME_BYTES = 1024;

  /** Slows down a refused client that reconnects, since each attempt costs a TLS handshake. */
  private static final Duration REFUSAL_DELAY = Duration.ofMillis(100);

  /** Closing with unread input resets the connection, which could destroy the error in transit. */
  private static final Duration CLOSE_DELAY = Duration.ofSeconds(1);

  private final ChannelLogin login;
  private boolean refused;

  AuthenticationHandler(ChannelLogin login) {
    this.login = login;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (!refused && input.readableBytes() >= Frames.HEADER_SIZE) {
      int requestId = Frames.getRequestId(input);
      try {
        decodeFirstFrame(context, input, requestId);
      } catch (PomeloException e) {
        refuseConnection(context, requestId, e);
      }
    }
    if (refused) {
      input.skipBytes(input.readableBytes());
    }
  }

  private void decodeFirstFrame(ChannelHandlerContext context, ByteBuf input, int requestId) {
    login.checkEncryption();
    boolean isNode = login.tryVerifyNode();
    int frameSize = Frames.getValidatedSize(input);
    FrameType type = Frames.getType(input);
    if (type == FrameType.AUTHENTICATE) {
      Limits.checkLimit("AUTHENTICATE frame size", frameSize, MAX_FRAME_BYTES, "bytes");
      if (input.readableBytes() < frameSize) {
        return;
      }
      AuthenticateRequest request =
          Wire.decodeUntrusted(
              Frames.getBody(input.readSlice(frameSize)), type.name(), AuthenticateRequest::decode);
      if (!isNode) {
        login.verifySecret(request.name(), request.secret());
      }
      var _ =
          context.writeAndFlush(
              Frames.encodeFrame(context.alloc(), type, requestId, Encodable.EMPTY));
    } else if (!isNode) {
      throw new PomeloException(ErrorCode.UNAUTHENTICATED, "expected AUTHENTICATE before " + type);
    }
    context.pipeline().remove(this);
  }

  private void refuseConnection(
      ChannelHandlerContext context, int requestId, PomeloException refusal) {
    refused = true;
    login.logRefusal(refusal);
    ErrorResponse body = new ErrorResponse(ErrorResponse.NO_LEADER, refusal.getMessage());
    scheduleTask(
        context,
        REFUSAL_DELAY,
        () -> {
          var _ =
              context.writeAndFlush(
                  Frames.encodeError(
                      context.alloc(),
                      FrameType.AUTHENTICATE,
                      requestId,
                      refusal.getErrorCode(),
                      body));
        });
    scheduleTask(
        context,
        CLOSE_DELAY,
        () -> {
          var _ = context.close();
        });
  }

  private static void scheduleTask(ChannelHandlerContext context, Duration delay, Runnable task) {
    var _ = context.executor().schedule(task, delay.toMillis(), TimeUnit.MILLISECONDS);
  }
}
