package io.pomelo.protocol.consumer;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import java.util.List;

/**
 * The response to a {@link DescribeQueuesRequest}.
 *
 * @param restoreGeneration that of the broker group; offsets of an earlier one may have been reused
 */
public record DescribeQueuesResponse(
    List<QueueDescription> queues, long metadataVersion, long restoreGeneration)
    implements Encodable {
  @Override
  public void encode(ByteBuf target) {
    Wire.writeList(target, queues);
    Wire.writeVarLong(target, metadataVersion);
    Wire.writeVarLong(target, restoreGeneration);
  }

  public static DescribeQueuesResponse decode(ByteBuf source) {
    return new DescribeQueuesResponse(
        Wire.readList(source, QueueDescription::decode),
        Wire.readVarLong(source),
        source.isReadable() ? Wire.readVarLong(source) : 0);
  }
}
