package io.pomelo.protocol.frame;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import java.util.function.Function;

/** A received request, without its body. It may be kept and answered later, once. */
public record Request(ClientConnection connection, FrameType type, int requestId) {
  /**
   * Runs {@code decoder}, which must change no state, and reports a truncated body as malformed.
   */
  public <T> T decodeBody(ByteBuf body, Function<ByteBuf, T> decoder) {
    return Wire.decodeUntrusted(body, type.name(), decoder);
  }

  /**
   * Runs a deferred step of the handler, which may refuse the request with a {@link
   * PomeloException}.
   */
  public void runOrRefuse(Runnable step) {
    try {
      step.run();
    } catch (PomeloException refusal) {
      sendError(refusal.getErrorCode(), String.valueOf(refusal.getMessage()));
    }
  }

  /** Sends a successful response, unless the request is one-way. */
  public void sendResponse(Encodable body) {
    if (requestId != Frames.NO_REQUEST_ID) {
      connection.sendFrame(type, requestId, body);
    }
  }

  public void sendError(ErrorCode errorCode, String message) {
    sendError(errorCode, ErrorResponse.NO_LEADER, message);
  }

  /** Sends an error that redirects to {@code leaderId}, unless the request is one-way. */
  public void sendError(ErrorCode errorCode, int leaderId, String message) {
    if (requestId != Frames.NO_REQUEST_ID) {
      connection.send(
          Frames.encodeError(
              connection.getAllocator(),
              type,
              requestId,
              errorCode,
              new ErrorResponse(leaderId, message)));
    }
  }
}
