package io.pomelo.controller.placement;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.controller.placement.QueueIdAllocator.Allocation;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.CreateTopicRequest;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.LayoutChange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Places queues as release 0.3.0 does, until the metadata has shards and {@link ShardPlacer} takes
 * over. Only commands of that release split or move. A method that throws has changed nothing.
 *
 * <p>A topic with at least one queue per group is <i>co-located</i>: it follows the current owners
 * of the routing hashes, so a key maps to the same group in all such topics, in every metadata
 * version. Queues that do not divide evenly among the groups start at a group that rotates with the
 * topic id, so that small topics do not all load the first group.
 */
public final class QueuePlacer implements Encodable {
  static final int DEFAULT_QUEUES_PER_GROUP = 8;

  private final QueueIdAllocator allocator;
  private final Set<Integer> colocatedTopicIds;

  /** Differs from the topology's hash ranges while moves are pending. */
  private List<HashShare> owners;

  public QueuePlacer(List<GroupMetadata> groups) {
    this(new QueueIdAllocator(new GroupBudgets()), List.of(), HashShare.listTargets(groups));
  }

  private QueuePlacer(
      QueueIdAllocator allocator, List<Integer> colocatedTopicIds, List<HashShare> owners) {
    this.allocator = allocator;
    this.colocatedTopicIds = new TreeSet<>(colocatedTopicIds);
    this.owners = owners;
  }

  public static QueuePlacer decode(ByteBuf source) {
    return decode(source, new GroupBudgets());
  }

