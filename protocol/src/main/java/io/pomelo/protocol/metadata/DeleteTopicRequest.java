package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/** DELETE_TOPIC. Discards the topic's messages, timers and subscriptions. */
public record DeleteTopicRequest(UUID operationId, String name) implements MetadataChangeRequest {
  public DeleteTopicRequest {
    TopicNames.checkName(name);
  }

  public static DeleteTopicRequest decode(ByteBuf source) {
    return new DeleteTopicRequest(Wire.readUuid(source), Wire.readString(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    Wire.writeString(target, name);
  }
}
