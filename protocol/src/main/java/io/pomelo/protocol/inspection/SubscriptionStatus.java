package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * The totals of one subscription in one broker group.
 *
 * @param lag the visible messages whose acknowledgement is not committed
 * @param blockedKeyCount the keys that the members report as blocked
 */
public record SubscriptionStatus(
    String consumerGroup, int topicId, int memberCount, long lag, long blockedKeyCount)
    implements Encodable {
  public static SubscriptionStatus decode(ByteBuf source) {
    return new SubscriptionStatus(
        Wire.readString(source),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readVarLong(source),
        Wire.readVarLong(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, consumerGroup);
    Wire.writeVarInt(target, topicId);
    Wire.writeVarInt(target, memberCount);
    Wire.writeVarLong(target, lag);
    Wire.writeVarLong(target, blockedKeyCount);
  }
}
