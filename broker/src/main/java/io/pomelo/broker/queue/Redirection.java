package io.pomelo.broker.queue;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The queues that take over the records of a merged one.
 *
 * @param position a log position at which the targets existed
 * @param targets by hash range; together they have all hashes of the merged queue
 * @param isComplete false while only timers and order keys follow the redirection
 */
record Redirection(long position, HashRange hashRange, List<Target> targets, boolean isComplete)
    implements Encodable {
  /** A queue whose hash range began at {@code startHash}. */
  record Target(int queueId, long startHash) implements Encodable {
    static Target decode(ByteBuf source) {
      return new Target(source.readInt(), Wire.readVarLong(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarLong(target.writeInt(queueId), startHash);
    }
  }

  static Redirection decode(ByteBuf source) {
    return new Redirection(
        source.readLong(),
        HashRange.decode(source),
        Wire.readList(source, Target::decode),
        source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    hashRange.encode(target.writeLong(position));
    Wire.writeList(target, targets);
    target.writeBoolean(isComplete);
  }

  /** A message without a key, or with one outside {@code hashRange}, goes to the first target. */
  int findTargetId(long keyHash) {
    long routingHash = KeyHash.getRoutingHash(keyHash);
    if (keyHash == KeyHash.NO_KEY || !hashRange.contains(routingHash)) {
      return targets.getFirst().queueId();
    }
    int low = 0;
    for (int high = targets.size(); high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (targets.get(middle).startHash() <= routingHash) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return targets.get(low).queueId();
  }

  /** Returns null once no part of any target is in this group. */
  @Nullable TopicMetadata findTopic(QueueTable queues) {
    for (Target target : targets) {
      TopicMetadata topic = queues.findTopic(target.queueId(), position);
      if (topic != null) {
        return topic;
      }
    }
    return null;
  }

  Redirection toComplete() {
    return new Redirection(position, hashRange, targets, true);
  }
}
