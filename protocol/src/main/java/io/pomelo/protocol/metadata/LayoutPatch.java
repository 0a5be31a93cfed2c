package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The difference between the shards, groups and open queue ranges of two published versions. Unlike
 * the rest of a {@link MetadataUpdate}, it applies to the first of them only.
 *
 * @param handedOverMoveIds the pending moves that take effect first, so their ranges are not listed
 * @param changedShards the new table's version and next id, with its new or changed entries only
 * @param topologyVersion 0, or the version of the topology that differs only in {@code groups}
 */
public record LayoutPatch(
    List<Long> handedOverMoveIds,
    List<TopicPatch> topics,
    ShardTable changedShards,
    List<Integer> removedShardIds,
    List<Long> removedMoveIds,
    long topologyVersion,
    List<GroupMetadata> groups)
    implements Encodable {

  /** A topic's new versions, and the ranges that replace those with the same hashes. */
  public record TopicPatch(String name, long version, long layoutVersion, List<QueueRange> ranges)
      implements Encodable {
    public static TopicPatch decode(ByteBuf source) {
      return new TopicPatch(
          Wire.readString(source),
          Wire.readVarLong(source),
          Wire.readVarLong(source),
          Wire.readList(source, buffer -> QueueRange.decode(buffer).decodePlacement(buffer)));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeString(target, name);
      Wire.writeVarLong(target, version);
      Wire.writeVarLong(target, layoutVersion);
      Wire.writeList(
          target,
          ranges,
          (buffer, range) -> {
            range.encode(buffer);
            range.encodePlacement(buffer);
          });
    }

    private TopicMetadata applyTo(TopicMetadata topic) {
      if (ranges.isEmpty()) {
        return topic.withRanges(version, layoutVersion, topic.queueRanges());
      }
      NavigableMap<Long, QueueRange> rangesByStart = new TreeMap<>();
      topic.queueRanges().forEach(range -> rangesByStart.put(range.hashRange().start(), range));
      for (QueueRange range : ranges) {
        rangesByStart.subMap(range.hashRange().start(), range.hashRange().end()).clear();
        rangesByStart.put(range.hashRange().start(), range);
      }
      return topic.withRanges(version, layoutVersion, List.copyOf(rangesByStart.values()));
    }
  }

  /** The shards, and those topics that differ from {@code base}. */
  record Layout(TopicTable base, Map<String, TopicMetadata> changedTopics, ShardTable shards) {
    private static Layout handOver(TopicTable base, ShardTable baseShards, List<Long> moveIds) {
      Map<String, TopicMetadata> topics = new HashMap<>();
      ShardTable shards = baseShards;
      for (long moveId : moveIds) {
        ShardMove move = shards.findMove(moveId);
        if (move == null) {
          throw Wire.newMalformedException("a layout patch names the unknown move " + moveId);
        }
        topics.putAll(
            LayoutEditor.moveTopics(
                move, name -> topics.containsKey(name) ? topics.get(name) : base.peekTopic(name)));
        shards = LayoutEditor.handOverShard(shards, move);
      }
      return new Layout(base, topics, shards);
    }

    private @Nullable TopicMetadata findTopic(String name) {
      TopicMetadata changed = changedTopics.get(name);
      return changed != null ? changed : base.peekTopic(name);
    }
  }

  /**
   * Returns the patch for those of {@code changedTopics} in which only open ranges differ from
   * {@code baseTopics}.
   */
  static LayoutPatch compute(
      TopicTable baseTopics,
      ShardTable baseShards,
      List<TopicMetadata> changedTopics,
      ShardTable shards,
      Topology baseTopology,
      Topology topology) {
    List<GroupMetadata> groups = listAdded(baseTopology.groups(), topology.groups());
    boolean hasGroups = topology.equals(replaceGroups(baseTopology, topology.version(), groups));
    List<Long> handedOverMoveIds =
        baseShards.moves().stream()
            .filter(move -> move.isPending() && isHandedOver(move, baseShards, shards))
            .map(ShardMove::moveId)
            .toList();
    Layout base = Layout.handOver(baseTopics, baseShards, handedOverMoveIds);
    List<TopicPatch> topics = new ArrayList<>();
    for (TopicMetadata topic : changedTopics) {
      TopicMetadata previous = base.findTopic(topic.name());
      if (previous != null
          && previous.topicId() == topic.topicId()
          && previous.config().equals(topic.config())
          && previous.sealedRanges().equals(topic.sealedRanges())) {
        topics.add(
            new TopicPatch(
                topic.name(),
                topic.version(),
                topic.layoutVersion(),
                listAdded(previous.queueRanges(), topic.queueRanges())));
      }
    }
    return new LayoutPatch(
        handedOverMoveIds,
        topics,
        new ShardTable(
            shards.version(),
            shards.nextShardId(),
            listAdded(base.shards().shards(), shards.shards()),
            listAdded(base.shards().moves(), shards.moves())),
        listRemovedIds(base.shards().shards(), shards.shards(), Shard::shardId),
        listRemovedIds(base.shards().moves(), shards.moves(), ShardMove::moveId),
        hasGroups ? topology.version() : 0,
        hasGroups ? groups : List.of());
  }

  public static LayoutPatch decode(ByteBuf source) {
    return new LayoutPatch(
        Wire.readList(source, Wire::readVarLong),
        Wire.readList(source, TopicPatch::decode),
        ShardTable.decode(source),
        Wire.readList(source, Wire::readVarInt),
        Wire.readList(source, Wire::readVarLong),
        Wire.readVarLong(source),
        Wire.readList(source, GroupMetadata::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, handedOverMoveIds, Wire::writeVarLong);
    Wire.writeList(target, topics);
    changedShards.encode(target);
    Wire.writeList(target, removedShardIds, Wire::writeVarInt);
    Wire.writeList(target, removedMoveIds, Wire::writeVarLong);
    Wire.writeVarLong(target, topologyVersion);
    Wire.writeList(target, groups);
  }

  Topology applyTo(Topology base) {
    return topologyVersion > base.version() ? replaceGroups(base, topologyVersion, groups) : base;
  }

  /** Returns the new shards, and the topics of {@link #topics}. */
  Layout applyTo(TopicTable baseTopics, ShardTable baseShards) {
    Layout base = Layout.handOver(baseTopics, baseShards, handedOverMoveIds);
    Map<String, TopicMetadata> patchedTopics = new HashMap<>();
    for (TopicPatch patch : topics) {
      TopicMetadata topic = base.findTopic(patch.name());
      if (topic == null) {
        throw Wire.newMalformedException("a layout patch names the unknown topic " + patch.name());
      }
      patchedTopics.put(patch.name(), patch.applyTo(topic));
    }
    return new Layout(
        baseTopics,
        patchedTopics,
        new ShardTable(
            changedShards.version(),
            changedShards.nextShardId(),
            mergeEntries(
                base.shards().shards(), changedShards.shards(), removedShardIds, Shard::shardId),
            mergeEntries(
                base.shards().moves(), changedShards.moves(), removedMoveIds, ShardMove::moveId)));
  }

  private static Topology replaceGroups(Topology base, long version, List<GroupMetadata> groups) {
    return new Topology(
        version,
        base.nodes(),
        mergeEntries(base.groups(), groups, List.of(), GroupMetadata::groupId).stream()
            .sorted(Comparator.comparingInt(GroupMetadata::groupId))
            .toList(),
        base.controllerNodeIds());
  }

  /** A wrong answer only makes the patch larger. */
  private static boolean isHandedOver(ShardMove move, ShardTable base, ShardTable next) {
    Shard shard = next.findShard(move.shardId());
    return shard != null && shard.epoch() > base.getShard(move.shardId()).epoch();
  }

  private static <T> List<T> listAdded(List<T> previous, List<T> next) {
    if (previous.equals(next)) {
      return List.of();
    }
    Set<T> known = Set.copyOf(previous);
    return next.stream().filter(entry -> !known.contains(entry)).toList();
  }

  private static <T, K> List<K> listRemovedIds(List<T> previous, List<T> next, Function<T, K> id) {
    return listAdded(next.stream().map(id).toList(), previous.stream().map(id).toList());
  }

  private static <T, K> List<T> mergeEntries(
      List<T> previous, List<T> changed, List<K> removedIds, Function<T, K> id) {
    Set<K> replacedIds =
        Stream.concat(removedIds.stream(), changed.stream().map(id)).collect(Collectors.toSet());
    return Stream.concat(
            previous.stream().filter(entry -> !replacedIds.contains(id.apply(entry))),
            changed.stream())
        .toList();
  }
}
