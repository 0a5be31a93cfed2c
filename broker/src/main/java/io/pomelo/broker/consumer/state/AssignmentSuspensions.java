package io.pomelo.broker.consumer.state;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.inspection.SuspendAssignmentsRequest;
import io.pomelo.raft.machine.Proposer;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The replicated set of suspensions. A subscription that has one is granted no queue. */
public final class AssignmentSuspensions {
  private static final String SECTION_NAME = "grant-suspensions";

  /**
   * A negative {@code operationId} is the negated position of a start that {@code StartAligner}
   * completes.
   */
  public record Suspension(SubscriptionId subscription, long operationId) implements Encodable {
    static Suspension decode(ByteBuf source) {
      return new Suspension(SubscriptionId.decode(source), source.readLong());
    }

    @Override
    public void encode(ByteBuf target) {
      subscription.encode(target);
      target.writeLong(operationId);
    }

    public boolean awaitsAlignment() {
      return operationId < 0;
    }

    public void proposeEnd(Proposer proposer) {
      proposer.proposeCommand(
          CommandType.SUSPEND_ASSIGNMENTS,
          new SuspendAssignmentsRequest(subscription, operationId, /* isSuspended= */ false));
    }
  }

  private final Set<Suspension> suspensions = new LinkedHashSet<>();

  AssignmentSuspensions(Checkpoint checkpoint) {
    ByteBuf section = checkpoint.getSection(SECTION_NAME);
    if (section != null) {
      suspensions.addAll(Wire.readList(section, Suspension::decode));
    }
  }

  /** Returns the mutable set, which is empty below format version 3. */
  Set<Suspension> getSuspensions() {
    return suspensions;
  }

  boolean isSuspended(SubscriptionId id) {
    return !suspensions.isEmpty()
        && suspensions.stream().anyMatch(suspension -> suspension.subscription().equals(id));
  }

  void captureCheckpoint(CheckpointBuilder builder) {
    if (!suspensions.isEmpty()) {
      List<Suspension> captured = List.copyOf(suspensions);
      builder.addSnapshotSection(SECTION_NAME, target -> Wire.writeList(target, captured));
    }
  }
}
