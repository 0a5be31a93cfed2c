package io.pomelo.controller.placement;

import io.pomelo.protocol.growth.GroupLoad;
import io.pomelo.protocol.growth.RebalancePlan;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.GroupMetadata;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.Shard;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the moves that empty the draining groups and balance the load of the others. It moves load
 * from the busiest group to the idlest until all are near the mean, in whole shards where they fit,
 * and otherwise in few large parts. See journal/shard-placement.md.
 */
public final class RebalancePlanner {
  // All loads are multiples of the active groups' mean.
  private static final double TOLERANCE = 0.1;

  /** Larger parts keep the number of shards proportional to that of the groups. */
  private static final double PREFERRED_MIN_PART = 1.0 / 8;

  private static final double MIN_PART = 1.0 / 64;

  /** The error that a cut may have in order to fall between existing queues. */
  private static final double CUT_TOLERANCE = 0.03;

  /** The relative error that a whole shard may have in order to be preferred to a cut. */
  private static final double WHOLE_SHARD_TOLERANCE = 0.25;

  private static final int MAX_TRANSFERS_PER_GROUP = 32;
  private static final int REPORTED_LOAD_SCALE = 1000;

  /** Hashes of the co-located topics, or the queues of {@link #topicName}, in one current shard. */
  private static final class Piece {
    final Shard shard;
    final String topicName;
    HashRange hashes;
    double load;
    int groupId;

    /**
     * The piece whose shard has these queues, and takes them along; null if it is a shard itself.
     */
    @Nullable Piece host;

    /** The sum over the pieces that have this one as their host. */
    double hostedLoad;

    boolean keepsShardId;

    Piece(Shard shard, String topicName, HashRange hashes, double load, int groupId) {
      this.shard = shard;
      this.topicName = topicName;
      this.hashes = hashes;
      this.load = load;
      this.groupId = groupId;
    }

    int getGroupId() {
      return host == null ? groupId : host.groupId;
    }

    boolean isMoved() {
      return groupId != shard.groupId();
    }
  }

  /** All of {@code piece}, or its hashes at one end. */
  private record Transfer(Piece piece, HashRange hashes, double load) {
    boolean isWhole() {
      return hashes.equals(piece.hashes);
    }
  }

  private final ClusterMetadata metadata;
  private final LoadModel model;
  private final List<Integer> activeGroupIds;
  private final List<TopicMetadata> colocatedTopics = new ArrayList<>();
  private final List<Piece> pieces = new ArrayList<>();
  private final Map<Integer, Double> loadsByGroupId = new TreeMap<>();
  private final Map<Integer, Double> initialLoadsByGroupId;

  private RebalancePlanner(ClusterMetadata metadata, IntPredicate isColocated, LoadModel model) {
    this.metadata = metadata;
    this.model = model;
    activeGroupIds =
        metadata.getGroups().stream()
            .filter(GroupMetadata::isActive)
            .map(GroupMetadata::groupId)
            .toList();
    metadata.getGroups().forEach(group -> loadsByGroupId.put(group.groupId(), 0.0));
    Map<Integer, Piece> hostsByShardId = new HashMap<>();
    for (Shard shard : metadata.getShards().listColocatedShards()) {
      Piece piece = addPiece(shard, "", shard.hashRange(), getLoad(shard, shard.hashRange()));
      piece.keepsShardId = true;
      hostsByShardId.put(shard.shardId(), piece);
    }
    for (TopicMetadata topic : metadata.listTopics()) {
      if (isColocated.test(topic.topicId())) {
        colocatedTopics.add(topic);
      } else {
        addTopicPieces(topic, hostsByShardId);
      }
    }
    initialLoadsByGroupId = new TreeMap<>(loadsByGroupId);
  }

  /** Plans from the current owners. A group that is absent from {@code loads} counts as idle. */
  public static RebalancePlanner createPlan(
      ClusterMetadata metadata, IntPredicate isColocated, Map<Integer, GroupLoad> loads) {
    LoadModel model = new LoadModel(metadata, isColocated, loads);
    RebalancePlanner cautious = new RebalancePlanner(metadata, isColocated, model);
    cautious.balanceGroups(false);
    RebalancePlanner best = cautious;
    if (cautious.getMaxLoad() > 1 + TOLERANCE) {
      RebalancePlanner forced = new RebalancePlanner(metadata, isColocated, model);
      forced.balanceGroups(true);
      best = forced.getMaxLoad() < cautious.getMaxLoad() - CUT_TOLERANCE ? forced : cautious;
    }
    best.divideMovedPieces();
    return best;
  }

  /** Returns the plan in the form that {@link ShardPlacer#applyPlan} takes. */
  public List<ShardAssignment> listAssignments() {
    Set<Integer> changedShardIds =
        listOwnPieces()
            .filter(piece -> piece.topicName.isEmpty() && piece.isMoved())
            .map(piece -> piece.shard.shardId())
            .collect(Collectors.toSet());
    return listOwnPieces()
        .filter(
            piece ->
                piece.topicName.isEmpty()
                    ? changedShardIds.contains(piece.shard.shardId())
                    : piece.isMoved() || !piece.keepsShardId)
        .map(
            piece ->
                new ShardAssignment(
                    piece.shard.shardId(),
                    piece.topicName,
                    piece.hashes,
                    piece.groupId,
                    piece.keepsShardId))
        .toList();
  }

