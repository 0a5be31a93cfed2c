package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;

/**
 * Queues of one topic in one group that have consecutive ids and divide {@code hashRange} equally.
 * Placement is stored in this form, so that its size does not depend on the queue count.
 */
public record QueueRange(int groupId, int firstQueueId, int queueCount, HashRange hashRange)
    implements Encodable {
  public QueueRange {
    if (queueCount < 1 || queueCount > hashRange.end() - hashRange.start()) {
      throw Wire.newMalformedException(queueCount + " queues cannot divide " + hashRange);
    }
  }

  public static QueueRange decode(ByteBuf source) {
    return new QueueRange(
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        HashRange.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, groupId);
    Wire.writeVarInt(target, firstQueueId);
    Wire.writeVarInt(target, queueCount);
    hashRange.encode(target);
  }

  /** Returns the id that follows the last queue's. */
  public int getEndQueueId() {
    return firstQueueId + queueCount;
  }

  /** Returns the id of the queue that owns a 64-bit key hash that routes to this range. */
  public int getQueueId(long keyHash) {
    return firstQueueId + hashRange.getPartIndex(KeyHash.getRoutingHash(keyHash), queueCount);
  }
}
