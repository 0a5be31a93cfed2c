package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * The messages of an assigned queue that its owner may not handle yet. Within one assignment, they
 * only become fewer.
 *
 * @param progress as committed now, which includes the calls that have ended under a key lease
 */
public record QueueRestriction(int queueId, int epoch, LeasedKeys keys, QueueProgress progress)
    implements Encodable {
  public static QueueRestriction decode(ByteBuf source) {
    return new QueueRestriction(
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        LeasedKeys.decode(source),
        QueueProgress.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, queueId);
    Wire.writeVarInt(target, epoch);
    keys.encode(target);
    progress.encode(target);
  }
}
