package io.pomelo.controller.placement;

import io.pomelo.controller.placement.QueueIdAllocator.Allocation;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.LayoutEditor;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.Shard;
import io.pomelo.protocol.metadata.ShardTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Places topics, splits queues and plans the owners of shards, once the metadata has shards. Each
 * method returns the next metadata version, or throws and changes nothing.
 */
public final class ShardPlacer {
  /** Bounds the shard table, which every change of a move sends to all groups. */
  static final int MAX_SHARDS = 16_384;

  private final QueuePlacer placer;
  private final QueueIdAllocator allocator;
  private final Set<Integer> colocatedTopicIds;

  /** Works on the queue ids and the co-located topics of {@code placer}. */
  public ShardPlacer(QueuePlacer placer) {
    this.placer = placer;
    allocator = placer.getAllocator();
    colocatedTopicIds = placer.getColocatedTopicIds();
  }

  public boolean isColocated(int topicId) {
    return colocatedTopicIds.contains(topicId);
  }

  /**
   * Creates a shard for each hash range that a group owns. Only an unfinished rebalance of release
   * 0.3.0 leaves a group with several, or with queues but none.
   */
  public ClusterMetadata enableShards(ClusterMetadata metadata) {
    LayoutEditor editor = new LayoutEditor(metadata);
    int nextShardId = metadata.getGroups().getLast().groupId() + 1;
    List<Shard> shards = new ArrayList<>();
    Set<Integer> ownerIds = new HashSet<>();
    for (HashShare share : placer.getOwners()) {
      int shardId = ownerIds.add(share.groupId()) ? share.groupId() : nextShardId++;
      shards.add(Shard.createInitial(shardId, share.groupId(), share.hashRange()));
    }
    Map<List<Integer>, Integer> topicShardIds = new HashMap<>();
    for (TopicMetadata topic : metadata.listTopics()) {
      for (QueueRange range : topic.queueRanges()) {
        if (!ownerIds.contains(range.groupId())
            && topicShardIds.putIfAbsent(List.of(topic.topicId(), range.groupId()), nextShardId)
                == null) {
          int groupId = range.groupId();
          shards.add(
              new Shard(
                  nextShardId, topic.topicId(), HashRange.ALL, groupId, 1, groupId, List.of()));
          nextShardId++;
        }
      }
    }
    ShardTable table = new ShardTable(0, nextShardId, shards, List.of());
    editor.changeShards(_ -> table);
    for (TopicMetadata topic : metadata.listTopics()) {
      editor.replaceRanges(
          topic.name(),
          topic.queueRanges().stream()
              .map(
                  range ->
                      range.withShardId(
                          topicShardIds.getOrDefault(
                              List.of(topic.topicId(), range.groupId()), range.groupId())))
              .toList());
    }
    return editor.build();
  }

  /** A small topic's queues join a co-located shard of each of their groups. */
  public ClusterMetadata createTopic(
      ClusterMetadata metadata, int topicId, CreateTopicRequest request) {
    Colocation colocation = new Colocation(metadata.getShards());
    int groupCount = listPlannedOwners(metadata).size();
    int queueCount = QueuePlacer.resolveQueueCount(request.queueCount(), groupCount);
    Allocation allocation = allocator.beginAllocation(metadata);
    List<QueueRange> ranges = new ArrayList<>();
    if (queueCount >= groupCount) {
      List<HashShare> segments = colocation.listSegments();
      boolean isEven =
          IntStream.range(0, segments.size())
              .allMatch(
                  index ->
                      segments
                          .get(index)
                          .hashRange()
                          .equals(HashRange.ALL.getPart(index, segments.size())));
      int[] counts =
          isEven && queueCount >= segments.size()
              ? QueuePlacer.divideEvenly(queueCount, segments.size(), topicId)
              : HashShare.divideQueues(segments, queueCount);
      for (int index = 0; index < counts.length; index++) {
        HashShare segment = segments.get(index);
        ranges.add(
            allocation
                .allocateRange(segment, counts[index])
                .withShardId(colocation.getShard(segment.hashRange().start()).shardId()));
      }
    } else {
      List<Shard> hosts = listHostShards(metadata, colocation);
      int[] counts = QueuePlacer.divideEvenly(queueCount, hosts.size(), topicId);
      for (int index = 0; index < counts.length; index++) {
        if (counts[index] > 0) {
          Shard host = hosts.get(index);
          HashShare share =
              new HashShare(host.groupId(), HashRange.ALL.getPart(ranges.size(), queueCount));
          ranges.add(allocation.allocateRange(share, 1).withShardId(host.shardId()));
        }
      }
    }
    ClusterMetadata next =
        new LayoutEditor(metadata)
            .createTopic(topicId, request.name(), request.config(), ranges, allocation)
            .build();
    allocation.commitIds();
    if (queueCount >= groupCount) {
      colocatedTopicIds.add(topicId);
    }
    return next;
  }

