package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * A time on a leader's monotonic clock: part of a {@link ClockReading}, and the deadline that
 * precedes the batch in a PRODUCE_BEFORE body.
 *
 * @param clockId identifies the clock, and changes with each term of leadership
 */
public record LeaderTime(long clockId, long nanos) implements Encodable {
  public static final int SIZE = 2 * Long.BYTES;

  public static LeaderTime decode(ByteBuf source) {
    return new LeaderTime(source.readLong(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(clockId).writeLong(nanos);
  }
}
