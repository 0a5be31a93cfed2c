package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;

/**
 * GET_SUBSCRIBERS, from a group that has received its first queues of a topic to any replica of the
 * group that sealed their predecessors. The response is {@link TopicSubscribers}, or
 * METADATA_STALE.
 */
public record GetSubscribersRequest(int topicId, long sealedVersion) implements Encodable {
  public static GetSubscribersRequest decode(ByteBuf source) {
    return new GetSubscribersRequest(source.readInt(), source.readLong());
  }

  @Override
  public void encode(ByteBuf target) {
    target.writeInt(topicId).writeLong(sealedVersion);
  }
}
