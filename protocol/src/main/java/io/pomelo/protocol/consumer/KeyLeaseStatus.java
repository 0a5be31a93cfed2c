package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The part of an {@link AssignmentUpdate} that holds whatever its version.
 *
 * @param restrictions of the update's assignments that have one, and of the heartbeat's {@link
 *     HeartbeatRequest#restrictedQueueIds}
 */
public record KeyLeaseStatus(List<QueueRestriction> restrictions) implements Encodable {
  public static KeyLeaseStatus decode(ByteBuf source) {
    return new KeyLeaseStatus(Wire.readList(source, QueueRestriction::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, restrictions);
  }
}
