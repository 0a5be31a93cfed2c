package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * DESCRIBE_QUEUES: lists a topic's queues in one broker group, as the answering replica has applied
 * them. The response is a {@link DescribeQueuesResponse}, METADATA_STALE, TOPIC_NOT_FOUND or
 * REPLICA_UNAVAILABLE.
 *
 * @param consumerGroup the group whose watermarks to report, or empty
 * @param needsExactStart whether each start offset must be the first unexpired one, which can take
 *     reads of the indexes
 */
public record DescribeQueuesRequest(
    int topicId, long requiredMetadataVersion, String consumerGroup, boolean needsExactStart)
    implements Encodable {
  public DescribeQueuesRequest(int topicId, long requiredMetadataVersion, String consumerGroup) {
    this(topicId, requiredMetadataVersion, consumerGroup, false);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarInt(target, topicId);
    target.writeLong(requiredMetadataVersion);
    Wire.writeString(target, consumerGroup);
    if (needsExactStart) {
      target.writeBoolean(true);
    }
  }

  public static DescribeQueuesRequest decode(ByteBuf source) {
    return new DescribeQueuesRequest(
        Wire.readVarInt(source),
        source.readLong(),
        Wire.readString(source),
        source.isReadable() && source.readBoolean());
  }
}