  /** Returns the plan in the form that an operator sees. */
  public RebalancePlan describePlan() {
    return new RebalancePlan(
        listOwnPieces()
            .filter(Piece::isMoved)
            .map(
                piece ->
                    new RebalancePlan.PlannedMove(
                        piece.shard.shardId(),
                        piece.topicName,
                        piece.hashes,
                        piece.shard.groupId(),
                        piece.groupId,
                        roundLoad(piece.load + piece.hostedLoad)))
            .toList(),
        initialLoadsByGroupId.entrySet().stream()
            .map(
                entry ->
                    new RebalancePlan.GroupShare(
                        entry.getKey(),
                        roundLoad(entry.getValue()),
                        roundLoad(getGroupLoad(entry.getKey()))))
            .toList());
  }

  private Stream<Piece> listOwnPieces() {
    return pieces.stream()
        .filter(piece -> piece.host == null)
        .sorted(Comparator.comparingLong(piece -> piece.hashes.start()));
  }

  private void addTopicPieces(TopicMetadata topic, Map<Integer, Piece> hostsByShardId) {
    Map<Integer, HashRange> hashesByShardId = new TreeMap<>();
    topic
        .queueRanges()
        .forEach(
            range ->
                hashesByShardId.merge(range.shardId(), range.hashRange(), HashRange::extendTo));
    hashesByShardId.forEach(
        (shardId, hashes) -> {
          double load =
              activeGroupIds.size()
                  * model.getLoad(new LoadModel.TopicPart(topic.topicId(), shardId));
          Piece host = hostsByShardId.get(shardId);
          Piece piece =
              addPiece(
                  host == null ? metadata.getShards().getShard(shardId) : host.shard,
                  topic.name(),
                  hashes,
                  load);
          piece.host = host;
          piece.keepsShardId = host == null;
          if (host != null) {
            host.hostedLoad += load;
          }
        });
  }

  private Piece addPiece(Shard shard, String topicName, HashRange hashes, double load) {
    Piece piece = new Piece(shard, topicName, hashes, load, shard.groupId());
    pieces.add(piece);
    loadsByGroupId.merge(shard.groupId(), load, Double::sum);
    return piece;
  }

  /**
   * @param mayOverload whether a group with several hot keys may overload another with one of them,
   *     which then has to give other keys away
   */
  private void balanceGroups(boolean mayOverload) {
    pieces.stream()
        .filter(piece -> piece.host == null && !activeGroupIds.contains(piece.groupId))
        .sorted(Comparator.comparingDouble(piece -> -piece.load - piece.hostedLoad))
        .toList()
        .forEach(piece -> applyTransfer(createWholeTransfer(piece), findIdlestGroup()));
    Set<Integer> exhaustedIds = new HashSet<>();
    int overloadsLeft = mayOverload ? activeGroupIds.size() : 0;
    for (int count = 0; count < MAX_TRANSFERS_PER_GROUP * activeGroupIds.size(); count++) {
      int receiverId = findIdlestGroup();
      int donorId =
          activeGroupIds.stream()
              .filter(id -> !exhaustedIds.contains(id))
              .max(Comparator.comparingDouble(this::getGroupLoad))
              .orElse(receiverId);
      double excess = getGroupLoad(donorId) - 1;
      double need = 1 - getGroupLoad(receiverId);
      if (excess <= 0 || Math.max(excess, need) <= TOLERANCE) {
        return;
      }
      double amount =
          Math.min(Math.max(Math.min(excess, need), PREFERRED_MIN_PART), (excess + need) / 2);
      Transfer transfer = findTransfer(donorId, amount, excess + need - MIN_PART);
      if (transfer == null && excess > TOLERANCE && overloadsLeft-- > 0) {
        transfer = findTransfer(donorId, getGroupLoad(donorId) / 2, getGroupLoad(donorId) / 2);
      }
      if (transfer == null) {
        exhaustedIds.add(donorId);
      } else {
        applyTransfer(transfer.isWhole() ? transfer : snapToQueues(transfer), receiverId);
        exhaustedIds.remove(receiverId);
      }
    }
  }

  /** Returns the transfer of at most {@code maxLoad} that comes closest to {@code amount}. */
  private @Nullable Transfer findTransfer(int donorId, double amount, double maxLoad) {
    List<Transfer> transfers = new ArrayList<>();
    for (Piece piece : pieces) {
      if (piece.getGroupId() == donorId) {
        transfers.add(createWholeTransfer(piece));
        if (piece.topicName.isEmpty() && piece.hashes.getWidth() > 1) {
          addCuts(piece, amount, true, transfers);
          addCuts(piece, amount, false, transfers);
        }
      }
    }
    // A cut adds a shard and queues, and a piece that moves anyway adds no data to copy.
    return transfers.stream()
        .filter(transfer -> transfer.load() >= MIN_PART && transfer.load() <= maxLoad)
        .min(
            Comparator.comparingLong(
                    (Transfer transfer) ->
                        Math.round(
                            (Math.abs(transfer.load() - amount)
                                    + (transfer.isWhole() ? 0 : WHOLE_SHARD_TOLERANCE * amount))
                                / MIN_PART))
                .thenComparing(transfer -> !transfer.piece().isMoved()))
        .orElse(null);
  }

