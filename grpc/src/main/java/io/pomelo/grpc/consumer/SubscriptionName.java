package io.pomelo.grpc.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/** One consumer group on one topic. */
record SubscriptionName(String group, String topic) implements Encodable {
  static SubscriptionName decode(ByteBuf source) {
    return new SubscriptionName(Wire.readString(source), Wire.readString(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target, group);
    Wire.writeString(target, topic);
  }
}
