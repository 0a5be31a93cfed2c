package io.pomelo.controller;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Allocates queue ids, and enforces the limits on queues. */
final class QueueIdAllocator implements Encodable {
  /** Counts open queues only, so that retention never delays a split or a move. */
  static final int MAX_QUEUES_PER_GROUP = 400_000;

  /** Bounds the work of one command that creates, subscribes to or deletes a topic. */
  static final int MAX_TOPIC_QUEUES_PER_GROUP = 100_000;

  /**
   * Queue ids are never reused, and each one, live or deleted, costs every replica about 100 bytes.
   */
  static final int MAX_QUEUE_IDS_PER_GROUP = 2_000_000;

  /** Together with {@link MetadataCatalog#MAX_TOPICS}, keeps a full metadata image below 10 MiB. */
  private static final int MAX_QUEUE_RANGES = 200_000;

  private final Map<Integer, Integer> nextQueueIdsByGroup = new TreeMap<>();

  /** Its counts spare the next change a visit to every range, as when many topics are created. */
  private @Nullable Allocation lastCommitted;

  static QueueIdAllocator decode(ByteBuf source) {
    QueueIdAllocator allocator = new QueueIdAllocator();
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      allocator.nextQueueIdsByGroup.put(Wire.readVarInt(source), Wire.readVarInt(source));
    }
    return allocator;
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, nextQueueIdsByGroup.size());
    nextQueueIdsByGroup.forEach(
        (groupId, nextQueueId) -> {
          Wire.writeVarInt(target, groupId);
          Wire.writeVarInt(target, nextQueueId);
        });
  }

  /** Starts the allocations of the change that makes the version after {@code metadata}. */
  Allocation beginAllocation(ClusterMetadata metadata) {
    return new Allocation(metadata);
  }

  /** Uses no id before {@link #commitIds}, so that a refused change has no effect. */
  final class Allocation {
    private final Map<Integer, Integer> nextQueueIds = new TreeMap<>(nextQueueIdsByGroup);
    private final Map<Integer, Integer> openCountsByGroup = new HashMap<>();
    private final long resultVersion;
    private int rangeCount;

    private Allocation(ClusterMetadata metadata) {
      resultVersion = metadata.getVersion() + 1;
      if (lastCommitted != null && lastCommitted.resultVersion == metadata.getVersion()) {
        openCountsByGroup.putAll(lastCommitted.openCountsByGroup);
        rangeCount = lastCommitted.rangeCount;
        return;
      }
      for (TopicMetadata topic : metadata.listTopics()) {
        topic.queueRanges().forEach(this::countOpenRange);
        rangeCount += topic.sealedRanges().size();
      }
    }

    QueueRange allocateRange(HashShare share, int queueCount) {
      QueueRange range =
          new QueueRange(
              share.groupId(),
              nextQueueIds.getOrDefault(share.groupId(), 0),
              queueCount,
              share.hashRange());
      nextQueueIds.put(share.groupId(), range.getEndQueueId());
      countOpenRange(range);
      return range;
    }

    void countSeal(QueueRange range) {
      openCountsByGroup.merge(range.groupId(), -range.queueCount(), Integer::sum);
    }

    /** Marks the allocated ids as used, or throws LIMIT_EXCEEDED. */
    void commitIds() {
      Limits.checkLimit(
          "count of open and sealed queue ranges in all topics",
          rangeCount,
          MAX_QUEUE_RANGES,
          "ranges");
      nextQueueIds.forEach(
          (groupId, nextQueueId) -> {
            Limits.checkLimit(
                "total queue count of group " + groupId,
                openCountsByGroup.getOrDefault(groupId, 0),
                MAX_QUEUES_PER_GROUP,
                "queues");
            Limits.checkLimit(
                "count of queues ever created in group " + groupId,
                nextQueueId,
                MAX_QUEUE_IDS_PER_GROUP,
                "queues");
          });
      nextQueueIdsByGroup.putAll(nextQueueIds);
      lastCommitted = this;
    }

    private void countOpenRange(QueueRange range) {
      openCountsByGroup.merge(range.groupId(), range.queueCount(), Integer::sum);
      rangeCount++;
    }
  }
}
