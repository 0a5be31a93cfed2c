package io.pomelo.protocol.frame;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;

/** Serves client requests on one thread, in each connection's order. */
public interface RequestHandler {
  /**
   * Handles one request, and decodes and validates it before changing any state.
   *
   * @param body borrowed for the duration of the call
   * @throws PomeloException to refuse the request
   */
  void handleRequest(Request request, ByteBuf body);

  /** Called once, after the connection's last request. */
  void onConnectionClosed(ClientConnection connection);

  /** Calls {@link #handleRequest}, and answers a refused or truncated request with an error. */
  default void dispatchRequest(Request request, ByteBuf body) {
    int bodySize = body.readableBytes();
    try {
      handleRequest(request, body);
    } catch (PomeloException e) {
      request.sendError(e.getErrorCode(), e.getMessage());
    } catch (IndexOutOfBoundsException e) {
      // ByteBuf throws the base class. A subclass is a defect in the handler, not bad input.
      if (e.getClass() != IndexOutOfBoundsException.class) {
        throw e;
      }
      request.sendError(
          ErrorCode.MALFORMED_FRAME,
          "malformed frame: " + request.type() + " body of " + bodySize + " bytes is truncated");
    }
  }
}
