package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.Comparator;
import java.util.List;

/**
 * The transfer of one shard to another broker group. The ids of {@code mappings} are reserved in
 * both groups until the move is removed from the metadata.
 *
 * <p>While the move is pending, none of its queues is split. A topic that is created in the shard
 * adds mappings, and a deleted topic loses them.
 *
 * @param moveId the metadata version that began the move
 * @param mappings in ascending order of source queue id
 * @param isGather whether the target already owns the shard, and only the sealed queues that the
 *     source has of its hashes move
 */
public record ShardMove(
    long moveId,
    int shardId,
    int sourceGroupId,
    int targetGroupId,
    State state,
    List<QueueMapping> mappings,
    boolean isGather)
    implements Encodable {
  public static final int NO_QUEUE = -1;

  /** The position in this list is the wire value. */
  public enum State {
    /** The target imports the live state, and the source may hand the shard over. */
    COPYING,
    /** A source that applies this state before it has handed the shard over never does so. */
    CANCELLING,
    /** The target owns the shard. The move ends once both groups know that. */
    HANDED_OVER
  }

  private static final List<State> STATES = List.of(State.values());

  public ShardMove {
    mappings =
        mappings.stream()
            .sorted(Comparator.comparingInt(mapping -> mapping.sourceRange().firstQueueId()))
            .toList();
  }

  public static ShardMove decode(ByteBuf source) {
    return new ShardMove(
        Wire.readVarLong(source),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readEnum(source, STATES),
        Wire.readList(source, QueueMapping::decode),
        source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, moveId);
    Wire.writeVarInt(target, shardId);
    Wire.writeVarInt(target, sourceGroupId);
    Wire.writeVarInt(target, targetGroupId);
    Wire.writeList(target.writeByte(STATES.indexOf(state)), mappings);
    target.writeBoolean(isGather);
  }

  /** Returns whether this copy of the metadata still shows the source as the owner. */
  public boolean isPending() {
    return state != State.HANDED_OVER;
  }

  /** Returns the target's id of a queue of the source, or {@link #NO_QUEUE}; allocates nothing. */
  public int findTargetQueueId(int sourceQueueId) {
    int low = 0;
    int high = mappings.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      QueueMapping mapping = mappings.get(middle);
      QueueRange range = mapping.sourceRange();
      if (sourceQueueId < range.firstQueueId()) {
        high = middle - 1;
      } else if (sourceQueueId >= range.getEndQueueId()) {
        low = middle + 1;
      } else {
        return mapping.firstTargetQueueId() + sourceQueueId - range.firstQueueId();
      }
    }
    return NO_QUEUE;
  }

  /**
   * Returns the range of {@code mapping} in the target, with the same numbers and hashes. A sealed
   * range keeps its versions, which order it among the generations of its keys.
   */
  public QueueRange getTargetRange(QueueMapping mapping) {
    QueueRange range = mapping.sourceRange();
    long version = isGather ? range.openedVersion() : Math.max(moveId, range.openedVersion());
    return range.moveTo(targetGroupId, mapping.firstTargetQueueId(), version).withShardId(shardId);
  }

  /** Returns a new list of the distinct topics of the mappings. */
  public List<String> listTopicNames() {
    return mappings.stream().map(QueueMapping::topicName).distinct().toList();
  }

  public ShardMove withState(State newState) {
    return new ShardMove(
        moveId, shardId, sourceGroupId, targetGroupId, newState, mappings, isGather);
  }

  public ShardMove withMappings(List<QueueMapping> newMappings) {
    return new ShardMove(
        moveId, shardId, sourceGroupId, targetGroupId, state, newMappings, isGather);
  }
}
