package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * The part of a queue's history from its creation, or from a restore, to the next restore. Remoting
 * clients identify a message only by topic name, queue number and offset, so each epoch adds a
 * higher base to the offsets that they see.
 *
 * @param firstOffset the queue's end when the epoch began, without a base
 */
public record OffsetEpoch(long base, long firstOffset) implements Encodable {
  public static OffsetEpoch decode(ByteBuf source) {
    return new OffsetEpoch(Wire.readVarLong(source), Wire.readVarLong(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, base);
    Wire.writeVarLong(target, firstOffset);
  }
}
