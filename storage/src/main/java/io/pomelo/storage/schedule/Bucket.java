package io.pomelo.storage.schedule;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.Arrays;

/** The replicated summary of one range of due times: one second if fine, 1,000 if coarse. */
final class Bucket implements Encodable {
  static final int FINE_WIDTH_MS = 1000;
  static final int COARSE_WIDTH_MS = 1000 * FINE_WIDTH_MS;

  /** Most coarse buckets are small, so only the timers beyond this many are counted by second. */
  private static final int SECOND_COUNT_THRESHOLD = 100_000;

  private final long startMs;
  private final boolean isCoarse;
  private final int queueId;
  private long pendingCount;
  private long lowestPosition = Long.MAX_VALUE;
  private long replayOffset;
  private long drainedAtMs;
  private int[] countsBySecond = {};

  Bucket(long startMs, boolean isCoarse, int queueId, long replayOffset) {
    this.startMs = startMs;
    this.isCoarse = isCoarse;
    this.queueId = queueId;
    this.replayOffset = replayOffset;
  }

  static long computeStartMs(long dueMs, int widthMs) {
    return dueMs - dueMs % widthMs;
  }

  static Bucket decode(ByteBuf source) {
    Bucket bucket =
        new Bucket(source.readLong(), source.readBoolean(), source.readInt(), source.readLong());
    bucket.pendingCount = source.readLong();
    bucket.lowestPosition = source.readLong();
    bucket.drainedAtMs = source.readLong();
    bucket.countsBySecond = new int[Wire.readCount(source)];
    Arrays.setAll(bucket.countsBySecond, _ -> source.readInt());
    return bucket;
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(startMs).writeBoolean(isCoarse).writeInt(queueId).writeLong(replayOffset);
    target.writeLong(pendingCount).writeLong(lowestPosition).writeLong(drainedAtMs);
    Wire.writeVarInt(target, countsBySecond.length);
    for (int count : countsBySecond) {
      target.writeInt(count);
    }
  }

  long getStartMs() {
    return startMs;
  }

  long getEndMs() {
    return startMs + (isCoarse ? COARSE_WIDTH_MS : FINE_WIDTH_MS);
  }

  boolean isCoarse() {
    return isCoarse;
  }

  /** Returns the id of the bucket's schedule queue. */
  int getQueueId() {
    return queueId;
  }

  /** Returns the count of timers that firing has not reached, cancelled ones included. */
  long getPendingCount() {
    return pendingCount;
  }

  long getLowestPosition() {
    return lowestPosition;
  }

  /** Returns the offset below which all events have been fired (fine) or split off (coarse). */
  long getReplayOffset() {
    return replayOffset;
  }

  void setReplayOffset(long replayOffset) {
    this.replayOffset = replayOffset;
  }

  long getDrainedAtMs() {
    return drainedAtMs;
  }

  int toRelativeMs(long dueMs) {
    return (int) (dueMs - startMs);
  }

  long countTimersInSecond(long dueMs) {
    if (!isCoarse) {
      return pendingCount;
    }
    return countsBySecond.length == 0 ? 0 : countsBySecond[toRelativeMs(dueMs) / FINE_WIDTH_MS];
  }

  void addTimer(long dueMs, long position) {
    pendingCount++;
    lowestPosition = Math.min(lowestPosition, position);
    if (isCoarse && pendingCount > SECOND_COUNT_THRESHOLD) {
      if (countsBySecond.length == 0) {
        countsBySecond = new int[COARSE_WIDTH_MS / FINE_WIDTH_MS];
      }
      countsBySecond[toRelativeMs(dueMs) / FINE_WIDTH_MS]++;
    }
  }

  void removeTimers(int count) {
    pendingCount -= count;
  }

  void markDrained(long endOffset, long nowMs) {
    lowestPosition = Long.MAX_VALUE;
    replayOffset = endOffset;
    drainedAtMs = nowMs;
  }
}
