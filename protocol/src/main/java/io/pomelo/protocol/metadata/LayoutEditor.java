package io.pomelo.protocol.metadata;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects changes to queues, shards and moves, which together make one metadata version. */
public final class LayoutEditor {
  /** Allocates the ids of new queues. */
  @FunctionalInterface
  public interface QueueIdSource {
    /** Returns the first of {@code queueCount} consecutive ids in group {@code groupId}. */
    int allocateIds(int groupId, int queueCount);
  }

  private final ClusterMetadata base;
  private final long version;
  private final Map<String, TopicMetadata> changedTopics = new TreeMap<>();
  private ShardTable shards;

  public LayoutEditor(ClusterMetadata base) {
    this.base = base.getPublished();
    version = base.getVersion() + 1;
    shards = this.base.getShards();
  }

  /** Returns the next version of the metadata. */
  public ClusterMetadata build() {
    return base.changeLayout(List.copyOf(changedTopics.values()), shards);
  }

  /** Returns the shards with the changes so far. */
  public ShardTable getShards() {
    return shards;
  }

  /** Returns the topic {@code name} with the changes so far. */
  public TopicMetadata getTopic(String name) {
    TopicMetadata changed = changedTopics.get(name);
    return changed != null ? changed : base.getTopic(name);
  }

  /** Returns a new list of all topics with the changes so far, by name. */
  public List<TopicMetadata> listTopics() {
    Map<String, TopicMetadata> topics = new TreeMap<>(changedTopics);
    base.streamTopics().forEach(topic -> topics.putIfAbsent(topic.name(), topic));
    return List.copyOf(topics.values());
  }

  public LayoutEditor changeShards(UnaryOperator<ShardTable> change) {
    shards = change.apply(shards);
    return this;
  }

  /** Makes each group's hash range the co-located shard with the group's id. */
  public LayoutEditor enableShards() {
    for (GroupMetadata group : base.getGroups()) {
      if (group.hashRange() != null) {
        shards =
            shards.withShard(
                Shard.createInitial(group.groupId(), group.groupId(), group.hashRange()));
      }
    }
    return this;
  }

  /** Adds a topic, and mappings for those of its ranges whose shards have a pending move. */
  public LayoutEditor createTopic(
      int topicId, String name, TopicConfig config, List<QueueRange> ranges, QueueIdSource ids) {
    TopicMetadata topic = new TopicMetadata(topicId, name, config, version, version, ranges);
    changedTopics.put(name, topic);
    for (ShardMove move : shards.moves()) {
      if (move.isPending() && !move.isGather()) {
        shards = shards.withMove(addMappings(move, List.of(topic), ids));
      }
    }
    return this;
  }

  /** Replaces the open ranges of the topic {@code name}, unless they are equal. */
  public LayoutEditor replaceRanges(String name, List<QueueRange> ranges) {
    TopicMetadata topic = getTopic(name);
    List<QueueRange> sorted =
        ranges.stream()
            .sorted(Comparator.comparingLong(range -> range.hashRange().start()))
            .toList();
    if (!sorted.equals(topic.queueRanges())) {
      changedTopics.put(name, topic.withRanges(version, version, sorted));
    }
    return this;
  }

  /**
   * Splits queues of the topic {@code name}, so that one starts at each of {@code routingHashes}.
   * The first child of a queue keeps its id, index, ordinal and opened version.
   */
  public LayoutEditor splitQueues(
      String name, NavigableSet<Long> routingHashes, QueueIdSource ids) {
    TopicMetadata topic = getTopic(name);
    return replaceRanges(name, splitRanges(topic, topic.queueRanges(), routingHashes, ids));
  }

  /** Splits the sealed queues of the topic {@code name}, so that none has hashes of two groups. */
  public LayoutEditor splitSealedQueues(String name, QueueIdSource ids) {
    TopicMetadata topic = getTopic(name);
    NavigableSet<Long> starts = SealedLayout.listGroupStarts(topic);
    List<QueueRange> ranges = splitRanges(topic, topic.sealedRanges(), starts, ids);
    // Children of equal width share a range, which a second pass cuts without opening a queue.
    ranges = splitRanges(topic, ranges, starts, ids);
    if (!ranges.equals(topic.sealedRanges())) {
      ranges.addAll(topic.queueRanges());
      changedTopics.put(name, topic.withAllRanges(version, version, ranges));
    }
    return this;
  }

