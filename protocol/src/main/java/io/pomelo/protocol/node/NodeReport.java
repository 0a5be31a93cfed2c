package io.pomelo.protocol.node;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The response to a {@link NodeProbe}.
 *
 * @param topologyVersion the newest that the node knows; 0 without a plan
 * @param groupId the group of the node's broker replica, or {@link NodeMetadata#NO_GROUP} if it has
 *     none
 * @param isVoting whether that replica is complete, and a voter
 * @param voterIds empty unless the replica leads its group, and its membership is committed
 * @param silences those of the other members, under the same condition
 * @param diskStallMs how long the replica's log entries have waited without any becoming durable; 0
 *     from release 0.4.0
 * @param isDiverged whether a replaced replica may have entries that its group lacks; false from
 *     release 0.4.0
 * @param storeId from a member, the object store that its group needs; from another node, the one
 *     that it can read. Null if there is none, and from release 0.4.0
 * @param restoreGeneration that of the replica's last entry, or {@link #NO_ENTRIES}; 0 from release
 *     0.4.0
 */
public record NodeReport(
    NodeProfile profile,
    UUID directoryId,
    long topologyVersion,
    int groupId,
    boolean isVoting,
    List<Integer> voterIds,
    List<Silence> silences,
    int maxFormatVersion,
    long diskStallMs,
    boolean isDiverged,
    @Nullable UUID storeId,
    long restoreGeneration)
    implements Encodable {
  /** The {@link #restoreGeneration} of a node that has no log entry. */
  public static final long NO_ENTRIES = -1;

  /** How long a member has not responded to the leader of its group. */
  public record Silence(int nodeId, long durationMs) implements Encodable {
    public static Silence decode(ByteBuf source) {
      return new Silence(Wire.readVarInt(source), source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      Wire.writeVarInt(target, nodeId);
      target.writeLong(durationMs);
    }
  }

  public static NodeReport decode(ByteBuf source) {
    return new NodeReport(
        NodeProfile.decode(source),
        Wire.readUuid(source),
        Wire.readVarLong(source),
        source.readInt(),
        source.readBoolean(),
        Wire.readList(source, Wire::readVarInt),
        Wire.readList(source, Silence::decode),
        source.readUnsignedByte(),
        source.isReadable() ? source.readLong() : 0,
        source.isReadable() && source.readBoolean(),
        source.isReadable() && source.readBoolean() ? Wire.readUuid(source) : null,
        source.isReadable() ? source.readLong() : 0);
  }

  @Override
  public void encode(ByteBuf target) {
    profile.encode(target);
    Wire.writeUuid(target, directoryId);
    Wire.writeVarLong(target, topologyVersion);
    target.writeInt(groupId).writeBoolean(isVoting);
    Wire.writeList(target, voterIds, Wire::writeVarInt);
    Wire.writeList(target, silences);
    target.writeByte(maxFormatVersion).writeLong(diskStallMs).writeBoolean(isDiverged);
    target.writeBoolean(storeId != null);
    if (storeId != null) {
      Wire.writeUuid(target, storeId);
    }
    target.writeLong(restoreGeneration);
  }

  public boolean isLeader() {
    return !voterIds.isEmpty();
  }

  /** Returns 0 for the leader itself, and for a node that its membership lacks. */
  public long getSilenceMs(int nodeId) {
    return silences.stream()
        .filter(silence -> silence.nodeId() == nodeId)
        .mapToLong(Silence::durationMs)
        .findAny()
        .orElse(0);
  }
}
