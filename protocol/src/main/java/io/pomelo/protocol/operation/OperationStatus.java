package io.pomelo.protocol.operation;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.OperationRequest;
import org.jspecify.annotations.Nullable;

/**
 * An operation of the controller.
 *
 * @param operationId the metadata version that started it
 * @param waitCause what a running operation waits for, or empty
 * @param outcome null while it runs
 */
public record OperationStatus(
    long operationId,
    OperationRequest.Kind kind,
    String subject,
    int completedCount,
    int totalCount,
    String waitCause,
    @Nullable Outcome outcome)
    implements Encodable {

  public static OperationStatus decode(ByteBuf source) {
    return new OperationStatus(
        Wire.readVarLong(source),
        Wire.readEnum(source, OperationRequest.KINDS),
        Wire.readString(source),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readString(source),
        source.readBoolean() ? Outcome.decode(source) : null);
  }

  @Override
  public void encode(ByteBuf target) {
    Wire.writeVarLong(target, operationId);
    Wire.writeString(target.writeByte(OperationRequest.KINDS.indexOf(kind)), subject);
    Wire.writeVarInt(target, completedCount);
    Wire.writeVarInt(target, totalCount);
    Wire.writeString(target, waitCause);
    target.writeBoolean(outcome != null);
    if (outcome != null) {
      outcome.encode(target);
    }
  }
}
