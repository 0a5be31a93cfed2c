package io.pomelo.protocol.producer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * The response to PRODUCE: the replicated outcome of the batch, and the leader's current pacing.
 *
 * @param commitIntervalNanos the minimum time between the leader's commits, or a longer one if the
 *     leader has many producers. It is 0 if the leader neither paces them nor lacks CPU time.
 *     Release 0.1.0 neither sends nor reads it.
 * @param hasStandby whether the group has a standby region. Release 0.4.0 neither sends nor reads
 *     it.
 */
public record PacedProduceResponse(
    ProduceResponse outcome, long commitIntervalNanos, boolean hasStandby) implements Encodable {
  public static PacedProduceResponse decode(ByteBuf source) {
    return new PacedProduceResponse(
        ProduceResponse.decode(source),
        source.isReadable() ? Wire.readVarLong(source) : 0,
        source.isReadable() && source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    outcome.encode(target);
    if (commitIntervalNanos > 0 || hasStandby) {
      Wire.writeVarLong(target, commitIntervalNanos);
    }
    if (hasStandby) {
      target.writeBoolean(true);
    }
  }
}
