package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * HEARTBEAT: renews the lease. The response is an {@link AssignmentUpdate}, sent after a majority
 * has confirmed the leader. Send one every {@link #INTERVAL_MS}, and after each ASSIGNMENT_CHANGED
 * push (if one is in flight, send another after its response).
 *
 * <p>UNKNOWN_MEMBER, here or anywhere else, means that other members may own the queues: discard
 * all queues and buffered messages of this broker group, and join again from version 0.
 *
 * @param knownVersion the highest assignment version that the client has processed
 * @param restrictedQueueIds the owned queues whose last {@link QueueRestriction} had keys
 */
public record HeartbeatRequest(
    long membershipId, int knownVersion, List<Integer> restrictedQueueIds) implements Encodable {
  public static final int INTERVAL_MS = 500;

  public HeartbeatRequest(long membershipId, int knownVersion) {
    this(membershipId, knownVersion, List.of());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(membershipId);
    Wire.writeVarInt(target, knownVersion);
    if (!restrictedQueueIds.isEmpty()) {
      Wire.writeList(target, restrictedQueueIds, Wire::writeVarInt);
    }
  }

  public static HeartbeatRequest decode(ByteBuf source) {
    return new HeartbeatRequest(
        source.readLong(),
        Wire.readVarInt(source),
        source.isReadable()
            ? Wire.readList(source, UpdateStreamRequest.MAX_QUEUE_COUNT, Wire::readVarInt)
            : List.of());
  }
}
