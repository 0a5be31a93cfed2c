package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/**
 * PAUSE_SUBSCRIPTIONS: pauses or resumes existing subscriptions of one consumer group. It needs
 * format version 4.
 *
 * @param topicName empty for all topics
 */
public record PauseSubscriptionsRequest(
    UUID operationId, String consumerGroup, String topicName, boolean isPaused)
    implements MetadataChangeRequest {
  public PauseSubscriptionsRequest {
    Limits.checkName("consumer group", consumerGroup);
  }

  public static PauseSubscriptionsRequest decode(ByteBuf source) {
    return new PauseSubscriptionsRequest(
        Wire.readUuid(source),
        Wire.readString(source),
        Wire.readString(source),
        source.readBoolean());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    Wire.writeString(target, consumerGroup);
    Wire.writeString(target, topicName);
    target.writeBoolean(isPaused);
  }
}
