package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * What one broker group knows about the other attempts of a recalled call.
 *
 * @param timers those that the call may have stored, which can include the recalled one
 * @param isComplete false if the group may have further such timers
 * @param groupIds the groups that can have such timers, if this group's metadata is newer than the
 *     request's
 * @param laterOwnerIds then also the groups that have taken shards over from this one. They may
 *     have done so after an earlier visit, so the recall visits them again for each new {@code
 *     ownershipVersion}
 */
public record RecallResult(
    List<RelatedTimer> timers,
    boolean isComplete,
    List<Integer> groupIds,
    List<Integer> laterOwnerIds,
    long ownershipVersion)
    implements Encodable {
  /**
   * Unless {@code mayBeAcknowledged}, no client has the timer's acknowledgement, or will get it.
   */
  public record RelatedTimer(
      int groupId, long recordId, long deliverAtMs, boolean mayBeAcknowledged)
      implements Encodable {
    static RelatedTimer decode(ByteBuf source) {
      return new RelatedTimer(
          source.readInt(), source.readLong(), source.readLong(), source.readBoolean());
    }

    @Override
    public void encode(ByteBuf target) {
      target
          .writeInt(groupId)
          .writeLong(recordId)
          .writeLong(deliverAtMs)
          .writeBoolean(mayBeAcknowledged);
    }
  }

  public RecallResult(List<RelatedTimer> timers, boolean isComplete, List<Integer> groupIds) {
    this(timers, isComplete, groupIds, List.of(), 0);
  }

  public static RecallResult decode(ByteBuf source) {
    return new RecallResult(
        Wire.readList(source, RelatedTimer::decode),
        source.readBoolean(),
        Wire.readList(source, Wire::readVarInt),
        Wire.readList(source, Wire::readVarInt),
        source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, timers);
    target.writeBoolean(isComplete);
    Wire.writeList(target, groupIds, Wire::writeVarInt);
    Wire.writeList(target, laterOwnerIds, Wire::writeVarInt);
    target.writeLong(ownershipVersion);
  }
}