  /** Every key stays in its group; a topic that becomes co-located is aligned afterward. */
  public ClusterMetadata splitQueues(
      ClusterMetadata metadata, TopicMetadata topic, int queueCount) {
    int groupCount = listPlannedOwners(metadata).size();
    boolean isColocated = QueuePlacer.resolveQueueCount(queueCount, groupCount) >= groupCount;
    NavigableSet<Long> starts =
        QueueSplitter.chooseStarts(
            topic,
            isColocated ? new Colocation(metadata.getShards()).getSegmentStarts() : Set.of(),
            queueCount);
    Allocation allocation = allocator.beginAllocation(metadata);
    ClusterMetadata next =
        commitChange(
            new LayoutEditor(metadata).splitQueues(topic.name(), starts, allocation), allocation);
    if (isColocated) {
      colocatedTopicIds.add(topic.topicId());
    }
    return next;
  }

  /** Divides the shards as {@code plan} says, and replaces the planned owner of every shard. */
  public ClusterMetadata applyPlan(
      ClusterMetadata metadata, List<ShardAssignment> plan, int formatVersion) {
    LayoutEditor editor = new LayoutEditor(metadata);
    Allocation allocation = allocator.beginAllocation(metadata);
    List<String> colocatedNames = listColocatedNames(metadata);
    for (Shard shard : metadata.getShards().shards()) {
      editor.planOwner(shard.shardId(), shard.groupId());
    }
    for (ShardAssignment part : plan) {
      if (!part.topicName().isEmpty()
          && !part.keepsShardId()
          && metadata.findTopic(part.topicName()) != null) {
        editor.planOwner(
            editor.detachQueues(part.topicName(), part.shardId(), part.hashRange()),
            part.groupId());
      }
    }
    // Each new part must be at one end of what remains, so both ends approach the part that stays.
    List<ShardAssignment> newParts =
        plan.stream().filter(part -> part.topicName().isEmpty() && !part.keepsShardId()).toList();
    for (List<ShardAssignment> parts : List.of(newParts, newParts.reversed())) {
      for (ShardAssignment part : parts) {
        HashRange rest = editor.getShards().getShard(part.shardId()).hashRange();
        if (part.hashRange().start() == rest.start() || part.hashRange().end() == rest.end()) {
          editor.planOwner(editor.splitShard(part.shardId(), part.hashRange()), part.groupId());
        }
      }
    }
    plan.stream()
        .filter(part -> part.keepsShardId() && editor.getShards().findShard(part.shardId()) != null)
        .forEach(part -> editor.planOwner(part.shardId(), part.groupId()));
    alignTopics(editor, colocatedNames, allocation, formatVersion);
    return commitChange(editor, allocation);
  }

  /** Aligns every co-located topic; see {@link Colocation#alignTopic}. */
  public ClusterMetadata alignTopics(ClusterMetadata metadata, int formatVersion) {
    LayoutEditor editor = new LayoutEditor(metadata);
    Allocation allocation = allocator.beginAllocation(metadata);
    alignTopics(editor, listColocatedNames(metadata), allocation, formatVersion);
    return commitChange(editor, allocation);
  }

  /** Returns whether some co-located topic still has a shard of its own. */
  public boolean hasDetachedQueues(ClusterMetadata metadata) {
    return metadata.getShards().shards().stream()
        .anyMatch(shard -> colocatedTopicIds.contains(shard.topicId()));
  }

