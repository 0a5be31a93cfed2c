package io.pomelo.raft.message;

import io.netty.buffer.ByteBuf;

/** The messages that consist of a header only. */
public enum Notification implements PeerMessage {
  /** Responds to a request whose term is lower than the one in this message's header. */
  STALE_TERM(MessageType.STALE_TERM),

  /** The leader has stepped down, and asks the receiver to start an election without a pre-vote. */
  TIMEOUT_NOW(MessageType.TIMEOUT_NOW),

  /**
   * The leader has stepped down without a successor, so its followers need not wait for a timeout.
   */
  STEPPED_DOWN(MessageType.STEPPED_DOWN);

  private final MessageType type;

  Notification(MessageType type) {
    this.type = type;
  }

  @Override
  public MessageType getType() {
    return type;
  }

  @Override
  public void encode(ByteBuf target) {}
}
