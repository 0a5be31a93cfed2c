package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.HashRange;

/**
 * A key lease that a member holds. The member must start no further call under {@code assignment},
 * and send {@link UpdateKeyLeasesRequest}s until its calls in {@code hashRange} have returned.
 */
public record HeldLease(int topicId, AssignmentId assignment, HashRange hashRange)
    implements Encodable {
  public static HeldLease decode(ByteBuf source) {
    return new HeldLease(
        Wire.readVarInt(source), AssignmentId.decode(source), HashRange.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, topicId);
    assignment.encode(target);
    hashRange.encode(target);
  }
}
