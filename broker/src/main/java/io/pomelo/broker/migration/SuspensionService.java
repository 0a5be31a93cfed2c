package io.pomelo.broker.migration;

import io.pomelo.broker.consumer.state.AssignmentSuspensions.Suspension;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.Wire;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.SuspendAssignmentsRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Serves SUSPEND_ASSIGNMENTS, with which an operator's command waits for all handler calls before
 * it moves a sealed queue back. The leases are not replicated: a new leader starts a full one for
 * each suspension.
 */
public final class SuspensionService {
  private static final int MAX_SUSPENSIONS = 4096;
  private static final long LEASE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(SuspendAssignmentsRequest.LEASE_MS);

  private final BrokerContext context;
  private final GroupState state;
  private final Map<Suspension, Long> deadlinesNanos = new HashMap<>();

  public SuspensionService(BrokerContext context, GroupState state) {
    this.context = context;
    this.state = state;
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.SUSPEND_ASSIGNMENTS, SuspendAssignmentsRequest::decode, this::handleRequest);
    context
        .dispatcher()
        .registerCommandHandler(CommandType.SUSPEND_ASSIGNMENTS, this::applyRequest);
  }

  /** Only the leader calls this. */
  public void expireLeases() {
    if (state.getSuspensions().isEmpty()) {
      return;
    }
    long nowNanos = context.clock().getMonotonicNanos();
    for (Suspension suspension : List.copyOf(state.getSuspensions())) {
      if (!suspension.awaitsAlignment()
          && nowNanos - deadlinesNanos.computeIfAbsent(suspension, _ -> nowNanos + LEASE_NANOS)
              >= 0) {
        deadlinesNanos.remove(suspension);
        suspension.proposeEnd(context.proposer());
      }
    }
  }

  public void onLeadershipLost() {
    deadlinesNanos.clear();
  }

  private void handleRequest(Request request, SuspendAssignmentsRequest suspend) {
    state.checkFormatVersion(FrameType.SUSPEND_ASSIGNMENTS, FormatVersion.V3);
    if (suspend.operationId() <= 0) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "operationId is " + suspend.operationId() + ", but must be positive");
    }
    if (suspend.isSuspended()
        && !state
            .getSuspensions()
            .contains(new Suspension(suspend.subscription(), suspend.operationId()))) {
      Limits.checkLimit(
          "suspension count", state.getSuspensions().size() + 1L, MAX_SUSPENSIONS, "suspensions");
    }
    context.proposer().proposeRequest(request, CommandType.SUSPEND_ASSIGNMENTS, suspend);
  }

  private boolean applyRequest(Command command) {
    SuspendAssignmentsRequest suspend = SuspendAssignmentsRequest.decode(command.body());
    Suspension suspension = new Suspension(suspend.subscription(), suspend.operationId());
    // The next poll starts a new lease.
    deadlinesNanos.remove(suspension);
    state.setSuspended(suspension, suspend.isSuspended());
    Subscription subscription = state.getDirectory().findSubscription(suspend.subscription());
    int ownedCount = subscription == null ? 0 : subscription.getOwnership().countOwnedQueues();
    int revokedCount =
        subscription == null ? 0 : countRevokedQueues(subscription, suspend.minOpenedVersion());
    command.sendResponse(
        target -> {
          Wire.writeVarInt(target, ownedCount);
          Wire.writeVarInt(target, revokedCount);
        });
    return true;
  }

  private int countRevokedQueues(Subscription subscription, long minOpenedVersion) {
    int topicId = subscription.getQueues().getTopicId();
    return (int)
        Objects.requireNonNull(state.getQueueTable().findTopicById(topicId))
            .listQueues(context.groupId())
            .stream()
            .filter(queue -> queue.openedVersion() >= minOpenedVersion)
            .mapToInt(queue -> state.getDirectory().getSlot(queue.queueId()))
            .filter(subscription.getOwnership()::isRevoked)
            .count();
  }
}
