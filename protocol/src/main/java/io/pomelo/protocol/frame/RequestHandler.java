package io.pomelo.protocol.frame;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.PomeloException;

/** Serves client requests on one thread, in each connection's order. */
public interface RequestHandler {
  /**
   * Handles one request, and {@linkplain Request#decodeBody decodes} and validates it before
   * changing any state.
   *
   * @param body borrowed for the duration of the call
   * @throws PomeloException to refuse the request
   */
  void handleRequest(Request request, ByteBuf body);

  /** Called once, after the connection's last request. */
  void onConnectionClosed(ClientConnection connection);

  /** Calls {@link #handleRequest}, and answers a refused request with an error. */
  default void dispatchRequest(Request request, ByteBuf body) {
    try {
      handleRequest(request, body);
    } catch (PomeloException e) {
      request.sendError(e.getErrorCode(), e.getMessage());
    }
  }
}
