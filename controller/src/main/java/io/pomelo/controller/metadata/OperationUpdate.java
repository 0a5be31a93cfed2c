package io.pomelo.controller.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.NodeMetadata;
import io.pomelo.protocol.operation.Outcome;
import io.pomelo.protocol.operation.StepId;
import org.jspecify.annotations.Nullable;

/**
 * A command of the controller leader's own, which stores an operation's progress or ends it. It has
 * no effect unless the operation is still at {@code baseStepId}. It needs format version 4.
 *
 * @param outcome null if the operation continues
 * @param node the addresses that the update publishes, if any
 */
@SuppressWarnings(
    "ArrayRecordComponent") // Instances are not compared, and the array is never written.
public record OperationUpdate(
    StepId baseStepId,
    int completedCount,
    byte[] progress,
    @Nullable Outcome outcome,
    @Nullable NodeMetadata node)
    implements Encodable {
  /** No frame type has this code. */
  public static final int COMMAND_TYPE = 200;

  public static OperationUpdate decode(ByteBuf source) {
    return new OperationUpdate(
        StepId.decode(source),
        Wire.readVarInt(source),
        Wire.readBytes(source),
        source.readBoolean() ? Outcome.decode(source) : null,
        source.readBoolean() ? NodeMetadata.decode(source) : null);
  }

  @Override
  public void encode(ByteBuf target) {
    baseStepId.encode(target);
    Wire.writeVarInt(target, completedCount);
    Wire.writeBytes(target, progress);
    target.writeBoolean(outcome != null);
    if (outcome != null) {
      outcome.encode(target);
    }
    target.writeBoolean(node != null);
    if (node != null) {
      node.encode(target);
    }
  }
}
