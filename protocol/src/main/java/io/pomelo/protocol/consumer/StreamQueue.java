package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/** A queue to deliver from {@code offset}, under the assignment with {@code epoch}. */
public record StreamQueue(int queueId, int epoch, long offset) implements Encodable {
  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, queueId);
    Wire.writeVarInt(target, epoch);
    Wire.writeVarLong(target, offset);
  }

  public static StreamQueue decode(ByteBuf source) {
    return new StreamQueue(
        Wire.readVarInt(source), Wire.readVarInt(source), QueueProgress.readOffset(source));
  }
}
