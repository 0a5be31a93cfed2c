package io.pomelo.protocol.memory;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * RESERVE_QUEUES: the controller replaces the reservations of some topics, all or none, before it
 * splits or moves their queues. The response lists each topic's subscription count in the group,
 * the ids of the topics that have Remoting consumers, and the group's {@link LayoutUsage}.
 */
public record ReserveQueuesRequest(List<QueueReservation> reservations) implements Encodable {
  private static final int MAX_RESERVATIONS = 1 << 16;

  public static ReserveQueuesRequest decode(ByteBuf source) {
    return new ReserveQueuesRequest(
        Wire.readList(source, MAX_RESERVATIONS, QueueReservation::decode));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, reservations);
  }
}
