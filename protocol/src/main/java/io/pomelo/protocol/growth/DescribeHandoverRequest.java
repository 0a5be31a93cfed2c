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
 * @param timerKeys the keys for which the response must tell whether they have no unacknowledged
 *     timer. A broker before version 0.3 ignores them
 */
public record DescribeHandoverRequest(
    long requiredMetadataVersion,
    String consumerGroup,
    List<Integer> queueIds,
    List<Integer> timerKeys)
    implements Encodable {
  public static final int MAX_QUEUE_COUNT = 1024;
  public static final int MAX_TIMER_KEYS = 16_384;

  public DescribeHandoverRequest(
      long requiredMetadataVersion, String consumerGroup, List<Integer> queueIds) {
    this(requiredMetadataVersion, consumerGroup, queueIds, List.of());
  }

  public static DescribeHandoverRequest decode(ByteBuf source) {
    return new DescribeHandoverRequest(
        source.readLong(),
        Wire.readString(source),
        Wire.readList(source, MAX_QUEUE_COUNT, Wire::readVarInt),
        source.isReadable() ? Wire.readList(source, MAX_TIMER_KEYS, ByteBuf::readInt) : List.of());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeString(target.writeLong(requiredMetadataVersion), consumerGroup);
    Wire.writeList(target, queueIds, Wire::writeVarInt);
    if (!timerKeys.isEmpty()) {
      Wire.writeList(target, timerKeys, ByteBuf::writeInt);
    }
  }
}
