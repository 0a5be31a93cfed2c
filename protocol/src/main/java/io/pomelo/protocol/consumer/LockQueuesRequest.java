package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * LOCK_QUEUES: acquires, renews or releases locks for a consumer that chooses its queues itself,
 * and creates missing subscriptions. A queue is refused while another holder has it or its
 * subscription has members. The response is a {@link LockQueuesResponse}, METADATA_STALE or
 * LIMIT_EXCEEDED.
 *
 * @param holderId identifies the consumer, whichever connection it uses
 * @param sequence increases with each of the holder's requests, and may wrap. A release that a
 *     later renewal has overtaken is ignored.
 */
public record LockQueuesRequest(
    String consumerGroup,
    long requiredMetadataVersion,
    long holderId,
    int sequence,
    boolean release,
    List<Integer> queueIds)
    implements Encodable {
  public static final int MAX_QUEUES = 2048;

  /**
   * The minimum time from a request to the expiry of its locks. A RocketMQ client uses a lock for
   * 30 s from the response, for which it waits up to 1 s.
   */
  public static final int LEASE_MS = 33_000;

  public LockQueuesRequest {
    Limits.checkName("consumer group", consumerGroup);
  }

  public static LockQueuesRequest decode(ByteBuf source) {
    return new LockQueuesRequest(
        Wire.readString(source),
        source.readLong(),
        source.readLong(),
        source.readInt(),
        source.readBoolean(),
        Wire.readList(source, MAX_QUEUES, Wire::readVarInt));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, consumerGroup);
    target
        .writeLong(requiredMetadataVersion)
        .writeLong(holderId)
        .writeInt(sequence)
        .writeBoolean(release);
    Wire.writeList(target, queueIds, Wire::writeVarInt);
  }
}
