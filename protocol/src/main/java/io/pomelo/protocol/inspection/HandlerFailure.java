package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;

/**
 * Why a consumer retries a message, as that consumer reports it.
 *
 * @param attemptCount the failed handler calls since the queue was granted to the consumer
 * @param firstFailureMs the time of the first of them, by the consumer's clock
 * @param error the start of the last exception's description
 */
public record HandlerFailure(int attemptCount, long firstFailureMs, String error)
    implements Encodable {
  public static final int MAX_ERROR_LENGTH = 256;

  public HandlerFailure {
    Limits.checkLimit("error length", error.length(), MAX_ERROR_LENGTH, "characters");
  }

  public static HandlerFailure decode(ByteBuf source) {
    return new HandlerFailure(Wire.readVarInt(source), source.readLong(), Wire.readString(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, attemptCount);
    target.writeLong(firstFailureMs);
    Wire.writeString(target, error);
  }
}
