package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * The body of JOIN_GROUP. Only {@code join} enters the log.
 *
 * @param startAgeMs the time since the consumer's start returned, or 0 before that. A missing
 *     subscription that starts at the latest does so that long ago. Clients before 0.3.0 omit it.
 */
public record TimedJoinRequest(JoinGroupRequest join, long startAgeMs) implements Encodable {
  @Override
  public void encode(ByteBuf target) {
    join.encode(target);
    Wire.writeVarLong(target, startAgeMs);
  }

  public static TimedJoinRequest decode(ByteBuf source) {
    return new TimedJoinRequest(
        JoinGroupRequest.decode(source), source.isReadable() ? Wire.readVarLong(source) : 0);
  }
}
