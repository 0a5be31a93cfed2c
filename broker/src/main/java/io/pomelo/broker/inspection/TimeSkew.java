package io.pomelo.broker.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * Bounds the skewed records of one topic: those whose own time is far from the time at which the
 * group stored them.
 *
 * @param maxAheadMs the most by which a record's time follows its storage and its due time
 * @param maxBehindMs the most by which a record's time precedes its storage
 * @param latestTimeMs the latest own time of a skewed record
 * @param lastPosition no skewed record is above this log position
 */
record TimeSkew(
    int topicId, long maxAheadMs, long maxBehindMs, long latestTimeMs, long lastPosition)
    implements Encodable {
  static final TimeSkew NONE = new TimeSkew(0, 0, 0, 0, 0);

  static TimeSkew decode(ByteBuf source) {
    return new TimeSkew(
        source.readInt(),
        source.readLong(),
        source.readLong(),
        source.readLong(),
        source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target
        .writeInt(topicId)
        .writeLong(maxAheadMs)
        .writeLong(maxBehindMs)
        .writeLong(latestTimeMs)
        .writeLong(lastPosition);
  }

  TimeSkew withLastPosition(long position) {
    return new TimeSkew(topicId, maxAheadMs, maxBehindMs, latestTimeMs, position);
  }

  TimeSkew mergeWith(TimeSkew other) {
    return new TimeSkew(
        topicId,
        Math.max(maxAheadMs, other.maxAheadMs),
        Math.max(maxBehindMs, other.maxBehindMs),
        Math.max(latestTimeMs, other.latestTimeMs),
        Math.max(lastPosition, other.lastPosition));
  }
}
