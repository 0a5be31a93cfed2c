package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * LIST_SUBSCRIPTIONS: asks for a {@link Page} of {@link SubscriptionStatus}es, by topic id.
 *
 * @param consumerGroup empty for all groups
 */
public record ListSubscriptionsRequest(String consumerGroup, Cursor cursor) implements Encodable {
  public static ListSubscriptionsRequest decode(ByteBuf source) {
    return new ListSubscriptionsRequest(Wire.readString(source), Cursor.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, consumerGroup);
    cursor.encode(target);
  }
}
