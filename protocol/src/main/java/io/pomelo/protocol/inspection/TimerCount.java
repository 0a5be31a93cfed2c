package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * The number of pending timers that are due from {@code startMs} to just before {@code endMs}.
 * Cancelled ones and those of deleted topics do not count.
 */
public record TimerCount(long startMs, long endMs, long count) implements Encodable {
  public static TimerCount decode(ByteBuf source) {
    return new TimerCount(source.readLong(), source.readLong(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(startMs).writeLong(endMs).writeLong(count);
  }
}
