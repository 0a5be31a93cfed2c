package io.pomelo.broker.migration;

import io.pomelo.broker.consumer.ConsumerService;
import io.pomelo.broker.consumer.state.ExpiryDelays;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.MigrationRules;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.core.BrokerComponent;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.timer.TimerService;
import io.pomelo.broker.transaction.TransactionService;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesRequest.Successor;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.growth.GroupReport;
import io.pomelo.protocol.growth.GrowthWait;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionId;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the parts of this package to the broker, and finds the sealed queues that are empty. */
public final class SealMigration implements BrokerComponent, MigrationRules {
  private static final Logger LOGGER = LoggerFactory.getLogger(SealMigration.class);
  private static final long MIN_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A pass may read millions of timers, so the pause after it is this multiple of its duration. */
  private static final int SCAN_INTERVAL_FACTOR = 10;

  private final BrokerContext context;
  private final QueueTable queues;
  private final TransactionService transactions;
  private final TimerService timers;
  private final ConsumerService consumers;
  private final GroupState state;
  private final SuccessorProgress successors;
  private final SuccessorGate gate;
  private final OldMemberGuard oldMembers;
  private final SuccessorLocks locks;
  private final SubscriptionHandover inheritance;
  private final SuspensionService suspensions;
  private final StartAligner startAligner;
  private final SkippedCalls skippedCalls;
  private final SealedHoldMonitor expiryHolds;

  /** Every group of a topic must refuse a start, or the others would copy its subscription. */
  private final SealedHoldMonitor startHolds;

  private @Nullable SealedRangeScan scan;

  /** The start of the running pass, or else the earliest start of the next. */
  private long scanStartNanos;

  private List<Integer> finishedQueueIds = List.of();
  private List<GrowthWait> waits = List.of();

  public SealMigration(
      BrokerContext context,
      QueueTable queues,
      TransactionService transactions,
      TimerService timers,
      ConsumerService consumers) {
    this.context = context;
    this.queues = queues;
    this.transactions = transactions;
    this.timers = timers;
    this.consumers = consumers;
    scanStartNanos = context.clock().getMonotonicNanos();
    state = consumers.getState();
    successors = new SuccessorProgress(context.groupId(), state);
    gate = new SuccessorGate(context, state, successors);
    oldMembers = new OldMemberGuard(context, state, successors, gate);
    locks = new SuccessorLocks(context, state, successors);
    inheritance = new SubscriptionHandover(context, queues, state);
    suspensions = new SuspensionService(context, state);
    startAligner = new StartAligner(context, state, successors);
    skippedCalls = new SkippedCalls(context.clock(), state);
    expiryHolds = new SealedHoldMonitor(context, queues, /* includesAllSealedQueues= */ false);
    startHolds = new SealedHoldMonitor(context, queues, /* includesAllSealedQueues= */ true);
    new KeyReplayService(context.proposer(), state, consumers.getEditor())
        .registerHandlers(context.dispatcher());
    new HandoverService(context, state, transactions, successors, startAligner, skippedCalls)
        .registerHandlers();
    state.setMigration(this);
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
  }

  public GroupReport createReport() {
    return new GroupReport(
        context.groupId(),
        inheritance.getInheritedVersion(),
        finishedQueueIds,
        isConverting() ? oldMembers.listWaits() : waits,
        context.memory().getBudgetBytes(),
        context.log().getFormatVersion(),
        List.of(),
        queues.getMoves().getGivenUpQueues().getCount());
  }

  @Override
  public void poll() {
    if (context.log().isLeader()) {
      suspensions.expireLeases();
    }
    if (!queues.getSeals().hasSealedQueues() || !context.log().isLeader() || isConverting()) {
      scan = null;
      finishedQueueIds = List.of();
      waits = List.of();
      return;
    }
    long nowNanos = context.clock().getMonotonicNanos();
    if (scan == null && nowNanos - scanStartNanos >= 0) {
      scan = new SealedRangeScan(context, queues, transactions, timers, consumers);
      scanStartNanos = nowNanos;
    }
    if (scan != null && advanceScan(scan)) {
      scan = null;
      scanStartNanos =
          nowNanos
              + Math.max(
                  MIN_SCAN_INTERVAL_NANOS, SCAN_INTERVAL_FACTOR * (nowNanos - scanStartNanos));
    }
  }

  /**
   * Once the metadata has shards, a sealed queue is converted, and no longer removed when empty.
   */
  private boolean isConverting() {
    return queues.getMetadata().getShards().isEnabled();
  }

  /** Returns whether the pass has ended. */
  private boolean advanceScan(SealedRangeScan runningScan) {
    try {
      if (!runningScan.advanceScan()) {
        return false;
      }
      finishedQueueIds = runningScan.listFinishedQueueIds();
      waits = runningScan.listWaits();
    } catch (IOException e) {
      LOGGER.warn(
          "Sealed queues are not removed yet, because timers are unreadable: {}", e.getMessage());
    }
    return true;
  }
}
