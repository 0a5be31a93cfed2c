package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/**
 * CREATE_TOPIC. Fails with TOPIC_EXISTS if another operation has created {@code name}.
 *
 * @param queueCount the total over all groups, or {@link #DEFAULT_QUEUE_COUNT}
 */
public record CreateTopicRequest(UUID operationId, String name, int queueCount, TopicConfig config)
    implements MetadataChangeRequest {
  /** Lets the controller choose: 8 queues per group. */
  public static final int DEFAULT_QUEUE_COUNT = 0;

  public CreateTopicRequest {
    TopicNames.checkName(name);
    if (queueCount < 0) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT, "queue count " + queueCount + " is negative");
    }
  }

  public static CreateTopicRequest decode(ByteBuf source) {
    return new CreateTopicRequest(
        Wire.readUuid(source),
        Wire.readString(source),
        source.readInt(),
        TopicConfig.decode(source)
            .withMinRetentionMs(source.isReadable() ? Wire.readVarLong(source) : 0));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    Wire.writeString(target, name);
    target.writeInt(queueCount);
    config.encode(target);
    if (config.minRetentionMs() > 0) {
      Wire.writeVarLong(target, config.minRetentionMs());
    }
  }
}
