package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;
import java.util.stream.Stream;

/**
 * The unit that moves between broker groups: all queue ranges that name it as their {@link
 * QueueRange#shardId}. A co-located shard has {@code hashRange} of every co-located topic, and the
 * queues of small topics that were placed in it. Any other shard has queues of one topic only.
 *
 * @param shardId never reused
 * @param topicId {@link #COLOCATED}, or the only topic
 * @param groupId the owner
 * @param epoch 1 at first, and raised by each change of the owner and each gather
 * @param plannedGroupId the owner once all moves are complete
 * @param formerGroupIds ascending; the groups that have owned any of its queues before, and may no
 *     longer exist
 */
public record Shard(
    int shardId,
    int topicId,
    HashRange hashRange,
    int groupId,
    int epoch,
    int plannedGroupId,
    List<Integer> formerGroupIds)
    implements Encodable {
  public static final int COLOCATED = -1;

  public Shard {
    formerGroupIds = formerGroupIds.stream().distinct().sorted().toList();
  }

  /** Returns a co-located shard that has never moved. */
  public static Shard createInitial(int shardId, int groupId, HashRange hashRange) {
    return new Shard(shardId, COLOCATED, hashRange, groupId, 1, groupId, List.of());
  }

  public static Shard decode(ByteBuf source) {
    return new Shard(
        Wire.readVarInt(source),
        source.readInt(),
        HashRange.decode(source),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readList(source, Wire::readVarInt));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, shardId);

    hashRange.encode(target.writeInt(topicId));
    Wire.writeVarInt(target, groupId);
    Wire.writeVarInt(target, epoch);
    Wire.writeVarInt(target, plannedGroupId);
    Wire.writeList(target, formerGroupIds, Wire::writeVarInt);
  }

  public boolean isColocated() {
    return topicId == COLOCATED;
  }

  /** Returns the shard in its next epoch, owned by {@code newGroupId}. */
  public Shard withOwner(int newGroupId) {
    return withHandover(groupId, newGroupId);
  }

  /** Returns the shard in its next epoch, after the source has given the target queues of it. */
  Shard withHandover(int sourceGroupId, int targetGroupId) {
    return new Shard(
            shardId, topicId, hashRange, targetGroupId, epoch + 1, plannedGroupId, formerGroupIds)
        .withFormerGroups(List.of(sourceGroupId));
  }

  public Shard withPlannedGroup(int newGroupId) {
    return new Shard(shardId, topicId, hashRange, groupId, epoch, newGroupId, formerGroupIds);
  }

  /** Returns the shard with {@code addedGroupIds} among its former owners. */
  public Shard withFormerGroups(List<Integer> addedGroupIds) {
    return new Shard(
        shardId,
        topicId,
        hashRange,
        groupId,
        epoch,
        plannedGroupId,
        Stream.concat(formerGroupIds.stream(), addedGroupIds.stream()).toList());
  }

  /** Returns a part of this shard, which has the same owner, epoch and former owners. */
  Shard createPart(int partId, int partTopicId, HashRange partRange) {
    return new Shard(
        partId, partTopicId, partRange, groupId, epoch, plannedGroupId, formerGroupIds);
  }
}
