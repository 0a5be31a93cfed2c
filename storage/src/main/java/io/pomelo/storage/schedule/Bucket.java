package io.pomelo.storage.schedule;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.Arrays;
import java.util.List;

/**
 * The summary of one range of due times. All but its live count and highest position is replicated.
 */
final class Bucket implements Encodable {
  private static final List<BucketKind> KINDS_BY_CODE = List.of(BucketKind.values());

  /** Most coarse buckets are small, so only the timers beyond this many are counted by second. */
  private static final int SECOND_COUNT_THRESHOLD = 100_000;

  private final long startMs;
  private final int widthMs;
  private final BucketKind kind;
  private final int queueId;
  private long pendingCount;
  private long lowestPosition = Long.MAX_VALUE;

  /** An upper bound. It is not stored, so a restored bucket has none until it is drained. */
  private long highestPosition = Long.MIN_VALUE;

  private long replayOffset;
  private long drainedAtMs;

  /** The alias events among those of the pending timers. The table encodes it. */
  private long aliasCount;

  private int[] countsBySecond = {};

  /** Assumes that each cancellation since the latest census names another live timer. */
  private long liveCount;

  /** The part of {@link #liveCount} in hidden queues. Only a census lowers it. */
  private long hiddenCount;

  private boolean needsCensus;

  Bucket(BucketKind kind, long startMs, int widthMs, int queueId, long replayOffset) {
    this.kind = kind;
    this.startMs = startMs;
    this.widthMs = widthMs;
    this.queueId = queueId;
    this.replayOffset = replayOffset;
  }

  static Bucket decode(ByteBuf source) {
    long startMs = source.readLong();
    BucketKind kind = KINDS_BY_CODE.get(source.readUnsignedByte());
    int widthMs = kind.hasVariableWidth() ? source.readInt() : kind.getMaxWidthMs();
    Bucket bucket = new Bucket(kind, startMs, widthMs, source.readInt(), source.readLong());
    bucket.pendingCount = source.readLong();
    bucket.lowestPosition = source.readLong();
    bucket.highestPosition = Long.MAX_VALUE;
    bucket.drainedAtMs = source.readLong();
    bucket.countsBySecond = new int[Wire.readCount(source)];
    Arrays.setAll(bucket.countsBySecond, _ -> source.readInt());
    return bucket;
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(startMs).writeByte(KINDS_BY_CODE.indexOf(kind));
    if (kind.hasVariableWidth()) {
      target.writeInt(widthMs);
    }
    target.writeInt(queueId).writeLong(replayOffset);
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
    return startMs + widthMs;
  }

  BucketKind getKind() {
    return kind;
  }

  boolean needsSplit() {
    return kind.needsSplit();
  }

  /**
   * Returns whether the timers are too few to be counted, or to have their bodies copied, by
   * second.
   */
  boolean isSparse() {
    return kind == BucketKind.WIDE || pendingCount <= SECOND_COUNT_THRESHOLD;
  }

  boolean isDrained() {
    return pendingCount == 0 && !needsSplit();
  }

  /** Returns the id of the bucket's schedule queue. */
  int getQueueId() {
    return queueId;
  }

  /** Returns the count of timers that firing has not reached, cancelled ones included. */
  long getPendingCount() {
    return pendingCount;
  }

  /** Returns the local count of pending timers that are not cancelled and whose queue exists. */
  long getLiveCount() {
    return Math.clamp(liveCount, 0, pendingCount);
  }

  void addLiveCount(long count) {
    liveCount += count;
  }

  long getHiddenCount() {
    return hiddenCount;
  }

  void addHiddenCount(long count) {
    hiddenCount += count;
  }

  /** Returns whether the live count may be wrong. */
  boolean needsCensus() {
    return needsCensus;
  }

  void requireCensus() {
    needsCensus = true;
  }

  /** Returns the unclamped live count, which the result of the census is to replace. */
  long beginCensus() {
    needsCensus = false;
    return liveCount;
  }

  long getLowestPosition() {
    return lowestPosition;
  }

  /** Returns false if no pending timer has its record in the range of positions. */
  boolean mayReferenceRange(long startPosition, long endPosition) {
    return lowestPosition < endPosition && highestPosition >= startPosition;
  }

  /** Returns the offset below which all events have been fired (fine) or split off (coarse). */
  long getReplayOffset() {
    return replayOffset;
  }

  void setReplayOffset(long replayOffset) {
    this.replayOffset = replayOffset;
  }

  long getAliasCount() {
    return aliasCount;
  }

  void addAliasCount(long count) {
    aliasCount += count;
  }

  long getDrainedAtMs() {
    return drainedAtMs;
  }

  int toRelativeMs(long dueMs) {
    return (int) (dueMs - startMs);
  }

  long countTimersInSecond(long dueMs) {
    if (!needsSplit()) {
      return pendingCount;
    }
    return countsBySecond.length == 0 ? 0 : countsBySecond[getSecondIndex(dueMs)];
  }

  void addTimer(long dueMs, long position) {
    pendingCount++;
    liveCount++;
    lowestPosition = Math.min(lowestPosition, position);
    highestPosition = Math.max(highestPosition, position);
    if (kind == BucketKind.COARSE && pendingCount > SECOND_COUNT_THRESHOLD) {
      if (countsBySecond.length == 0) {
        countsBySecond = new int[getSecondIndex(getEndMs())];
      }
      countsBySecond[getSecondIndex(dueMs)]++;
    }
  }

  void removeTimers(int count) {
    pendingCount -= count;
  }

  void markDrained(long endOffset, long nowMs) {
    lowestPosition = Long.MAX_VALUE;
    highestPosition = Long.MIN_VALUE;
    replayOffset = endOffset;
    drainedAtMs = nowMs;
    aliasCount = 0;
    liveCount = 0;
  }

  private int getSecondIndex(long dueMs) {
    return toRelativeMs(dueMs) / BucketKind.FINE.getMaxWidthMs();
  }
}