  /** Adds the two adjacent cuts between which the load at one end passes {@code amount}. */
  private void addCuts(Piece piece, double amount, boolean takesTop, List<Transfer> transfers) {
    long low = 1;
    long high = piece.hashes.getWidth() - 1;
    while (high - low > 1) {
      long middle = (low + high) >>> 1;
      if (createCut(piece, middle, takesTop).load() < amount) {
        low = middle;
      } else {
        high = middle;
      }
    }
    transfers.add(createCut(piece, low, takesTop));
    transfers.add(createCut(piece, high, takesTop));
  }

  private Transfer createCut(Piece piece, long width, boolean takesTop) {
    HashRange hashes =
        takesTop
            ? new HashRange(piece.hashes.end() - width, piece.hashes.end())
            : new HashRange(piece.hashes.start(), piece.hashes.start() + width);
    return new Transfer(piece, hashes, getLoad(piece.shard, hashes));
  }

  private static Transfer createWholeTransfer(Piece piece) {
    return new Transfer(piece, piece.hashes, piece.load + piece.hostedLoad);
  }

  /**
   * Shifts a cut to the nearby hash at which most topics have a queue boundary, if there is one.
   */
  private Transfer snapToQueues(Transfer cut) {
    Piece piece = cut.piece();
    boolean takesTop = cut.hashes().end() == piece.hashes.end();
    long cutHash = takesTop ? cut.hashes().start() : cut.hashes().end();
    Map<Long, Integer> topicCountsByHash = new TreeMap<>();
    for (TopicMetadata topic : colocatedTopics) {
      QueueRange range = topic.routeKey(cutHash << Integer.SIZE);
      HashRange queue =
          range
              .hashRange()
              .getPart(
                  range.hashRange().getPartIndex(cutHash, range.queueCount()), range.queueCount());
      topicCountsByHash.merge(queue.start(), 1, Integer::sum);
      topicCountsByHash.merge(queue.end(), 1, Integer::sum);
    }
    Transfer best = cut;
    int bestCount = topicCountsByHash.getOrDefault(cutHash, 0);
    for (Map.Entry<Long, Integer> entry : topicCountsByHash.entrySet()) {
      long hash = entry.getKey();
      if (entry.getValue() > bestCount
          && hash > piece.hashes.start()
          && hash < piece.hashes.end()) {
        Transfer shifted =
            createCut(
                piece,
                takesTop ? piece.hashes.end() - hash : hash - piece.hashes.start(),
                takesTop);
        if (Math.abs(shifted.load() - cut.load()) <= Math.min(CUT_TOLERANCE, cut.load() / 2)) {
          best = shifted;
          bestCount = entry.getValue();
        }
      }
    }
    return best;
  }

  private void applyTransfer(Transfer transfer, int receiverId) {
    Piece piece = transfer.piece();
    loadsByGroupId.merge(piece.getGroupId(), -transfer.load(), Double::sum);
    loadsByGroupId.merge(receiverId, transfer.load(), Double::sum);
    if (!transfer.isWhole()) {
      pieces.add(new Piece(piece.shard, "", transfer.hashes(), transfer.load(), receiverId));
      piece.hashes = piece.hashes.removeEnd(transfer.hashes());
      piece.load -= transfer.load();
      return;
    }
    if (piece.host != null) {
      piece.host.hostedLoad -= piece.load;
      piece.host = null;
    }
    piece.groupId = receiverId;
  }

  private void divideMovedPieces() {
    for (Piece piece : List.copyOf(pieces)) {
      if (piece.topicName.isEmpty() && piece.isMoved()) {
        for (long start :
            HandoverUnits.listCuts(colocatedTopics, metadata.getSubscriptions(), piece.hashes)
                .reversed()) {
          HashRange top = new HashRange(start, piece.hashes.end());
          applyTransfer(new Transfer(piece, top, getLoad(piece.shard, top)), piece.groupId);
        }
      }
    }
  }

  private double getLoad(Shard shard, HashRange hashes) {
    return activeGroupIds.size() * model.getLoad(shard.groupId(), hashes);
  }

  private double getGroupLoad(int groupId) {
    return loadsByGroupId.getOrDefault(groupId, 0.0);
  }

  private double getMaxLoad() {
    return Collections.max(loadsByGroupId.values());
  }

  private int findIdlestGroup() {
    return Collections.min(activeGroupIds, Comparator.comparingDouble(this::getGroupLoad));
  }

  private static int roundLoad(double load) {
    return (int) Math.max(0, Math.round(load * REPORTED_LOAD_SCALE));
  }
}
