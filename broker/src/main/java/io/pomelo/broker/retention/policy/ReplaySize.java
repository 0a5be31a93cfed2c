package io.pomelo.broker.retention.policy;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/** The part of a topic's backlog that a replay has added. */
public record ReplaySize(int topicId, long byteCount) implements Encodable {
  public static ReplaySize decode(ByteBuf source) {
    return new ReplaySize(source.readInt(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(topicId).writeLong(byteCount);
  }
}