  private static QueuePlacer decode(ByteBuf source, GroupBudgets budgets) {
    return new QueuePlacer(
        QueueIdAllocator.decode(source, budgets),
        Wire.readList(source, Wire::readVarInt),
        Wire.readList(source, HashShare::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    allocator.encode(target);
    Wire.writeList(target, colocatedTopicIds, Wire::writeVarInt);
    Wire.writeList(target, owners);
  }

  public GroupBudgets getBudgets() {
    return allocator.getBudgets();
  }

  QueueIdAllocator getAllocator() {
    return allocator;
  }

  Set<Integer> getColocatedTopicIds() {
    return colocatedTopicIds;
  }

  List<HashShare> getOwners() {
    return owners;
  }

  /** Returns a copy, on which a change can be tried without taking effect. */
  public QueuePlacer createCopy() {
    ByteBuf state = Unpooled.buffer();
    encode(state);
    return decode(state, getBudgets());
  }

  /** Returns the ranges of a new topic. */
  public List<QueueRange> placeQueues(
      int topicId, int requestedQueueCount, ClusterMetadata metadata) {
    List<HashShare> targets = HashShare.listTargets(metadata.getGroups());
    int queueCount = resolveQueueCount(requestedQueueCount, targets.size());
    boolean isColocated = queueCount >= targets.size();
    List<HashShare> shares = isColocated ? owners : targets;
    int[] counts =
        shares.equals(targets)
            ? divideEvenly(queueCount, shares.size(), topicId)
            : HashShare.divideQueues(shares, queueCount);
    Allocation allocation = allocator.beginAllocation(metadata);
    List<QueueRange> ranges = new ArrayList<>();
    for (int index = 0; index < counts.length; index++) {
      if (counts[index] > 0) {
        HashShare share = shares.get(index);
        ranges.add(
            allocation.allocateRange(
                isColocated
                    ? share
                    : new HashShare(
                        share.groupId(), HashRange.ALL.getPart(ranges.size(), queueCount)),
                counts[index]));
      }
    }
    allocation.commitIds();
    if (isColocated) {
      colocatedTopicIds.add(topicId);
    }
    return ranges;
  }

  /** Infers the effect of the lost changes between two versions. */
  public void adoptMetadata(ClusterMetadata older, ClusterMetadata newer) {
    List<HashShare> targets = HashShare.listTargets(newer.getGroups());
    owners =
        newer.listTopics().stream()
            .filter(topic -> colocatedTopicIds.contains(topic.topicId()))
            .findFirst()
            .map(topic -> HashShare.coverRanges(topic.queueRanges()))
            .orElse(targets);
    List<Integer> topicIds =
        newer
            .streamTopics()
            .filter(
                topic ->
                    colocatedTopicIds.contains(topic.topicId())
                        || (topic.layoutVersion() > older.getVersion()
                            && topic.getQueueCount() >= targets.size()))
            .map(TopicMetadata::topicId)
            .toList();
    colocatedTopicIds.clear();
    colocatedTopicIds.addAll(topicIds);
    allocator.skipLostIds(older.getVersion(), newer);
  }

  /** Makes all topics with a queue per group co-located, and returns whether any was not yet. */
  public boolean colocateTopics(ClusterMetadata metadata) {
    int groupCount = HashShare.listTargets(metadata.getGroups()).size();
    return colocatedTopicIds.addAll(
        metadata
            .streamTopics()
            .filter(topic -> topic.getQueueCount() >= groupCount)
            .map(TopicMetadata::topicId)
            .toList());
  }

  public void removeTopic(int topicId) {
    colocatedTopicIds.remove(topicId);
  }

  /**
   * Returns the change that gives {@code topic} a higher queue count. Every key stays in its group;
   * a topic that becomes co-located is moved afterward.
   */
  public LayoutChange splitQueues(TopicMetadata topic, int queueCount, ClusterMetadata metadata) {
    int groupCount = HashShare.listTargets(metadata.getGroups()).size();
    checkQueueCount(queueCount, groupCount);
    List<HashShare> shares = HashShare.coverRanges(topic.queueRanges());
    int[] counts = HashShare.divideQueues(shares, queueCount);
    Allocation allocation = allocator.beginAllocation(metadata);
    List<QueueRange> predecessors = new ArrayList<>();
    List<QueueRange> successors = new ArrayList<>();
    for (int index = 0; index < counts.length; index++) {
      HashShare share = shares.get(index);
      List<QueueRange> ranges =
          topic.queueRanges().stream()
              .filter(range -> share.hashRange().contains(range.hashRange().start()))
              .toList();
      if (countQueues(ranges) != counts[index]) {
        predecessors.addAll(ranges);
        successors.add(allocation.allocateRange(share, counts[index]));
      }
    }
    predecessors.forEach(allocation::countSeal);
    allocation.commitIds();
    if (queueCount >= groupCount) {
      colocatedTopicIds.add(topic.topicId());
    }
    return topic.createLayoutChange(metadata.getVersion() + 1, predecessors, successors);
  }

  /** Returns, for each group that must give hashes away, the groups that receive them. */
  public Map<Integer, Set<Integer>> listPendingMoves(ClusterMetadata metadata) {
    MoveTargets targets = new MoveTargets(metadata.getGroups());
    Set<HashShare> colocatedShares = new HashSet<>(owners);
    Map<Integer, Set<Integer>> moves = new TreeMap<>();
    BiConsumer<HashShare, List<HashShare>> moveCollector =
        (source, parts) ->
            parts.forEach(
                part ->
                    moves
                        .computeIfAbsent(source.groupId(), _ -> new TreeSet<>())
                        .add(part.groupId()));
    for (TopicMetadata topic : metadata.listTopics()) {
      for (HashShare share : HashShare.coverRanges(topic.queueRanges())) {
        if (colocatedTopicIds.contains(topic.topicId())) {
          colocatedShares.add(share);
        } else if (!targets.hasGroup(share.groupId())) {
          moveCollector.accept(share, List.of(targets.reassignShare(share, topic.topicId())));
        }
      }
    }
    colocatedShares.stream()
        .filter(share -> !targets.containsShare(share))
        .forEach(share -> moveCollector.accept(share, targets.divideShare(share)));
    return moves;
  }

  /**
   * Returns the changes that move all misplaced hashes of one group, in all topics at once.
   *
   * @param rebalanceVersion the version that set the groups' hash ranges
   */
  public List<LayoutChange> moveQueues(
      int groupId, long rebalanceVersion, ClusterMetadata metadata) {
    MoveTargets targets = new MoveTargets(metadata.getGroups());
    List<TopicMetadata> topics = metadata.listTopics();
    Allocation allocation = allocator.beginAllocation(metadata);
    List<LayoutChange> changes = new ArrayList<>();
    for (TopicMetadata topic : topics) {
      List<QueueRange> predecessors = selectMovedRanges(topic, groupId, rebalanceVersion, targets);
      if (!predecessors.isEmpty()) {
        predecessors.forEach(allocation::countSeal);
        changes.add(
            topic.createLayoutChange(
                metadata.getVersion() + 1,
                predecessors,
                allocateSuccessors(topic.topicId(), predecessors, targets, allocation)));
      }
    }
    allocation.commitIds();
    owners =
        HashShare.mergeAdjacent(
            owners.stream()
                .flatMap(
                    share ->
                        (share.groupId() == groupId ? targets.divideShare(share) : List.of(share))
                            .stream())
                .toList());
    return changes;
  }

  /**
   * Ranges from before this rebalance are replaced even if they stay, which merges them. Otherwise
   * each rebalance would add a range for each group, permanently.
   */
  private List<QueueRange> selectMovedRanges(
      TopicMetadata topic, int groupId, long rebalanceVersion, MoveTargets targets) {
    List<QueueRange> ranges =
        topic.queueRanges().stream().filter(range -> range.groupId() == groupId).toList();
    Predicate<QueueRange> isMisplaced =
        colocatedTopicIds.contains(topic.topicId())
            ? range -> !targets.containsShare(new HashShare(groupId, range.hashRange()))
            : _ -> !targets.hasGroup(groupId);
    return ranges.stream().noneMatch(isMisplaced)
        ? List.of()
        : ranges.stream()
            .filter(isMisplaced.or(range -> range.openedVersion() < rebalanceVersion))
            .toList();
  }

  private List<QueueRange> allocateSuccessors(
      int topicId, List<QueueRange> predecessors, MoveTargets targets, Allocation allocation) {
    List<HashShare> parts = new ArrayList<>();
    for (HashShare share : HashShare.coverRanges(predecessors)) {
      parts.addAll(
          colocatedTopicIds.contains(topicId)
              ? targets.divideShare(share)
              : List.of(targets.reassignShare(share, topicId)));
    }
    int[] counts = HashShare.divideQueues(parts, countQueues(predecessors));
    return IntStream.range(0, counts.length)
        .mapToObj(index -> allocation.allocateRange(parts.get(index), counts[index]))
        .toList();
  }

  /** Returns the count that a request means, or throws LIMIT_EXCEEDED. */
  static int resolveQueueCount(int requestedCount, int groupCount) {
    int queueCount =
        requestedCount == CreateTopicRequest.DEFAULT_QUEUE_COUNT
            ? DEFAULT_QUEUES_PER_GROUP * groupCount
            : requestedCount;
    checkQueueCount(queueCount, groupCount);
    return queueCount;
  }

  static int[] divideEvenly(int queueCount, int groupCount, int topicId) {
    return IntStream.range(0, groupCount)
        .map(
            index ->
                queueCount / groupCount
                    + (Math.floorMod(index - topicId, groupCount) < queueCount % groupCount
                        ? 1
                        : 0))
        .toArray();
  }

  private static int countQueues(List<QueueRange> ranges) {
    return ranges.stream().mapToInt(QueueRange::queueCount).sum();
  }

  private static void checkQueueCount(int queueCount, int groupCount) {
    Limits.checkLimit(
        "queue count",
        queueCount,
        (long) QueueIdAllocator.MAX_TOPIC_QUEUES_PER_GROUP * groupCount,
        "queues");
  }
}
