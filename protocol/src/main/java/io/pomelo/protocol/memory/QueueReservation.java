package io.pomelo.protocol.memory;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * The subscriptions' memory for queues that a topic is about to gain in one broker group.
 *
 * @param baseVersion the reservation ends when the topic opens queues in a later metadata version
 * @param queueCount 0 releases the topic's reservation
 * @param subscriptionCount the subscriptions that move with the queues, if the group has fewer
 */
public record QueueReservation(int topicId, long baseVersion, int queueCount, int subscriptionCount)
    implements Encodable {

  public static QueueReservation decode(ByteBuf source) {
    return new QueueReservation(
        Wire.readVarInt(source),
        Wire.readVarLong(source),
        Wire.readVarInt(source),
        Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, topicId);
    Wire.writeVarLong(target, baseVersion);
    Wire.writeVarInt(target, queueCount);
    Wire.writeVarInt(target, subscriptionCount);
  }
}
