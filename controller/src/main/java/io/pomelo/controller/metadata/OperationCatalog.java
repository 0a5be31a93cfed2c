package io.pomelo.controller.metadata;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.metadata.OperationRequest;
import io.pomelo.protocol.operation.OperationStatus;
import io.pomelo.protocol.operation.StepId;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicated records of the running operations, and the outcomes of the most recent ones. */
public final class OperationCatalog {
  /** Keeps one consumer group that waits for a broker group from taking all slots. */
  static final int MAX_OPERATIONS_PER_SUBJECT = 16;

  /** Bounds the memory of the requests. */
  static final int MAX_REQUEST_BYTES = 16 << 20;

  static final int MAX_ENDED_OPERATIONS = 1024;
  private static final String SECTION = "operations";

  private final SortedMap<Long, Operation> operationsById = new TreeMap<>();
  private final SequencedMap<Long, OperationStatus> endedById = new LinkedHashMap<>();

  public void restoreCheckpoint(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION);
    if (section != null) {
      Wire.readList(section, Operation::readFrom)
          .forEach(operation -> operationsById.put(operation.getId(), operation));
      Wire.readList(section, OperationStatus::decode)
          .forEach(status -> endedById.put(status.operationId(), status));
    }
  }

  public void captureCheckpoint(CheckpointBuilder builder) {
    if (!operationsById.isEmpty() || !endedById.isEmpty()) {
      ByteBuf section = Unpooled.buffer();
      Wire.writeList(
          section, operationsById.values(), (target, operation) -> operation.writeTo(target));
      Wire.writeList(section, endedById.values());
      builder.addSection(SECTION, section);
    }
  }

  /** Returns a view of the running operations, by id. */
  public Collection<Operation> getRunningOperations() {
    return operationsById.values();
  }

  public @Nullable OperationStatus findEndedOperation(long operationId) {
    return endedById.get(operationId);
  }

  /**
   * Throws, and changes nothing, if the running operations leave no capacity for {@code request}.
   */
  void addOperation(long operationId, OperationRequest request) {
    ByteBuf encoding = Unpooled.buffer();
    request.encode(encoding);
    BitSet slots = new BitSet();
    int requestBytes = encoding.readableBytes();
    int subjectCount = 0;
    for (Operation other : operationsById.values()) {
      slots.set(other.stepId().slot());
      requestBytes += other.requestBytes();
      subjectCount += other.request().describeSubject().equals(request.describeSubject()) ? 1 : 0;
    }
    int slot = slots.nextClearBit(0);
    if (slot == StepId.SLOT_COUNT
        || requestBytes > MAX_REQUEST_BYTES
        || subjectCount == MAX_OPERATIONS_PER_SUBJECT) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          "the controller has %d unfinished operations, %d of them of %s; see 'pomelo cluster progress'"
              .formatted(operationsById.size(), subjectCount, request.describeSubject()));
    }
    operationsById.put(
        operationId,
        new Operation(
            new StepId(slot, operationId, 0), request, encoding.readableBytes(), 0, new byte[0]));
  }

  boolean isCurrent(StepId stepId) {
    Operation operation = operationsById.get(stepId.operationId());
    return operation != null && operation.stepId().equals(stepId);
  }

  /** The base of {@code update} must be {@linkplain #isCurrent current}. */
  void applyUpdate(OperationUpdate update) {
    StepId base = update.baseStepId();
    Operation current = Objects.requireNonNull(operationsById.get(base.operationId()));
    Operation next =
        new Operation(
            new StepId(base.slot(), base.operationId(), base.revision() + 1),
            current.request(),
            current.requestBytes(),
            update.completedCount(),
            update.progress());
    if (update.outcome() == null) {
      operationsById.put(next.getId(), next);
    } else {
      operationsById.remove(next.getId());
      endedById.put(next.getId(), next.toStatus("", update.outcome()));
      if (endedById.size() > MAX_ENDED_OPERATIONS) {
        endedById.pollFirstEntry();
      }
    }
  }
}
