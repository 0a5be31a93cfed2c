package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.SelfAssignment.SplitFence;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.inspection.SubscriptionId;

/** The fence that a subscription has on the queue with {@code queueId}. */
record QueueFence(SubscriptionId subscription, int queueId, SplitFence fence) implements Encodable {
  static QueueFence decode(ByteBuf source) {
    return new QueueFence(
        SubscriptionId.decode(source), source.readInt(), SplitFence.decode(source));
  }

  @Override
  public void encode(ByteBuf target) {
    subscription.encode(target);
    fence.encode(target.writeInt(queueId));
  }
}