  private List<QueueRange> splitRanges(
      TopicMetadata topic,
      List<QueueRange> parentRanges,
      NavigableSet<Long> routingHashes,
      QueueIdSource ids) {
    Numbering numbering = new Numbering(topic);
    List<QueueRange> ranges = new ArrayList<>();
    for (QueueRange range : parentRanges) {
      int nextPart = 0;
      HashRange hashes = range.hashRange();
      Long hash = routingHashes.higher(hashes.start());
      while (hash != null && hash < hashes.end()) {
        int part = hashes.getPartIndex(hash, range.queueCount());
        HashRange parent = hashes.getPart(part, range.queueCount());
        List<Long> starts =
            List.copyOf(routingHashes.subSet(parent.start(), false, parent.end(), false));
        ranges.addAll(range.slice(nextPart, part));
        nextPart = part;
        if (!starts.isEmpty()) {
          nextPart++;
          ranges.add(range.createPart(part, 1, new HashRange(parent.start(), starts.get(0))));

          ranges.addAll(
              QueueRange.coverBoundaries(
                  numbering.openRange(
                      range.groupId(),
                      range,
                      starts.size(),
                      new HashRange(starts.get(0), parent.end()),
                      ids),
                  Stream.concat(starts.stream(), Stream.of(parent.end()))
                      .mapToLong(Long::longValue)
                      .toArray()));
        }
        hash = routingHashes.ceiling(parent.end());
      }
      ranges.addAll(range.slice(nextPart, range.queueCount()));
    }
    return ranges;
  }

  /**
   * Gives {@code part}, which lies at one end of a co-located shard, to a new shard, and returns
   * its id. The new shard has no queues until {@link #assignRanges} gives it some.
   */
  public int splitShard(int shardId, HashRange part) {
    Shard shard = shards.getShard(shardId);
    int partId = shards.nextShardId();
    shards =
        shards
            .withShard(shard.createPart(partId, Shard.COLOCATED, part))
            .withShard(
                shard.createPart(shardId, Shard.COLOCATED, shard.hashRange().removeEnd(part)));
    return partId;
  }

  /**
   * Gives the hashes of a co-located shard from {@code routingHash} on to a new shard, in the
   * topics {@code colocatedNames}, and returns its id. Queues that span the boundary are split.
   */
  public int splitShard(
      int shardId, long routingHash, List<String> colocatedNames, QueueIdSource ids) {
    HashRange upperRange = new HashRange(routingHash, shards.getShard(shardId).hashRange().end());
    int upperId = splitShard(shardId, upperRange);
    for (String name : colocatedNames) {
      splitQueues(name, new TreeSet<>(List.of(routingHash)), ids);
      assignRanges(name, shardId, upperRange, upperId);
    }
    return upperId;
  }

  public LayoutEditor planOwner(int shardId, int groupId) {
    Shard shard = shards.getShard(shardId);
    if (shard.plannedGroupId() != groupId) {
      shards = shards.withShard(shard.withPlannedGroup(groupId));
    }
    return this;
  }

  /**
   * Puts each range of a topic into the shard that {@code shardSelector} returns, which has the
   * same owner. That shard inherits the former owners, and a shard of the topic that becomes empty
   * ends.
   */
  public LayoutEditor assignRanges(String name, ToIntFunction<QueueRange> shardSelector) {
    TopicMetadata topic = getTopic(name);
    List<QueueRange> ranges = new ArrayList<>();
    Set<Integer> leftShardIds = new TreeSet<>();
    for (QueueRange range : topic.queueRanges()) {
      QueueRange assigned = range.withShardId(shardSelector.applyAsInt(range));
      if (assigned.shardId() != range.shardId()) {
        leftShardIds.add(range.shardId());
        Shard shard = shards.getShard(assigned.shardId());
        List<Integer> formerGroupIds = shards.getShard(range.shardId()).formerGroupIds();
        if (!shard.formerGroupIds().containsAll(formerGroupIds)) {
          shards = shards.withShard(shard.withFormerGroups(formerGroupIds));
        }
      }
      ranges.add(assigned);
    }
    ranges.forEach(range -> leftShardIds.remove(range.shardId()));
    for (int shardId : leftShardIds) {
      if (!shards.getShard(shardId).isColocated()) {
        shards = shards.withoutShard(shardId);
      }
    }
    return replaceRanges(name, ranges);
  }

