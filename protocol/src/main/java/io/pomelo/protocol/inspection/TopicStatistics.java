package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * A topic's visible, unexpired messages, and the response to DESCRIBE_TOPIC_STATISTICS. A broker
 * group with many queues of the topic derives the values from a sample of them.
 *
 * @param byteCount an estimate from the sizes of the newest messages
 * @param oldestMessageAgeMs the time since the oldest message became visible, or 0
 * @param lagMs the same for the oldest message that some subscription has not acknowledged
 */
public record TopicStatistics(
    long messageCount, long byteCount, long oldestMessageAgeMs, long lagMs) implements Encodable {
  public static final TopicStatistics EMPTY = new TopicStatistics(0, 0, 0, 0);

  public static TopicStatistics decode(ByteBuf source) {
    return new TopicStatistics(
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source));
  }

  /** Returns the statistics of two disjoint sets of queues together. */
  public TopicStatistics mergeWith(TopicStatistics other) {
    return new TopicStatistics(
        messageCount + other.messageCount,
        byteCount + other.byteCount,
        Math.max(oldestMessageAgeMs, other.oldestMessageAgeMs),
        Math.max(lagMs, other.lagMs));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, messageCount);
    Wire.writeVarLong(target, byteCount);
    Wire.writeVarLong(target, oldestMessageAgeMs);
    Wire.writeVarLong(target, lagMs);
  }
}
