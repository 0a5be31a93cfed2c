package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;

/** Where a subscription starts in each queue. The order of the constants is part of the format. */
public enum StartPolicy {
  EARLIEST,
  /** At the messages that follow the subscription's creation. */
  LATEST,
  /** At the messages that became visible since a time before the subscription's creation. */
  AT_TIME,
  /** A RocketMQ client chooses the offset of each queue. */
  CHOSEN_BY_CLIENT;

  /** Returns whether the brokers skip the messages before the start time. */
  public boolean skipsMessages() {
    return this == LATEST || this == AT_TIME;
  }

  static StartPolicy decode(ByteBuf source) {
    int code = source.readUnsignedByte();
    if (code >= values().length) {
      throw Wire.newMalformedException("unknown start policy " + code);
    }
    return values()[code];
  }

  @SuppressWarnings("EnumOrdinal")
  void encode(ByteBuf target) {
    target.writeByte(ordinal());
  }
}
