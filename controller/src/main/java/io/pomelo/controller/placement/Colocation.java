package io.pomelo.controller.placement;

import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.LayoutEditor;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.Shard;
import io.pomelo.protocol.metadata.ShardMove;
import io.pomelo.protocol.metadata.ShardTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Where the queues of co-located topics must begin and end, for one state of the shards.
 *
 * <p>A <i>segment</i> is a shard that is to move, or else a run of adjacent shards that stay in one
 * group. No queue may span two segments. Ignoring the boundaries inside a segment keeps the queue
 * count of a topic close to the requested one.
 */
final class Colocation {
  private final ShardTable shards;
  private final NavigableMap<Long, Shard> shardsByStart = new TreeMap<>();
  private final NavigableSet<Long> segmentStarts = new TreeSet<>();

  Colocation(ShardTable shards) {
    this.shards = shards;
    Shard previous = null;
    for (Shard shard : shards.listColocatedShards()) {
      shardsByStart.put(shard.hashRange().start(), shard);
      if (previous == null
          || previous.groupId() != shard.groupId()
          || !isSettled(previous)
          || !isSettled(shard)) {
        segmentStarts.add(shard.hashRange().start());
      }
      previous = shard;
    }
  }

  /** Returns whether {@code shard} is neither moving nor planned to move. */
  boolean isSettled(Shard shard) {
    ShardMove move = shards.findMoveOfShard(shard.shardId());
    return shard.plannedGroupId() == shard.groupId() && (move == null || !move.isPending());
  }

  NavigableSet<Long> getSegmentStarts() {
    return segmentStarts;
  }

  List<HashShare> listSegments() {
    return segmentStarts.stream()
        .map(
            start ->
                new HashShare(
                    getShard(start).groupId(),
                    new HashRange(
                        start,
                        Objects.requireNonNullElse(
                            segmentStarts.higher(start), HashRange.ALL.end()))))
        .toList();
  }

  /** Returns the co-located shard that contains {@code routingHash}. */
  Shard getShard(long routingHash) {
    return shardsByStart.floorEntry(routingHash).getValue();
  }

  /**
   * Splits the queues of a co-located topic at the segments' boundaries, and puts each range into
   * the shard of its hashes. A range in another group gets a shard of its own instead, which is
   * planned to move there. No move may be pending.
   */
  void alignTopic(
      LayoutEditor editor, String name, LayoutEditor.QueueIdSource ids, int formatVersion) {
    editor.splitQueues(name, segmentStarts, ids);
    if (formatVersion >= FormatVersion.V5) {
      // Children of equal width share a range, which this call cuts without opening a queue.
      editor.splitQueues(name, segmentStarts, ids);
    }
    editor.assignRanges(
        name,
        range -> {
          Shard shard = getShard(range.hashRange().start());
          return shard.groupId() == range.groupId() ? shard.shardId() : range.shardId();
        });
    Map<List<Integer>, HashRange> misplacedHashes = new LinkedHashMap<>();
    for (QueueRange range : editor.getTopic(name).queueRanges()) {
      Shard shard = getShard(range.hashRange().start());
      if (shard.shardId() != range.shardId()) {
        misplacedHashes.merge(
            List.of(range.shardId(), shard.shardId()), range.hashRange(), HashRange::extendTo);
      }
    }
    misplacedHashes.forEach(
        (shardIds, hashes) -> {
          Shard current = editor.getShards().getShard(shardIds.getFirst());
          int shardId =
              !current.isColocated() && current.hashRange().equals(hashes)
                  ? current.shardId()
                  : editor.detachQueues(name, current.shardId(), hashes);
          editor.planOwner(shardId, shards.getShard(shardIds.getLast()).plannedGroupId());
        });
  }
}
