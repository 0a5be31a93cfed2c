package io.pomelo.controller;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Places a new topic's queues in groups and allocates their ids.
 *
 * <p>A topic with at least one queue per group divides each group's own hash range, so a key maps
 * to the same group in all such topics. Queues that do not divide evenly among the groups start at
 * a group that rotates with the topic id, so that small topics do not all load the first group.
 */
final class QueuePlacer implements Encodable {
  static final int DEFAULT_QUEUES_PER_GROUP = 8;
  static final int MAX_QUEUES_PER_GROUP = 100_000;

  /** Together with {@link MetadataCatalog#MAX_TOPICS}, keeps a full metadata image below 8 MiB. */
  private static final int MAX_QUEUE_RANGES = 200_000;

  /**
   * Queue ids are never reused, and each one, live or deleted, costs every replica about 100 bytes.
   */
  static final int MAX_QUEUE_IDS_PER_GROUP = 2_000_000;

  private final Map<Integer, Integer> nextQueueIdsByGroup = new TreeMap<>();

  static QueuePlacer decode(ByteBuf source) {
    QueuePlacer placer = new QueuePlacer();
    for (int remaining = Wire.readCount(source); remaining > 0; remaining--) {
      placer.nextQueueIdsByGroup.put(Wire.readVarInt(source), Wire.readVarInt(source));
    }
    return placer;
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

  /** Returns the new topic's ranges, or throws LIMIT_EXCEEDED without allocating any id. */
  List<QueueRange> placeQueues(
      int topicId,
      int requestedQueueCount,
      List<GroupMetadata> groups,
      List<TopicMetadata> existingTopics) {
    int groupCount = groups.size();
    int queueCount =
        requestedQueueCount == CreateTopicRequest.DEFAULT_QUEUE_COUNT
            ? DEFAULT_QUEUES_PER_GROUP * groupCount
            : requestedQueueCount;
    Limits.checkLimit(
        "queue count", queueCount, (long) MAX_QUEUES_PER_GROUP * groupCount, "queues");
    List<QueueRange> ranges = new ArrayList<>();
    for (int i = 0; i < groupCount; i++) {
      boolean hasExtraQueue = Math.floorMod(i - topicId, groupCount) < queueCount % groupCount;
      int groupQueueCount = queueCount / groupCount + (hasExtraQueue ? 1 : 0);
      if (groupQueueCount > 0) {
        GroupMetadata group = groups.get(i);
        HashRange hashRange =
            queueCount >= groupCount
                ? group.hashRange()
                : HashRange.ALL.getPart(ranges.size(), queueCount);
        int firstQueueId = nextQueueIdsByGroup.getOrDefault(group.groupId(), 0);
        ranges.add(new QueueRange(group.groupId(), firstQueueId, groupQueueCount, hashRange));
      }
    }
    checkCapacity(ranges, existingTopics);
    ranges.forEach(range -> nextQueueIdsByGroup.put(range.groupId(), range.getEndQueueId()));
    return ranges;
  }

  private static void checkCapacity(
      List<QueueRange> newRanges, List<TopicMetadata> existingTopics) {
    List<QueueRange> allRanges = new ArrayList<>(newRanges);
    existingTopics.forEach(topic -> allRanges.addAll(topic.queueRanges()));
    Limits.checkLimit(
        "sum over all topics of their group counts", allRanges.size(), MAX_QUEUE_RANGES, "groups");
    Map<Integer, Integer> queueCountsByGroup = new TreeMap<>();
    allRanges.forEach(
        range -> queueCountsByGroup.merge(range.groupId(), range.queueCount(), Integer::sum));
    queueCountsByGroup.forEach(
        (groupId, queueCount) ->
            Limits.checkLimit(
                "total queue count of group " + groupId,
                queueCount,
                MAX_QUEUES_PER_GROUP,
                "queues"));
    for (QueueRange range : newRanges) {
      Limits.checkLimit(
          "count of queues ever created in group " + range.groupId(),
          (long) range.firstQueueId() + range.queueCount(),
          MAX_QUEUE_IDS_PER_GROUP,
          "queues");
    }
  }
}
