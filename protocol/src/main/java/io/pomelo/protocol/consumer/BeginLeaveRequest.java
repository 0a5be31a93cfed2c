package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * BEGIN_LEAVE: releases the queues of a closing member that still waits for handler calls, and
 * assigns it no further one. Send it after committing their final progress, and again when fewer
 * queues are retained. The response is empty, or UNSUPPORTED_REQUEST below format version 2.
 *
 * @param retainedQueueIds the queues with running calls, which the member keeps
 */
public record BeginLeaveRequest(long membershipId, List<Integer> retainedQueueIds)
    implements Encodable {
  public static final int MAX_RETAINED_QUEUES = 1 << 16;

  public static BeginLeaveRequest decode(ByteBuf source) {
    return new BeginLeaveRequest(
        source.readLong(), Wire.readList(source, MAX_RETAINED_QUEUES, Wire::readVarInt));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target.writeLong(membershipId), retainedQueueIds, Wire::writeVarInt);
  }
}
