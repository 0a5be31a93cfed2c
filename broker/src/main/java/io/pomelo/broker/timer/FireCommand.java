package io.pomelo.broker.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * Fires the first {@code maxCount} pending timers that are due by {@code throughMs}. It names no
 * timer, so a repeated command, from this leader or the next, cannot fire one twice.
 */
record FireCommand(long throughMs, int maxCount) implements Encodable {

  static FireCommand decode(ByteBuf source) {
    return new FireCommand(source.readLong(), source.readInt());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(throughMs).writeInt(maxCount);
  }
}
