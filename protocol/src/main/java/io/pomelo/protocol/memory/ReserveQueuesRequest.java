package io.pomelo.protocol.memory;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * RESERVE_QUEUES: the controller replaces the reservations of some topics, all or none, before it
 * splits or moves their queues. The response lists each topic's subscription count in the group,
 * the ids of the topics that have Remoting consumers, and the group's {@link LayoutUsage}.
 *
 * @param splitTopicIds the topics whose open queues the change splits in the group. The leader
 *     answers SUBSCRIPTION_CONFLICT while one has a member of release 0.3. Release 0.4.0 ignores
 *     them
 */
public record ReserveQueuesRequest(List<QueueReservation> reservations, List<Integer> splitTopicIds)
    implements Encodable {
  private static final int MAX_RESERVATIONS = 1 << 16;

  public ReserveQueuesRequest(List<QueueReservation> reservations) {
    this(reservations, List.of());
  }

  public static ReserveQueuesRequest decode(ByteBuf source) {
    return new ReserveQueuesRequest(
        Wire.readList(source, MAX_RESERVATIONS, QueueReservation::decode),
        source.isReadable()
            ? Wire.readList(source, MAX_RESERVATIONS, Wire::readVarInt)
            : List.of());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, reservations);
    if (!splitTopicIds.isEmpty()) {
      Wire.writeList(target, splitTopicIds, Wire::writeVarInt);
    }
  }
}
