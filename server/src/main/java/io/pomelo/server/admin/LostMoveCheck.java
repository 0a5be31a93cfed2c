package io.pomelo.server.admin;

import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GetMetadataRequest;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.metadata.Shard;
import io.pomelo.protocol.metadata.ShardTable;
import io.pomelo.server.support.ConcurrentTasks;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Finds the moves to a group that its backup or its survivor lacks. What such a move has brought is
 * lost with it, although it was acknowledged earlier.
 */
public final class LostMoveCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private LostMoveCheck() {}

  /**
   * Returns the newest shard table of the groups' leaders, or else of any running node. It is empty
   * if all refuse, as the nodes of an excluded group do.
   */
  public static ShardTable fetchShards(ClusterView view) {
    List<NodeMetadata> leaders =
        view.listRaftGroupIds().stream().flatMap(id -> view.findLeader(id).stream()).toList();
    return fetchNewestShards(view, leaders)
        .or(
            () ->
                fetchNewestShards(
                    view, view.reports().keySet().stream().map(view::getNode).toList()))
        .orElse(ShardTable.EMPTY);
  }

  /** Describes what the promotion of {@code survivor} loses of moves. */
  public static Optional<String> describeLoss(
      ClusterView view, SurvivorPromotion.Survivor survivor) {
    List<NodeMetadata> runningNodes = view.reports().keySet().stream().map(view::getNode).toList();
    return describeLoss(
        survivor.groupId(),
        fetchNewestShards(view, List.of(view.getNode(survivor.nodeId()))).orElse(ShardTable.EMPTY),
        fetchNewestShards(view, runningNodes).orElse(ShardTable.EMPTY));
  }

  /** Describes what group {@code groupId} loses if it returns to the state with {@code earlier}. */
  public static Optional<String> describeLoss(int groupId, ShardTable earlier, ShardTable current) {
    List<Integer> shardIds =
        current.shards().stream()
            .filter(shard -> hasArrivedSince(groupId, findOrigin(earlier, shard), shard))
            .map(Shard::shardId)
            .toList();
    return shardIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Group %d may lack the moves that brought it shards %s. Their timers, open transactions and consumer offsets are then lost, and so are the messages that it had copied from their sources, however early they were acknowledged."
                .formatted(groupId, shardIds));
  }

  private static boolean hasArrivedSince(int groupId, @Nullable Shard origin, Shard shard) {
    if (origin == null) {
      return shard.groupId() == groupId && !shard.formerGroupIds().isEmpty();
    }
    return shard.epoch() > origin.epoch()
        && (shard.groupId() == groupId || (hasOwned(groupId, shard) && !hasOwned(groupId, origin)));
  }

  private static boolean hasOwned(int groupId, Shard shard) {
    return shard.groupId() == groupId || shard.formerGroupIds().contains(groupId);
  }

  /** Returns {@code shard} as it is in {@code earlier}, or the one that it was split from. */
  private static @Nullable Shard findOrigin(ShardTable earlier, Shard shard) {
    return Optional.ofNullable(earlier.findShard(shard.shardId()))
        .or(
            () ->
                earlier.shards().stream()
                    .filter(other -> other.topicId() == shard.topicId())
                    .filter(
                        other ->
                            shard
                                .hashRange()
                                .equals(other.hashRange().findOverlap(shard.hashRange())))
                    .findFirst())
        .orElse(null);
  }

  private static Optional<ShardTable> fetchNewestShards(
      ClusterView view, List<NodeMetadata> nodes) {
    Collection<ShardTable> tables = new ConcurrentLinkedQueue<>();
    ConcurrentTasks.tryForEach(
        nodes,
        node -> {
          MetadataUpdate image =
              MetadataUpdate.decode(
                  view.createClient(node)
                      .sendRequest(FrameType.GET_METADATA, new GetMetadataRequest(0), TIMEOUT));
          tables.add(ClusterMetadata.EMPTY.applyUpdate(image).getShards());
        });
    return tables.stream().max(Comparator.comparingLong(ShardTable::version));
  }
}
