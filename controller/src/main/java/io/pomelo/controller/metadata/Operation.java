package io.pomelo.controller.metadata;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.OperationRequest;
import io.pomelo.protocol.operation.OperationStatus;
import io.pomelo.protocol.operation.Outcome;
import io.pomelo.protocol.operation.StepId;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a running operation.
 *
 * @param stepId changes with each update
 * @param progress only the operation's kind reads it; empty before the first update
 */
@SuppressWarnings(
    "ArrayRecordComponent") // Instances are not compared, and the array is never written.
public record Operation(
    StepId stepId,
    OperationRequest request,
    int requestBytes,
    int completedCount,
    byte[] progress) {
  static Operation readFrom(ByteBuf source) {
    return new Operation(
        StepId.decode(source),
        OperationRequest.decodeWithKind(source),
        Wire.readVarInt(source),
        Wire.readVarInt(source),
        Wire.readBytes(source));
  }

  void writeTo(ByteBuf target) {
    stepId.encode(target);
    request.encodeWithKind(target);
    Wire.writeVarInt(target, requestBytes);
    Wire.writeVarInt(target, completedCount);
    Wire.writeBytes(target, progress);
  }

  public long getId() {
    return stepId.operationId();
  }

  public OperationStatus toStatus(String waitCause, @Nullable Outcome outcome) {
    return new OperationStatus(
        getId(),
        request.getKind(),
        request.describeSubject(),
        completedCount,
        request.countItems(),
        waitCause,
        outcome);
  }
}
