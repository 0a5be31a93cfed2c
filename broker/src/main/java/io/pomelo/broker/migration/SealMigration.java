package io.pomelo.broker.migration;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.consumer.state.ExpiryDelays;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.MigrationRules;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.history.PageReader;
import io.pomelo.broker.move.ImportThrottle;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesRequest.Successor;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.growth.CheckRelayReport;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.MetadataUpdate;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Connects the parts of this package that serve sealed queues, until they are merged, to the
 * broker.
 */
public final class SealMigration implements BrokerComponent, MigrationRules {
  private final BrokerContext context;
  private final QueueTable queues;
  private final MergeService merges;
  private final GroupState state;
  private final SuccessorProgress successors;
  private final SuccessorGate gate;
  private final OldMemberGuard oldMembers;
  private final OldReaderGuard oldReaders;
  private final SuccessorLocks locks;
  private final SubscriptionHandover inheritance;
  private final SuspensionService suspensions;
  private final StartAligner startAligner;
  private final SkippedCalls skippedCalls;
  private final SealedHoldMonitor expiryHolds;

  /** Every group of a topic must refuse a start, or the others would copy its subscription. */
  private final SealedHoldMonitor startHolds;

  public SealMigration(
      BrokerContext context,
      Checkpoint checkpoint,
      QueueTable queues,
      TransactionService transactions,
      ConsumerService consumers,
      PageReader history,
      ImportThrottle throttle) {
    this.context = context;
    this.queues = queues;

    state = consumers.getState();
    successors = new SuccessorProgress(context.groupId(), state);
    gate = new SuccessorGate(context, state, successors);
    oldMembers = new OldMemberGuard(context, state, successors, gate);
    oldReaders = new OldReaderGuard(context, queues);
    locks = new SuccessorLocks(context, state, successors);
    inheritance = new SubscriptionHandover(context, queues, state);
    suspensions = new SuspensionService(context, state);
    startAligner = new StartAligner(context, state, successors);
    skippedCalls = new SkippedCalls(context.clock(), state);
    expiryHolds = new SealedHoldMonitor(context, queues, /* includesAllSealedQueues= */ false);
    startHolds = new SealedHoldMonitor(context, queues, /* includesAllSealedQueues= */ true);
    new ProgressReplacer(state, consumers.getEditor()).registerHandlers(context.dispatcher());
    new HandoverService(
            context, state, transactions, successors, startAligner, skippedCalls, oldReaders)
        .registerHandlers();
    merges =
        new MergeService(
            context,
            checkpoint,
            transactions.getFifoMerger(),
            state,
            oldMembers,
            oldReaders,
            history,
            throttle);
    state.setMigration(this);
  }

  /** Returns, on the leader, false if {@code update} must wait for a merge. */
  public boolean admitUpdate(MetadataUpdate update) {
    return merges.admitUpdate(update);
  }

  /** Sends the requests to other groups that are due. */
  public void sendRequests(NodeRequestSender sender) {
    inheritance.requestSubscribers(sender);
    expiryHolds.poll(sender);
    if (context.log().isLeader()) {
      if (state.getFormatVersion() < FormatVersion.V3) {
        startHolds.poll(sender);
      }
      startAligner.poll(sender);
      oldMembers.poll();
      gate.poll(sender);
    }
  }

  @Override
  public boolean isWithheld(Subscription subscription, int queueId) {
    return gate.isWithheld(subscription, queueId);
  }

  @Override
  public boolean excludesOldMembers(Subscription subscription, int queueId) {
    return oldMembers.excludesOldMembers(subscription, queueId);
  }

  /**
   * Throws the retryable OVERLOADED if a new subscription of {@code join} may need {@link
   * StartAligner}, whose commands require format version 3.
   */
  @Override
  public void checkLatestStart(JoinGroupRequest join) {
    for (TopicSubscription requested : join.topics()) {
      int topicId = requested.topicId();
      if (state.getFormatVersion() < FormatVersion.V3
          && state
                  .getDirectory()
                  .findSubscription(new SubscriptionId(join.consumerGroup(), topicId))
              == null
          && startHolds.getReleaseAgeMs(topicId) == 0) {
        throw new PomeloException(
            ErrorCode.OVERLOADED,
            "below format version 3, a start at the latest waits until the sealed queues of topic '%s' report no open transaction; decide those, or finish the upgrade"
                .formatted(state.getTopicName(topicId)));
      }
    }
  }

  @Override
  public LockQueuesRequest prepareLocks(LockQueuesRequest request) {
    return gate.prepareLocks(request);
  }

  @Override
  public void onStarted(Subscription subscription) {
    successors.requireAlignment(subscription, context.dispatcher().getCommandPosition());
  }

  @Override
  public void onSkipping(
      Subscription subscription,
      Action action,
      QueueOffset target,
      boolean renewsAssignment,
      BooleanSupplier isReportedByOwner) {
    skippedCalls.trackSkippedCalls(
        subscription, action, target, renewsAssignment, isReportedByOwner);
  }

  @Override
  public boolean admitLock(Subscription subscription, int queueId) {
    return state.getFormatVersion() < FormatVersion.V3
        || !locks.awaitsSuccessorRelease(subscription, queueId);
  }

  @Override
  public boolean admitSuccessor(
      Subscription subscription, LockQueuesRequest request, Successor successor) {
    return locks.admitSuccessor(subscription, request, successor);
  }

  @Override
  public ExpiryDelays getExpiryDelays() {
    return expiryHolds;
  }

  @Override
  public void onLeadershipLost() {
    suspensions.onLeadershipLost();
    startAligner.onLeadershipLost();
    gate.onLeadershipLost();
    oldReaders.onLeadershipLost();
    merges.onLeadershipLost();
  }

  @Override
  public void captureCheckpoint(CheckpointBuilder builder) {
    merges.captureCheckpoint(builder);
  }

  public GroupReport createReport() {
    return new GroupReport(
        context.groupId(),
        inheritance.getInheritedVersion(),
        merges.listFinishedQueueIds(),
        Stream.of(oldMembers.listWaits(), oldReaders.listWaits(), merges.listWaits())
            .flatMap(List::stream)
            .limit(GroupReport.MAX_WAITS)
            .toList(),
        context.memory().getBudgetBytes(),
        context.log().getFormatVersion(),
        List.of(),
        queues.getMoves().getGivenUpQueues().getCount(),
        queues.computeLayoutBytes(),
        CheckRelayReport.EMPTY);
  }

  @Override
  public void poll() {
    merges.poll();
    if (context.log().isLeader()) {
      suspensions.expireLeases();
      oldReaders.poll();
    }
  }
}
