package io.pomelo.protocol.frame;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.security.Principal;

/** A node's end of a client connection, as a replica thread uses it. */
public interface ClientConnection {
  ByteBufAllocator getAllocator();

  /** Queues a whole frame and takes ownership of it. A closed connection discards it. */
  void send(ByteBuf frame);

  /** Encodes a frame and queues it, in order with all others. */
  default void sendFrame(FrameType type, int requestId, Encodable body) {
    send(Frames.encodeFrame(getAllocator(), type, requestId, body));
  }

  /** Like {@link #send}, but the connection may leave the encoding to its own thread. */
  default void sendDeferred(DeferredFrame frame) {
    send(frame.encode(getAllocator()));
  }

  /** Returns false while the outbound buffer is full or the connection is closed; pushes wait. */
  boolean isWritable();

  /**
   * Returns false while the unsent frames of all connections leave no memory for this one. Only
   * small frames may then be added.
   */
  default boolean hasDeliveryMemory() {
    return true;
  }

  boolean isOpen();

  /** Returns who has authenticated on this connection. */
  default Principal getPrincipal() {
    return Principal.UNSECURED;
  }

  /** Returns the client's HOST:PORT for display, or an empty string if it has none. */
  default String getRemoteAddress() {
    return "";
  }
}
