package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * A topic and the placement of its queues.
 *
 * @param topicId never reused, even when a deleted topic's name is
 * @param version the metadata version of the last change to the topic
 * @param layoutVersion the metadata version of the last change to {@code queueRanges}: the version
 *     that a broker needs before it can accept messages routed with them
 * @param queueRanges in ascending hash order; together they contain every routing hash once
 */
public record TopicMetadata(
    int topicId,
    String name,
    TopicConfig config,
    long version,
    long layoutVersion,
    List<QueueRange> queueRanges)
    implements Encodable {
  public TopicMetadata {
    queueRanges = List.copyOf(queueRanges);
    long coveredEnd = 0;
    for (QueueRange range : queueRanges) {
      coveredEnd = range.hashRange().start() == coveredEnd ? range.hashRange().end() : -1;
    }
    if (coveredEnd != KeyHash.ROUTING_HASH_COUNT) {
      throw Wire.newMalformedException("hash ranges of topic '" + name + "' have a gap or overlap");
    }
  }

  public static TopicMetadata decode(ByteBuf source) {
    return new TopicMetadata(
        Wire.readVarInt(source),
        Wire.readString(source),
        TopicConfig.decode(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source),
        Wire.readList(source, QueueRange::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, topicId);
    Wire.writeString(target, name);
    config.encode(target);
    Wire.writeVarLong(target, version);
    Wire.writeVarLong(target, layoutVersion);
    Wire.writeList(target, queueRanges);
  }

  /**
   * Returns the range that owns a 64-bit key hash, without allocating. {@link
   * QueueRange#getQueueId} then gives the queue.
   */
  public QueueRange routeKey(long keyHash) {
    long routingHash = KeyHash.getRoutingHash(keyHash);
    int low = 0;
    int high = queueRanges.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (queueRanges.get(middle).hashRange().end() <= routingHash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return queueRanges.get(low);
  }

  public int getQueueCount() {
    return queueRanges.stream().mapToInt(QueueRange::queueCount).sum();
  }

  /** Returns a new list of all queues, by index. */
  public List<QueueMetadata> listQueues() {
    return expandRanges(range -> true);
  }

  /** Returns a new list of the queues in group {@code groupId}, by index. */
  public List<QueueMetadata> listQueues(int groupId) {
    return expandRanges(range -> range.groupId() == groupId);
  }

  private List<QueueMetadata> expandRanges(Predicate<QueueRange> filter) {
    List<QueueMetadata> queues = new ArrayList<>();
    int firstIndex = 0;
    for (QueueRange range : queueRanges) {
      if (filter.test(range)) {
        for (int i = 0; i < range.queueCount(); i++) {
          HashRange hashRange = range.hashRange().getPart(i, range.queueCount());
          queues.add(
              new QueueMetadata(
                  firstIndex + i, range.groupId(), range.firstQueueId() + i, hashRange));
        }
      }
      firstIndex += range.queueCount();
    }
    return queues;
  }
}
