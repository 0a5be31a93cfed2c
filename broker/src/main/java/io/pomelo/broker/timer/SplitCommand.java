package io.pomelo.broker.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/** Moves the next events of the wide or coarse bucket at {@code startMs}, if any, to its parts. */
record SplitCommand(long startMs) implements Encodable {

  static SplitCommand decode(ByteBuf source) {
    return new SplitCommand(source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(startMs);
  }
}