  /** Gives a shard whose owner is lost to {@code groupId}, with new queues for the same hashes. */
  public LayoutEditor recreateShard(int shardId, int groupId, QueueIdSource ids) {
    shards =
        shards.withShard(shards.getShard(shardId).withOwner(groupId).withPlannedGroup(groupId));
    for (TopicMetadata topic : listTopics()) {
      Numbering numbering = new Numbering(topic);
      replaceRanges(
          topic.name(),
          topic.queueRanges().stream()
              .map(
                  range ->
                      range.shardId() == shardId
                          ? numbering.openRange(
                              groupId, range, range.queueCount(), range.hashRange(), ids)
                          : range)
              .toList());
    }
    return this;
  }

  /** Hands out the indexes and ordinals that one topic has not used yet. */
  private final class Numbering {
    private final Map<Integer, Integer> nextOrdinalsByHome = new HashMap<>();
    private int nextIndex;

    Numbering(TopicMetadata topic) {
      UsedNumbers used = topic.getUsedNumbers();
      nextIndex = used.endIndex();
      nextOrdinalsByHome.putAll(used.endOrdinalsByHomeGroupId());
    }

    private int takeOrdinals(QueueRange range) {
      return nextOrdinalsByHome.merge(range.homeGroupId(), range.queueCount(), Integer::sum)
          - range.queueCount();
    }

    /**
     * Opens queues in the shard of {@code origin}, and with its home group. If {@code origin} is
     * sealed, they are of its generation.
     */
    QueueRange openRange(
        int groupId, QueueRange origin, int queueCount, HashRange hashes, QueueIdSource ids) {
      QueueRange range =
          new QueueRange(groupId, ids.allocateIds(groupId, queueCount), queueCount, hashes)
              .withPlacement(origin.shardId(), origin.homeGroupId());
      nextIndex += queueCount;
      return range
          .openAt(
              origin.isSealed() ? origin.openedVersion() : version,
              nextIndex - queueCount,
              takeOrdinals(range))
          .sealAt(origin.sealedVersion());
    }
  }

  /**
   * Gives the queues that a topic has in shard {@code shardId} and inside {@code hashes} to a new
   * shard of that topic alone, and returns its id.
   */
  public int detachQueues(String name, int shardId, HashRange hashes) {
    Shard part =
        shards.getShard(shardId).createPart(shards.nextShardId(), getTopic(name).topicId(), hashes);
    shards = shards.withShard(part.withPlannedGroup(part.groupId()));
    assignRanges(name, shardId, hashes, part.shardId());
    return part.shardId();
  }

  /** Begins the move of a shard. Its id is the next version, so a version begins only one. */
  public LayoutEditor beginMove(int shardId, int targetGroupId, QueueIdSource ids) {
    ShardMove move =
        new ShardMove(
            version,
            shardId,
            shards.getShard(shardId).groupId(),
            targetGroupId,
            ShardMove.State.COPYING,
            List.of(),
            /* isGather= */ false);
    shards = shards.withMove(addMappings(move, listTopics(), ids));
    return this;
  }

