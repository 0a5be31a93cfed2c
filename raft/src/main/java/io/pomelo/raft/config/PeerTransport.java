package io.pomelo.raft.config;

import io.netty.buffer.ByteBuf;

/** Sends a replica's messages to the other replicas of its group. Used on the replica thread. */
@FunctionalInterface
public interface PeerTransport {
  /**
   * Sends {@code message} without blocking, and takes ownership of it. The buffer may be a
   * composite that shares memory with the log, so the transport must not modify its content.
   * Messages may be dropped. Reordering is safe, but causes retransmissions.
   */
  void send(int nodeId, ByteBuf message);
}