  public ClusterMetadata beginMove(ClusterMetadata metadata, Shard shard) {
    Allocation allocation = allocator.beginAllocation(metadata);
    return commitChange(
        new LayoutEditor(metadata).beginMove(shard.shardId(), shard.plannedGroupId(), allocation),
        allocation);
  }

  /** See {@link LayoutEditor#splitSealedQueues}. No sealed queue may be moving. */
  public ClusterMetadata splitSealedQueues(ClusterMetadata metadata) {
    LayoutEditor editor = new LayoutEditor(metadata);
    Allocation allocation = allocator.beginAllocation(metadata);
    metadata.listTopics().forEach(topic -> editor.splitSealedQueues(topic.name(), allocation));
    return commitChange(editor, allocation);
  }

  public ClusterMetadata beginGather(ClusterMetadata metadata, int shardId, int sourceGroupId) {
    Allocation allocation = allocator.beginAllocation(metadata);
    return commitChange(
        new LayoutEditor(metadata).beginGather(shardId, sourceGroupId, allocation), allocation);
  }

  /** Makes all topics with a queue for each active group co-located. */
  public void colocateTopics(ClusterMetadata metadata) {
    long groupCount = metadata.getGroups().stream().filter(GroupMetadata::isActive).count();
    metadata
        .streamTopics()
        .filter(topic -> topic.getQueueCount() >= groupCount)
        .forEach(topic -> colocatedTopicIds.add(topic.topicId()));
  }

  /**
   * Gives each shard of the lost groups to an active one, with new and empty queues. No move may
   * have one of those groups as its target, or as the source before a handover.
   */
  public ClusterMetadata replaceLostShards(ClusterMetadata metadata, List<Integer> lostGroupIds) {
    List<Integer> activeIds =
        metadata.getGroups().stream()
            .filter(GroupMetadata::isActive)
            .map(GroupMetadata::groupId)
            .toList();
    LayoutEditor editor = new LayoutEditor(metadata);
    Allocation allocation = allocator.beginAllocation(metadata);
    for (Shard shard : metadata.getShards().shards()) {
      if (lostGroupIds.contains(shard.groupId())) {
        editor.recreateShard(
            shard.shardId(), activeIds.get(shard.shardId() % activeIds.size()), allocation);
      }
    }
    return commitChange(editor, allocation);
  }

  private static void alignTopics(
      LayoutEditor editor, List<String> names, Allocation allocation, int formatVersion) {
    Colocation colocation = new Colocation(editor.getShards());
    names.forEach(name -> colocation.alignTopic(editor, name, allocation, formatVersion));
  }

  private List<String> listColocatedNames(ClusterMetadata metadata) {
    return metadata.listTopics().stream()
        .filter(topic -> isColocated(topic.topicId()))
        .map(TopicMetadata::name)
        .toList();
  }

  private static ClusterMetadata commitChange(LayoutEditor editor, Allocation allocation) {
    Limits.checkLimit("shard count", editor.getShards().shards().size(), MAX_SHARDS, "shards");
    ClusterMetadata next = editor.build();
    allocation.commitIds(next);
    return next;
  }

  /** Returns the groups that own co-located shards once all moves are complete. */
  private static Set<Integer> listPlannedOwners(ClusterMetadata metadata) {
    return metadata.getShards().shards().stream()
        .filter(Shard::isColocated)
        .map(Shard::plannedGroupId)
        .collect(Collectors.toSet());
  }

  /** Returns a shard for each planned owner, preferably one that the group has already. */
  private static List<Shard> listHostShards(ClusterMetadata metadata, Colocation colocation) {
    Map<Integer, Shard> hostsByGroupId = new TreeMap<>();
    for (Shard shard : metadata.getShards().shards()) {
      if (shard.isColocated()) {
        hostsByGroupId.merge(
            shard.plannedGroupId(),
            shard,
            (first, other) ->
                !colocation.isSettled(first) && colocation.isSettled(other) ? other : first);
      }
    }
    return List.copyOf(hostsByGroupId.values());
  }
}