  /**
   * Begins to move the sealed queues that group {@code sourceGroupId} has of a shard's hashes to
   * that shard's owner. None of them may have hashes of two groups.
   */
  public LayoutEditor beginGather(int shardId, int sourceGroupId, QueueIdSource ids) {
    int targetGroupId = shards.getShard(shardId).groupId();
    List<QueueMapping> mappings = new ArrayList<>();
    for (TopicMetadata topic : listTopics()) {
      for (QueueRange range : SealedLayout.listMisplacedRanges(topic)) {
        if (range.groupId() == sourceGroupId
            && SealedLayout.getSuccessor(topic, range).shardId() == shardId) {
          mappings.add(
              new QueueMapping(
                  topic.topicId(),
                  topic.name(),
                  range,
                  ids.allocateIds(targetGroupId, range.queueCount())));
        }
      }
    }
    shards =
        shards.withMove(
            new ShardMove(
                version,
                shardId,
                sourceGroupId,
                targetGroupId,
                ShardMove.State.COPYING,
                mappings,
                /* isGather= */ true));
    return this;
  }

  public LayoutEditor cancelMove(long moveId) {
    shards = shards.withMove(getMove(moveId).withState(ShardMove.State.CANCELLING));
    return this;
  }

  /** Makes the target of a pending move the owner, as {@link ClusterMetadata#applyMove} does. */
  public LayoutEditor publishHandover(long moveId) {
    ShardMove move = getMove(moveId);
    moveTopics(move, this::getTopic)
        .forEach(
            (name, topic) ->
                changedTopics.put(name, topic.withRanges(version, version, topic.queueRanges())));
    shards = handOverShard(shards, move);
    return this;
  }

  /** Removes a move: a cancelled one, or one whose handover both groups have applied. */
  public LayoutEditor endMove(long moveId) {
    shards = shards.withoutMove(moveId);
    return this;
  }

  /** Finds a topic by name. */
  @FunctionalInterface
  interface TopicFinder {
    @Nullable TopicMetadata findTopic(String name);
  }

  /** Returns the topics of {@code move} that {@code topics} has, with the target's ranges. */
  static Map<String, TopicMetadata> moveTopics(ShardMove move, TopicFinder topics) {
    Map<String, List<QueueMapping>> mappingsByTopic = new HashMap<>();
    for (QueueMapping mapping : move.mappings()) {
      mappingsByTopic.computeIfAbsent(mapping.topicName(), name -> new ArrayList<>()).add(mapping);
    }
    Map<String, TopicMetadata> moved = new HashMap<>();
    mappingsByTopic.forEach(
        (name, mappings) -> {
          TopicMetadata topic = topics.findTopic(name);
          if (topic != null) {
            moved.put(name, topic.applyMappings(move, mappings));
          }
        });
    return moved;
  }

  /** A gathered queue can have hashes of several shards, which ids of its source must all reach. */
  static ShardTable handOverShard(ShardTable previous, ShardMove move) {
    ShardTable table = previous;
    for (Shard shard : previous.shards()) {
      if (move.isGather() && shard.groupId() == move.targetGroupId()) {
        table = table.withShard(shard.withFormerGroups(List.of(move.sourceGroupId())));
      }
    }
    return table
        .withShard(
            table.getShard(move.shardId()).withHandover(move.sourceGroupId(), move.targetGroupId()))
        .withMove(move.withState(ShardMove.State.HANDED_OVER));
  }

  private ShardMove getMove(long moveId) {
    return Objects.requireNonNull(shards.findMove(moveId), () -> "no move has id " + moveId);
  }

  private void assignRanges(String name, int shardId, HashRange hashes, int newShardId) {
    assignRanges(
        name,
        range ->
            range.shardId() == shardId && hashes.contains(range.hashRange().start())
                ? newShardId
                : range.shardId());
  }

  private static ShardMove addMappings(
      ShardMove move, List<TopicMetadata> topics, QueueIdSource ids) {
    List<QueueMapping> mappings = new ArrayList<>(move.mappings());
    for (TopicMetadata topic : topics) {
      for (QueueRange range : topic.queueRanges()) {
        if (range.shardId() == move.shardId()) {
          mappings.add(
              new QueueMapping(
                  topic.topicId(),
                  topic.name(),
                  range,
                  ids.allocateIds(move.targetGroupId(), range.queueCount())));
        }
      }
    }
    return move.withMappings(mappings);
  }
}
