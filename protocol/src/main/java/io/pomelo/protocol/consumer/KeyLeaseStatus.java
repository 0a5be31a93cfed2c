package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The part of an {@link AssignmentUpdate} that holds whatever its version.
 *
 * @param isAvailable whether the group accepts an {@link UpdateKeyLeasesRequest}
 * @param isDeclared whether the member has sent one. Until then, it gets no queue with leased keys
 * @param restrictions of the update's assignments that have one, and of the heartbeat's {@link
 *     HeartbeatRequest#restrictedQueueIds}
 * @param decidedMoveIds the pending moves of the update's metadata version that have taken effect
 */
public record KeyLeaseStatus(
    boolean isAvailable,
    boolean isDeclared,
    List<QueueRestriction> restrictions,
    List<HeldLease> heldLeases,
    List<Long> decidedMoveIds)
    implements Encodable {
  public static KeyLeaseStatus decode(ByteBuf source) {
    return new KeyLeaseStatus(
        source.readBoolean(),
        source.readBoolean(),
        Wire.readList(source, QueueRestriction::decode),
        Wire.readList(source, HeldLease::decode),
        Wire.readList(source, ByteBuf::readLong));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeBoolean(isAvailable).writeBoolean(isDeclared), restrictions);
    Wire.writeList(target, heldLeases);
    Wire.writeList(target, decidedMoveIds, ByteBuf::writeLong);
  }
}
