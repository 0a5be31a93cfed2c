package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * LEAVE_GROUP: ends a membership and assigns its queues to the other members at once. Send it after
 * the last handler has returned; it may be pipelined behind the last commit. The response is empty,
 * and successful even if the membership has already ended.
 */
public record LeaveGroupRequest(long membershipId) implements Encodable {
  @Override
  public void encode(ByteBuf target) {
    target.writeLong(membershipId);
  }

  public static LeaveGroupRequest decode(ByteBuf source) {
    return new LeaveGroupRequest(source.readLong());
  }
}
