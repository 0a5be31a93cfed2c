package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/** The consumer groups that subscribe to the topic of {@code request}. */
public record TopicSubscribers(GetSubscribersRequest request, List<String> consumerGroups)
    implements Encodable {
  public static TopicSubscribers decode(ByteBuf source) {
    return new TopicSubscribers(
        GetSubscribersRequest.decode(source), Wire.readList(source, Wire::readString));
  }

  @Override
  public void encode(ByteBuf target) {
    request.encode(target);
    Wire.writeList(target, consumerGroups, Wire::writeString);
  }
}
