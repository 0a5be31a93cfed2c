package io.pomelo.protocol.growth;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * DESCRIBE_HANDOVER: asks a group's leader what a subscription has yet to handle in sealed queues.
 * The response is a {@link DescribeHandoverResponse}.
 *
 * @param consumerGroup empty for a reader, which knows its own progress
 */
public record DescribeHandoverRequest(
    long requiredMetadataVersion, String consumerGroup, List<Integer> queueIds)
    implements Encodable {
  public static final int MAX_QUEUE_COUNT = 1024;

  public static DescribeHandoverRequest decode(ByteBuf source) {
    return new DescribeHandoverRequest(
        source.readLong(),
        Wire.readString(source),
        Wire.readList(source, MAX_QUEUE_COUNT, Wire::readVarInt));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target.writeLong(requiredMetadataVersion), consumerGroup);
    Wire.writeList(target, queueIds, Wire::writeVarInt);
  }
}
