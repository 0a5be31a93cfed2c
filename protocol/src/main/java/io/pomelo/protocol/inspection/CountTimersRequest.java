package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * COUNT_TIMERS: asks for a {@link Page} of the {@link TimerCount}s that overlap a range of due
 * times, in ascending order. The broker reads no file for it.
 */
public record CountTimersRequest(long fromMs, long toMs, Cursor cursor) implements Encodable {
  public static CountTimersRequest decode(ByteBuf source) {
    return new CountTimersRequest(source.readLong(), source.readLong(), Cursor.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(fromMs).writeLong(toMs);
    cursor.encode(target);
  }
}
