package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * ASSIGNMENT_CHANGED: asks for an immediate heartbeat. The leader pushes it on the connection of
 * the member's latest join or heartbeat. Losing it delays the change until the next regular
 * heartbeat.
 */
public record AssignmentChanged(long membershipId) implements Encodable {
  @Override
  public void encode(ByteBuf target) {
    target.writeLong(membershipId);
  }

  public static AssignmentChanged decode(ByteBuf source) {
    return new AssignmentChanged(source.readLong());
  }
}
