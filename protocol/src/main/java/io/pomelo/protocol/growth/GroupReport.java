package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.memory.MemoryUse;
import io.pomelo.protocol.move.MoveReport;
import java.util.List;

/**
 * What a group's leader tells the controller. Except for {@code waits} and the memory, it states
 * committed facts that stay true, so a late report of a deposed leader is harmless.
 *
 * @param inheritedVersion the group has the subscriptions of all topics that it received up to this
 *     version
 * @param finishedQueueIds the first queue id of sealed ranges that will never hold a message again
 * @param memoryBudgetBytes the smallest in the group, or {@link MemoryUse#UNKNOWN_BUDGET}; a group
 *     that knows it also supports every {@linkplain io.pomelo.protocol.metadata.QueueIds
 *     generation}
 * @param formatVersion that of the group's log; 1 from a release before 0.4.0
 * @param givenUpQueueCount the queues that have moved away, and whose history the group still holds
 * @param layoutBytes see {@link io.pomelo.protocol.memory.LayoutUsage}; 0 from release 0.4.0
 */
public record GroupReport(
    int groupId,
    long inheritedVersion,
    List<Integer> finishedQueueIds,
    List<GrowthWait> waits,
    long memoryBudgetBytes,
    int formatVersion,
    List<MoveReport> moves,
    int givenUpQueueCount,
    long layoutBytes,
    CheckRelayReport checkRelays)
    implements Encodable {
  public static final int MAX_FINISHED_RANGES = 4096;
  public static final int MAX_WAITS = 32;
  public static final int MAX_MOVES = 4096;

  public static GroupReport decode(ByteBuf source) {
    return new GroupReport(
        Wire.readVarInt(source),
        source.readLong(),
        Wire.readList(source, MAX_FINISHED_RANGES, Wire::readVarInt),
        Wire.readList(source, MAX_WAITS, GrowthWait::decode),
        source.isReadable() ? source.readLong() : MemoryUse.UNKNOWN_BUDGET,
        FormatVersion.readOptional(source),
        source.isReadable() ? Wire.readList(source, MAX_MOVES, MoveReport::decode) : List.of(),
        source.isReadable() ? Wire.readVarInt(source) : 0,
        source.isReadable() ? Wire.readVarLong(source) : 0,
        source.isReadable() ? CheckRelayReport.decode(source) : CheckRelayReport.EMPTY);
  }

  public GroupReport withMoves(List<MoveReport> newMoves, CheckRelayReport newCheckRelays) {
    return new GroupReport(
        groupId,
        inheritedVersion,
        finishedQueueIds,
        waits,
        memoryBudgetBytes,
        formatVersion,
        newMoves,
        givenUpQueueCount,
        layoutBytes,
        newCheckRelays);
  }

  /** Returns a report that delays the group's removal as a given-up queue does. */
  public GroupReport withUndeletedObjects() {
    return new GroupReport(
        groupId,
        inheritedVersion,
        finishedQueueIds,
        waits,
        memoryBudgetBytes,
        formatVersion,
        moves,
        Math.max(1, givenUpQueueCount),
        layoutBytes,
        checkRelays);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, groupId);
    Wire.writeList(target.writeLong(inheritedVersion), finishedQueueIds, Wire::writeVarInt);
    Wire.writeList(target, waits);
    Wire.writeList(target.writeLong(memoryBudgetBytes).writeByte(formatVersion), moves);
    Wire.writeVarInt(target, givenUpQueueCount);
    Wire.writeVarLong(target, layoutBytes);
    checkRelays.encode(target);
  }
}
