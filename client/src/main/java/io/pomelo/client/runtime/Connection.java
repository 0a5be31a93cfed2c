package io.pomelo.client.runtime;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.ErrorCode;

/** An ordered stream of frames to and from one node. Used on the event loop only. */
public interface Connection {
  /** Receives a connection's events, never from within a call to that connection. */
  interface Listener {
    /** Called before any frame is transmitted. */
    void onConnected();

    /** {@code frame} is borrowed. An exception closes the connection. */
    void onFrame(ByteBuf frame);

    /** Called when connecting fails or the connection ends. Further calls may follow. */
    void onClosed(String reason);

    /** Replaces {@link #onClosed} when the node refuses the authentication. */
    default void onRefused(ErrorCode errorCode, String reason) {
      onClosed(reason);
    }
  }

  /** Queues a whole frame, even while connecting, and takes ownership of it. */
  void send(ByteBuf frame);

  void close();
}
