package io.pomelo.protocol.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.TopicNames;
import io.pomelo.protocol.Wire;
import java.util.UUID;

/**
 * RAISE_QUEUE_COUNT. Splits queues of the topic {@code name}, within their groups. The current
 * count changes nothing, and a lower one is refused.
 */
public record RaiseQueueCountRequest(UUID operationId, String name, int queueCount)
    implements MetadataChangeRequest {
  public RaiseQueueCountRequest {
    TopicNames.checkName(name);
  }

  public static RaiseQueueCountRequest decode(ByteBuf source) {
    return new RaiseQueueCountRequest(
        Wire.readUuid(source), Wire.readString(source), source.readInt());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeUuid(target, operationId);
    Wire.writeString(target, name);
    target.writeInt(queueCount);
  }
}
