package io.pomelo.protocol.inspection;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * LIST_QUEUE_PROGRESS and LIST_MEMBERS: asks for a {@link Page} of a subscription's {@link
 * QueueStatus}es or {@link MemberStatus}es. It is empty if there is no such subscription.
 */
public record SubscriptionPageRequest(SubscriptionId subscription, Cursor cursor)
    implements Encodable {
  public static SubscriptionPageRequest decode(ByteBuf source) {
    return new SubscriptionPageRequest(SubscriptionId.decode(source), Cursor.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    subscription.encode(target);
    cursor.encode(target);
  }
}
