package io.pomelo.protocol.move;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * As a DECIDE_MOVE request, it proposes to hand over or to thaw the shard of one freeze. As the
 * response, it is the source's final decision, which differs if that freeze had already ended. A
 * restored source sends it to the target, without a freeze, to learn whether that is active.
 */
public record MoveDecision(long moveId, long freezeId, boolean isHandover) implements Encodable {
  public static MoveDecision decode(ByteBuf source) {
    return new MoveDecision(source.readLong(), source.readLong(), source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeLong(moveId).writeLong(freezeId).writeBoolean(isHandover);
  }
}
