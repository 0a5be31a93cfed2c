package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.HashRange;
import java.util.List;

/** The response to PLAN_REBALANCE, whose request is empty: what a rebalance would do now. */
public record RebalancePlan(List<PlannedMove> moves, List<GroupShare> groups) implements Encodable {
  /**
   * A shard, or a part of one, and the group that receives it. Loads are in thousandths of the mean
   * load of the active groups.
   *
   * @param topic empty for hashes of all co-located topics
   */
  public record PlannedMove(
      int shardId,
      String topic,
      HashRange hashRange,
      int sourceGroupId,
      int targetGroupId,
      int load)
      implements Encodable {
    public static PlannedMove decode(ByteBuf source) {
      return new PlannedMove(
          Wire.readVarInt(source),
          Wire.readString(source),
          HashRange.decode(source),
          Wire.readVarInt(source),
          Wire.readVarInt(source),
          Wire.readVarInt(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, shardId);
      Wire.writeString(target, topic);
      hashRange.encode(target);
      Wire.writeVarInt(target, sourceGroupId);
      Wire.writeVarInt(target, targetGroupId);
      Wire.writeVarInt(target, load);
    }
  }

  /** A group's load before and after the moves, in the unit of {@link PlannedMove}. */
  public record GroupShare(int groupId, int currentLoad, int plannedLoad) implements Encodable {
    public static GroupShare decode(ByteBuf source) {
      return new GroupShare(
          Wire.readVarInt(source), Wire.readVarInt(source), Wire.readVarInt(source));
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, groupId);
      Wire.writeVarInt(target, currentLoad);
      Wire.writeVarInt(target, plannedLoad);
    }
  }

  public static RebalancePlan decode(ByteBuf source) {
    return new RebalancePlan(
        Wire.readList(source, PlannedMove::decode), Wire.readList(source, GroupShare::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, moves);
    Wire.writeList(target, groups);
  }
}
