package io.pomelo.protocol.operation;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;

/**
 * DESCRIBE_OPERATIONS. The response is a list of {@link OperationStatus}, by id.
 *
 * @param operationId a running or recently ended operation, or {@link #ALL_RUNNING}
 * @param consumerGroup unless empty, limits the response to the operations of that consumer group
 */
public record DescribeOperationsRequest(long operationId, String consumerGroup)
    implements Encodable {
  public static final long ALL_RUNNING = 0;

  public static DescribeOperationsRequest decode(ByteBuf source) {
    return new DescribeOperationsRequest(Wire.readVarLong(source), Wire.readString(source));
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, operationId);
    Wire.writeString(target, consumerGroup);
  }
}
