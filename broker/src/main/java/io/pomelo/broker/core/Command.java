package io.pomelo.broker.core;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.Request;
import org.jspecify.annotations.Nullable;

/**
 * A committed command that is being applied.
 *
 * @param body borrowed until the handler returns
 * @param position the log position of the body's first byte
 * @param timestampMs the wall time in the command's log entry
 * @param request the request that caused the command, on the node that received it
 */
public record Command(ByteBuf body, long position, long timestampMs, @Nullable Request request) {
  /** Answers the request, if this node has it. */
  public void sendResponse(Encodable response) {
    if (request != null) {
      request.sendResponse(response);
    }
  }

  /** Refuses the request, if this node has it. */
  public void sendError(ErrorCode errorCode, String message) {
    if (request != null) {
      request.sendError(errorCode, message);
    }
  }
}
