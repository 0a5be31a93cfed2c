package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;

/**
 * A message that a consumer retries in place, and that the later messages of its key wait for.
 *
 * @param epoch of the assignment under which the consumer received it, or {@link #LEASE_EPOCH}
 */
public record BlockingMessage(
    int queueId, int epoch, long offset, long position, String key, HandlerFailure failure)
    implements Encodable {
  /** Marks a call that runs under a key lease. Assignments have epochs from 1. */
  public static final int LEASE_EPOCH = 0;

  public BlockingMessage {
    Limits.checkLimit("key length", key.length(), Limits.MAX_KEY_BYTES, "characters");
  }

  public static BlockingMessage decode(ByteBuf source) {
    return new BlockingMessage(
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        source.readLong(),
        source.readLong(),
        Wire.readString(source),
        HandlerFailure.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, queueId);
    Wire.writeVarInt(target, epoch);
    target.writeLong(offset).writeLong(position);
    Wire.writeString(target, key);
    failure.encode(target);
  }
}
