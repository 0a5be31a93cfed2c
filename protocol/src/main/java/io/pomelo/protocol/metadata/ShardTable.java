package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shards of a cluster and their moves. It is empty until the controller and all groups have
 * format version 4; each queue range then counts as in the shard with its group's id.
 *
 * @param version the metadata version of the last change; 0 if there has been none
 * @param shards by id
 * @param moves by id; at most one for each shard
 */
public record ShardTable(long version, int nextShardId, List<Shard> shards, List<ShardMove> moves)
    implements Encodable {
  public static final ShardTable EMPTY = new ShardTable(0, 0, List.of(), List.of());

  public ShardTable {
    shards = shards.stream().sorted(Comparator.comparingInt(Shard::shardId)).toList();
    moves = moves.stream().sorted(Comparator.comparingLong(ShardMove::moveId)).toList();
  }

  public static ShardTable decode(ByteBuf source) {
    return new ShardTable(
        Wire.readVarLong(source),
        Wire.readVarInt(source),
        Wire.readList(source, Shard::decode),
        Wire.readList(source, ShardMove::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, version);
    Wire.writeVarInt(target, nextShardId);
    Wire.writeList(target, shards);
    Wire.writeList(target, moves);
  }

  public boolean isEnabled() {
    return version > 0;
  }

  public @Nullable Shard findShard(int shardId) {
    for (Shard shard : shards) {
      if (shard.shardId() == shardId) {
        return shard;
      }
    }
    return null;
  }

  public Shard getShard(int shardId) {
    Shard shard = findShard(shardId);
    if (shard == null) {
      throw new IllegalArgumentException("shard " + shardId + " does not exist");
    }
    return shard;
  }

  public @Nullable ShardMove findMove(long moveId) {
    for (ShardMove move : moves) {
      if (move.moveId() == moveId) {
        return move;
      }
    }
    return null;
  }

  public @Nullable ShardMove findMoveOfShard(int shardId) {
    for (ShardMove move : moves) {
      if (move.shardId() == shardId) {
        return move;
      }
    }
    return null;
  }

  /** Returns the co-located shards in hash order. They contain every routing hash once. */
  public List<Shard> listColocatedShards() {
    return shards.stream()
        .filter(Shard::isColocated)
        .sorted(Comparator.comparingLong(shard -> shard.hashRange().start()))
        .toList();
  }

  /**
   * Returns the other groups that now own a shard of group {@code formerGroupId}, in ascending
   * order. An id that names that group may belong to any of them.
   */
  public List<Integer> listLaterOwners(int formerGroupId) {
    return shards.stream()
        .filter(shard -> shard.formerGroupIds().contains(formerGroupId))
        .map(Shard::groupId)
        .filter(groupId -> groupId != formerGroupId)
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the table with {@code shard}, which replaces the one with its id. */
  public ShardTable withShard(Shard shard) {
    return new ShardTable(
        version,
        Math.max(nextShardId, shard.shardId() + 1),
        Stream.concat(
                shards.stream().filter(other -> other.shardId() != shard.shardId()),
                Stream.of(shard))
            .toList(),
        moves);
  }

  /** Returns the table with {@code move}, which replaces the one with its id. */
  public ShardTable withMove(ShardMove move) {
    return withMoves(
        Stream.concat(withoutMove(move.moveId()).moves.stream(), Stream.of(move)).toList());
  }

  public ShardTable withoutMove(long moveId) {
    return withMoves(moves.stream().filter(move -> move.moveId() != moveId).toList());
  }

  public ShardTable withoutShard(int shardId) {
    return new ShardTable(
        version,
        nextShardId,
        shards.stream().filter(shard -> shard.shardId() != shardId).toList(),
        moves.stream().filter(move -> move.shardId() != shardId).toList());
  }

  /** Returns the table with only the mappings that match {@code filter}. */
  ShardTable filterMappings(Predicate<QueueMapping> filter) {
    return withMoves(
        moves.stream()
            .map(move -> move.withMappings(move.mappings().stream().filter(filter).toList()))
            .toList());
  }

  ShardTable withVersion(long newVersion) {
    return new ShardTable(newVersion, nextShardId, shards, moves);
  }

  private ShardTable withMoves(List<ShardMove> newMoves) {
    return new ShardTable(version, nextShardId, shards, newMoves);
  }
}
