package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * Queues of one topic in one group that have consecutive ids and divide {@code hashRange} equally.
 * Placement is stored in this form, so that its size does not depend on the queue count.
 *
 * @param firstIndex the {@link QueueMetadata#index} of the first queue, which identifies the range
 *     in its topic
 * @param firstOrdinal the {@link QueueMetadata#ordinal} of the first queue
 * @param openedVersion the metadata version that a broker needs to accept messages for these queues
 * @param sealedVersion the version that replaced them with successors, or {@link #NOT_SEALED}
 */
public record QueueRange(
    int groupId,
    int firstQueueId,
    int queueCount,
    HashRange hashRange,
    int firstIndex,
    int firstOrdinal,
    long openedVersion,
    long sealedVersion)
    implements Encodable {
  public static final long NOT_SEALED = 0;

  public QueueRange {
    if (queueCount < 1 || queueCount > hashRange.getWidth()) {
      throw Wire.newMalformedException(queueCount + " queues cannot divide " + hashRange);
    }
  }

  /** Creates a range that gets its indexes and its version when a topic opens it. */
  public QueueRange(int groupId, int firstQueueId, int queueCount, HashRange hashRange) {
    this(groupId, firstQueueId, queueCount, hashRange, 0, 0, 0, NOT_SEALED);
  }

  public static QueueRange decode(ByteBuf source) {
    return new QueueRange(
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        HashRange.decode(source),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, groupId);
    Wire.writeVarInt(target, firstQueueId);
    Wire.writeVarInt(target, queueCount);
    hashRange.encode(target);
    Wire.writeVarInt(target, firstIndex);
    Wire.writeVarInt(target, firstOrdinal);
    Wire.writeVarLong(target, openedVersion);
    Wire.writeVarLong(target, sealedVersion);
  }

  /** Returns whether the queues refuse sends. Their timers and open transactions still publish. */
  public boolean isSealed() {
    return sealedVersion != NOT_SEALED;
  }

  /** Returns the id that follows the last queue's. */
  public int getEndQueueId() {
    return firstQueueId + queueCount;
  }

  /** Returns the id of the queue that owns a 64-bit key hash that routes to this range. */
  public int getQueueId(long keyHash) {
    return firstQueueId + hashRange.getPartIndex(KeyHash.getRoutingHash(keyHash), queueCount);
  }

  QueueMetadata getQueue(int partIndex) {
    return new QueueMetadata(
        firstIndex + partIndex,
        groupId,
        firstQueueId + partIndex,
        hashRange.getPart(partIndex, queueCount),
        firstOrdinal + partIndex,
        openedVersion,
        isSealed());
  }

  /** Adds the queues that own any of {@code hashes} to {@code target}. */
  void collectQueues(HashRange hashes, List<QueueMetadata> target) {
    HashRange overlap = hashRange.findOverlap(hashes);
    if (overlap != null) {
      int lastIndex = hashRange.getPartIndex(overlap.end() - 1, queueCount);
      for (int index = hashRange.getPartIndex(overlap.start(), queueCount);
          index <= lastIndex;
          index++) {
        target.add(getQueue(index));
      }
    }
  }

  QueueRange openAt(long version, int index, int ordinal) {
    return new QueueRange(
        groupId, firstQueueId, queueCount, hashRange, index, ordinal, version, NOT_SEALED);
  }

  QueueRange sealAt(long version) {
    return new QueueRange(
        groupId,
        firstQueueId,
        queueCount,
        hashRange,
        firstIndex,
        firstOrdinal,
        openedVersion,
        version);
  }
}
