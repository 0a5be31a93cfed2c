package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * COUNT_TIMERS: asks for a {@link Page} of the {@link TimerCount}s that overlap a range of due
 * times, in ascending order.
 *
 * @param isExact whether the counts omit the timers outside the range, for which the broker reads
 *     the buckets at its ends. A broker before version 0.3 ignores it
 */
public record CountTimersRequest(long fromMs, long toMs, Cursor cursor, boolean isExact)
    implements Encodable {
  public CountTimersRequest(long fromMs, long toMs, Cursor cursor) {
    this(fromMs, toMs, cursor, /* isExact= */ false);
  }

  public static CountTimersRequest decode(ByteBuf source) {
    return new CountTimersRequest(
        source.readLong(),
        source.readLong(),
        Cursor.decode(source),
        source.isReadable() && source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(fromMs).writeLong(toMs);
    cursor.encode(target);
    target.writeBoolean(isExact);
  }
}
