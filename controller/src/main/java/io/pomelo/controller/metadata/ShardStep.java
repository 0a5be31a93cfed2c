package io.pomelo.controller.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.controller.placement.ShardAssignment;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * A command of the controller's leader that changes shards or moves. It needs format version 4.
 * Changes of topics do not outdate it, so they cannot postpone a move.
 *
 * @param shardsVersion the version of the shard table on which the leader based a plan or a new
 *     move
 * @param id the argument that {@code action} defines
 * @param plan empty except for {@link Action#APPLY_PLAN}
 */
public record ShardStep(Action action, long shardsVersion, long id, List<ShardAssignment> plan)
    implements Encodable {
  public static final int COMMAND_TYPE = 112;

  /** The position in this list is stored in the log. */
  public enum Action {
    /** Creates the first shards. */
    ENABLE_SHARDS,
    /** Answers the request for a rebalance whose number is {@code id}. */
    APPLY_PLAN,
    /** Brings the queues of co-located topics to the shards of their hashes. */
    ALIGN_TOPICS,
    /** Begins to move the shard {@code id} to its planned owner. */
    BEGIN_MOVE,
    /** Asks the source of the move {@code id} not to hand over. */
    CANCEL_MOVE,
    /** Publishes the new owner, after the source or the target has reported the handover. */
    PUBLISH_HANDOVER,
    /** Removes a move whose source has confirmed the cancellation. */
    END_CANCELLED_MOVE,
    /** Removes a move whose published handover both groups have applied. */
    END_MOVE,
    /** Splits the sealed queues that have hashes of two groups. */
    SPLIT_SEALED,
    /**
     * Begins to move sealed queues to the owner of their hashes; {@code id} is a {@link Gather}.
     */
    BEGIN_GATHER
  }

  /** The sealed queues that group {@code sourceGroupId} has of the shard {@code shardId}. */
  public record Gather(int sourceGroupId, int shardId) {
    public static Gather ofStepId(long id) {
      return new Gather((int) (id >>> Integer.SIZE), (int) id);
    }

    public long toStepId() {
      return (long) sourceGroupId << Integer.SIZE | shardId;
    }
  }

  private static final List<Action> ACTIONS = List.of(Action.values());

  public static ShardStep decode(ByteBuf source) {
    return new ShardStep(
        Wire.readEnum(source, ACTIONS),
        source.readLong(),
        source.readLong(),
        Wire.readList(source, ShardAssignment::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(
        target.writeByte(ACTIONS.indexOf(action)).writeLong(shardsVersion).writeLong(id), plan);
  }
}
