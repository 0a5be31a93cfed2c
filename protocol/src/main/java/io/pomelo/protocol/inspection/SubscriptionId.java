package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;

/**
 * Names one consumer group's subscription to one topic. It is the body of DELETE_SUBSCRIPTION,
 * which succeeds if there is no such subscription, and gets SUBSCRIPTION_CONFLICT if it has
 * members.
 */
public record SubscriptionId(String consumerGroup, int topicId) implements Encodable {
  /** The consumer group whose acknowledgements mark dead letters as resolved. */
  public static final String RESOLVING_GROUP = "%OPERATOR%";

  public SubscriptionId {
    Limits.checkName("consumer group", consumerGroup);
  }

  public static SubscriptionId decode(ByteBuf source) {
    return new SubscriptionId(Wire.readString(source), Wire.readVarInt(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, consumerGroup);
    Wire.writeVarInt(target, topicId);
  }
}
