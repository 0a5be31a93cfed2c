package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/** What happens when a topic's backlog exceeds its quota. */
public enum BacklogPolicy implements Encodable {
  /** Sends to the topic are refused. No unacknowledged message is ever deleted. */
  REFUSE,

  /**
   * The oldest messages are deleted, acknowledged or not. So are those beyond the topic's retention
   * age or size.
   */
  DROP;

  public static BacklogPolicy decode(ByteBuf source) {
    int code = source.readUnsignedByte();
    return switch (code) {
      case 0 -> REFUSE;
      case 1 -> DROP;
      default -> throw Wire.newMalformedException("unknown backlog policy " + code);
    };
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeBoolean(this == DROP);
  }
}
