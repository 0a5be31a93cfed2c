package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The response to a {@link DescribeQueuesRequest}.
 *
 * @param restoreGeneration that of the broker group; offsets of an earlier one may have been reused
 * @param decidedMoveIds see {@link KeyLeaseStatus#decidedMoveIds}
 */
public record DescribeQueuesResponse(
    List<QueueDescription> queues,
    long metadataVersion,
    long restoreGeneration,
    List<Long> decidedMoveIds)
    implements Encodable {
  public DescribeQueuesResponse(
      List<QueueDescription> queues, long metadataVersion, long restoreGeneration) {
    this(queues, metadataVersion, restoreGeneration, List.of());
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, queues);
    Wire.writeVarLong(target, metadataVersion);
    Wire.writeVarLong(target, restoreGeneration);
    if (!decidedMoveIds.isEmpty()) {
      Wire.writeList(target, decidedMoveIds, ByteBuf::writeLong);
    }
  }

  public static DescribeQueuesResponse decode(ByteBuf source) {
    return new DescribeQueuesResponse(
        Wire.readList(source, QueueDescription::decode),
        Wire.readVarLong(source),
        source.isReadable() ? Wire.readVarLong(source) : 0,
        source.isReadable() ? Wire.readList(source, ByteBuf::readLong) : List.of());
  }
}
