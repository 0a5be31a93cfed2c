package io.pomelo.protocol.frame;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;

/** Sends requests from a node's replica thread to the client port of any node of its cluster. */
@FunctionalInterface
public interface NodeRequestSender {
  /** Receives the outcome of one request, at most once, in a later task of the replica thread. */
  interface Callback {
    /** Receives the body of a successful response, which is borrowed for the call. */
    void onResponse(ByteBuf body);

    /** Reports an error response, or CONNECTION_FAILED. */
    void onFailure(ErrorCode errorCode, ErrorResponse error);
  }

  /** For a request that its sender repeats until it sees the effect, or whose loss is harmless. */
  Callback IGNORE_OUTCOME =
      new Callback() {
        @Override
        public void onResponse(ByteBuf body) {}

        @Override
        public void onFailure(ErrorCode errorCode, ErrorResponse error) {}
      };

  /** Sends a request. A silent node causes no callback, so the caller needs its own timeout. */
  void sendRequest(int nodeId, FrameType type, Encodable body, Callback callback);
}
