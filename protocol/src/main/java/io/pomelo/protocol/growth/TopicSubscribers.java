package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The consumer groups that subscribe to the topic of {@code request}.
 *
 * @param useTimesMs when each subscription was last created or joined, in the same order; empty
 *     from a group below format version 2 and from version 0.2
 */
public record TopicSubscribers(
    GetSubscribersRequest request, List<String> consumerGroups, List<Long> useTimesMs)
    implements Encodable {
  public static TopicSubscribers decode(ByteBuf source) {
    return new TopicSubscribers(
        GetSubscribersRequest.decode(source),
        Wire.readList(source, Wire::readString),
        source.isReadable() ? Wire.readList(source, ByteBuf::readLong) : List.of());
  }

  @Override
  public void encode(ByteBuf target) {
    request.encode(target);
    Wire.writeList(target, consumerGroups, Wire::writeString);
    if (!useTimesMs.isEmpty()) {
      Wire.writeList(target, useTimesMs, ByteBuf::writeLong);
    }
  }
}
