package io.pomelo.protocol.move;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * How far the timers of a move's source have been read. In its buckets, those due before {@code
 * fromMs} are done, and so are the events below {@code offset} of the bucket that has the schedule
 * queue {@code queueId} and ends at {@code bucketEndMs}. In its journal, only the offset counts.
 */
public record TimerCursor(long fromMs, long bucketEndMs, int queueId, long offset)
    implements Encodable {
  private static final int NO_QUEUE = -1;

  public static final TimerCursor START = atTime(0);
  public static final TimerCursor END = atTime(Long.MAX_VALUE);

  /** Returns the cursor between two buckets. */
  public static TimerCursor atTime(long fromMs) {
    return new TimerCursor(fromMs, fromMs, NO_QUEUE, 0);
  }

  /** Returns a cursor in a journal. */
  public static TimerCursor atOffset(long offset) {
    return new TimerCursor(0, 0, NO_QUEUE, offset);
  }

  public static TimerCursor decode(ByteBuf source) {
    return new TimerCursor(
        source.readLong(), source.readLong(), source.readInt(), source.readLong());
  }

  public boolean isInBucket() {
    return queueId != NO_QUEUE;
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(fromMs).writeLong(bucketEndMs).writeInt(queueId).writeLong(offset);
  }
}
