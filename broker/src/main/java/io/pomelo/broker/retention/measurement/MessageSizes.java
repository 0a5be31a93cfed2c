package io.pomelo.broker.retention.measurement;

import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * The size of a topic's unexpired messages in this group, from one offset in each queue.
 *
 * @param recordBytes as the records were sent; a lower bound if an index was unreadable
 * @param bytesSinceMove the part of {@code recordBytes} that became visible after a move joined
 *     queues of the topic from different groups; all of it if that does not affect the limit
 * @param diskBytes {@code recordBytes} and an estimate of the index entries
 * @param overheadBytes see {@link QueueMeter}; neither of those includes it
 * @param publishedBytes a counter of what the topic has received; only differences have a meaning
 * @param minOffsetSum the sum of the offsets from which the queues were measured, expired or not
 */
public record MessageSizes(
    long recordBytes,
    long bytesSinceMove,
    long diskBytes,
    long overheadBytes,
    long publishedBytes,
    long minOffsetSum,
    List<QueuePart> parts) {
  /** The messages that one queue contributes. */
  public record QueuePart(
      int queueId, long firstOffset, long firstVisiblePosition, long byteCount) {}

  /** Returns a measurement of only the records of {@code parts}. */
  public static MessageSizes ofParts(List<QueuePart> parts) {
    long byteCount = parts.stream().mapToLong(QueuePart::byteCount).sum();
    return new MessageSizes(byteCount, byteCount, byteCount, 0, 0, 0, parts);
  }

  /** Both measurements extend to the end of each queue, so the shorter part is in both. */
  public long computeOverlapBytes(MessageSizes other) {
    Long2LongHashMap bytesByQueueId = new Long2LongHashMap(0);
    parts.stream()
        .filter(part -> part.byteCount() > 0)
        .forEach(part -> bytesByQueueId.put(part.queueId(), part.byteCount()));
    return other.parts.stream()
        .mapToLong(part -> Math.min(part.byteCount(), bytesByQueueId.get(part.queueId())))
        .sum();
  }
}
