package io.pomelo.broker.consumer.state;

import io.pomelo.protocol.consumer.AssignmentUpdate;
import io.pomelo.protocol.consumer.HeartbeatRequest;
import io.pomelo.protocol.consumer.KeyLeaseStatus;
import io.pomelo.protocol.consumer.LeasedKeys;
import io.pomelo.protocol.consumer.QueueAssignment;
import io.pomelo.protocol.consumer.QueueRestriction;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Builds the response to one member's join or heartbeat. */
public final class AssignmentReader {
  private final GroupState state;
  private final GroupDirectory directory;
  private final Member member;

  public AssignmentReader(GroupState state, Member member) {
    this.state = state;
    this.member = member;
    directory = state.getDirectory();
  }

  public AssignmentUpdate createUpdate(HeartbeatRequest heartbeat) {
    AssignmentUpdate update =
        member.getAssignmentSince(heartbeat.knownVersion(), state.getMetadataVersion());
    Set<Integer> requestedIds = new HashSet<>(heartbeat.restrictedQueueIds());
    List<QueueRestriction> restrictions =
        Stream.concat(
                update.assignedQueues().stream().map(QueueAssignment::queueId),
                heartbeat.restrictedQueueIds().stream())
            .distinct()
            .flatMap(queueId -> findRestriction(queueId).stream())
            .filter(
                restriction ->
                    !restriction.keys().isEmpty() || requestedIds.contains(restriction.queueId()))
            .toList();
    return update.withLeases(new KeyLeaseStatus(restrictions));
  }

  private Optional<QueueRestriction> findRestriction(int queueId) {
    Subscription subscription = directory.findSubscription(member.getGroup(), queueId);
    if (subscription == null
        || !subscription.getOwnership().isOwnedBy(directory.getSlot(queueId), member)) {
      return Optional.empty();
    }
    int slot = directory.getSlot(queueId);
    return Optional.of(
        new QueueRestriction(
            queueId,
            subscription.getOwnership().getEpoch(slot),
            state.getMigration().isWithheld(subscription, queueId)
                ? LeasedKeys.ALL
                : LeasedKeys.NONE,
            subscription.getProgress().getProgress(slot)));
  }
}
