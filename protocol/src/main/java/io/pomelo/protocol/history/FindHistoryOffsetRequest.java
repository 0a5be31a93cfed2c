package io.pomelo.protocol.history;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * FIND_HISTORY_OFFSET: finds, in a queue that the group has handed over, the first message that
 * became visible since {@code timeMs}. The response is its offset as an i64, or the queue's end.
 */
public record FindHistoryOffsetRequest(HistorySource source, long timeMs) implements Encodable {
  public static FindHistoryOffsetRequest decode(ByteBuf source) {
    return new FindHistoryOffsetRequest(HistorySource.decode(source), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    source.encode(target);
    target.writeLong(timeMs);
  }
}
