package io.pomelo.broker.consumer.assignment;

import io.pomelo.broker.consumer.assignment.QueuePosition.Resolution;
import io.pomelo.broker.consumer.state.ConsumerGroup;
import io.pomelo.broker.consumer.state.GroupDirectory;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.SelfAssignment;
import io.pomelo.broker.consumer.state.SelfAssignment.QueueLock;
import io.pomelo.broker.consumer.state.SelfAssignment.SplitFence;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.state.TopicLookup;
import io.pomelo.broker.consumer.subscription.SubscriptionService;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.CommitOffsetsRequest;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.InheritedCommit;
import io.pomelo.protocol.consumer.CommitOffsetsRequest.OffsetCommit;
import io.pomelo.protocol.consumer.CommitOffsetsResponse;
import io.pomelo.protocol.consumer.CommitSource;
import io.pomelo.protocol.consumer.GetOffsetsRequest;
import io.pomelo.protocol.consumer.GetOffsetsResponse;
import io.pomelo.protocol.consumer.LockQueuesRequest;
import io.pomelo.protocol.consumer.LockQueuesRequest.Successor;
import io.pomelo.protocol.consumer.LockQueuesResponse;
import io.pomelo.protocol.consumer.QueueDescription;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.consumer.ReportMembersRequest;
import io.pomelo.protocol.consumer.ReportMembersRequest.MemberCount;
import io.pomelo.protocol.consumer.ResolvePullRequest;
import io.pomelo.protocol.consumer.ResolvePullResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.storage.index.QueueIndexStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Stores the offsets and queue locks of consumers that do not join their group, as RocketMQ clients
 * do not. They use the same subscriptions as members, so retention and inspection treat both alike.
 *
 * <p>Every renewal is a command. Each replica notes when it applied them, which is after the holder
 * sent them, and the leader expires all locks up to a log position once a whole lease has passed
 * since.
 */
public final class SelfAssignmentService {

  private static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(LockQueuesRequest.LEASE_MS);

  /** The renewals of one such interval expire with one command. */
  private static final long EXPIRY_RESOLUTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Expiry(long deadlineNanos, long position) {}

  private final BrokerContext context;
  private final QueueTable queueTable;
  private final GroupState state;
  private final SubscriptionService subscriptions;
  private final GroupDirectory directory;
  private final QueuePositions positions;
  private final LegacyCommits legacyCommits;

  /**
   * In ascending order. An element stays until its command is applied, since leadership may change.
   */
  private final ArrayDeque<Expiry> expiries = new ArrayDeque<>();

  private long proposedExpiryPosition;
  private List<MemberCount> reportedCounts = List.of();

  public SelfAssignmentService(
      BrokerContext context,
      QueueTable queueTable,
      GroupState state,
      SubscriptionService subscriptions) {
    this.subscriptions = subscriptions;
    this.context = context;
    this.queueTable = queueTable;
    this.state = state;
    directory = state.getDirectory();
    positions = new QueuePositions(state);
    legacyCommits = new LegacyCommits(state);
    if (directory.getLastLockPosition() > directory.getExpiredLockPosition()) {
      scheduleExpiry(directory.getLastLockPosition());
    }

    Dispatcher dispatcher = context.dispatcher();
    dispatcher.registerRequestHandler(
        FrameType.REPORT_MEMBERS, ReportMembersRequest::decode, this::handleMemberReport);
    dispatcher.registerLeaderHandler(
        FrameType.GET_OFFSETS, GetOffsetsRequest::decode, this::handleGetOffsets);
    dispatcher.registerLeaderHandler(
        FrameType.COMMIT_OFFSETS, CommitOffsetsRequest::decode, this::handleCommit);
    dispatcher.registerLeaderHandler(
        FrameType.LOCK_QUEUES, LockQueuesRequest::decode, this::handleLocks);
    dispatcher.registerCommandHandler(
        CommandType.COMMIT_OFFSETS, command -> applyRequest(command, this::commitOffsets));
    dispatcher.registerCommandHandler(
        CommandType.LOCK_QUEUES, command -> applyRequest(command, this::changeLocks));
    dispatcher.registerLeaderHandler(
        FrameType.RESOLVE_PULL, ResolvePullRequest::decode, this::handlePull);
    dispatcher.registerCommandHandler(
        CommandType.RESOLVE_PULL, command -> applyRequest(command, this::applyPull));
    dispatcher.registerCommandHandler(CommandType.EXPIRE_LOCKS, this::applyExpiry);
  }

  public void poll() {
    Expiry next = expiries.peek();
    if (next != null
        && next.position() > proposedExpiryPosition
        && context.log().isLeader()
        && context.clock().getMonotonicNanos() - next.deadlineNanos() >= 0) {
      proposedExpiryPosition = next.position();
      context
          .proposer()
          .proposeCommand(CommandType.EXPIRE_LOCKS, body -> body.writeLong(next.position()));
    }
  }

  public void onLeadershipLost() {
    proposedExpiryPosition = 0;
  }

  private void handleMemberReport(Request request, ReportMembersRequest report) {
    reportedCounts.forEach(previous -> setMemberCount(previous.subscription(), 0));
    reportedCounts = report.counts();
    directory.setRemotingTopicIds(Set.copyOf(report.topicIds()));
    reportedCounts.forEach(current -> setMemberCount(current.subscription(), current.count()));
    request.sendResponse(Encodable.EMPTY);
  }

  private void setMemberCount(SubscriptionId id, int count) {
    Subscription subscription = directory.findSubscription(id);
    if (subscription != null) {
      subscription.getSelfAssignment().setMemberCount(count);
    }
  }

  private void handleCommit(Request request, CommitOffsetsRequest commit) {
    TopicLookup.checkVersion(queueTable, commit.requiredMetadataVersion());
    subscriptions.prepareQueues(
        request,
        commit.consumerGroup(),
        commit.commits().stream().map(OffsetCommit::queueId),
        () -> context.proposer().proposeRequest(request, CommandType.COMMIT_OFFSETS, commit));
  }

  private void handleLocks(Request request, LockQueuesRequest lock) {
    TopicLookup.checkVersion(queueTable, lock.requiredMetadataVersion());
    subscriptions.prepareQueues(
        request,
        lock.consumerGroup(),
        lock.release() ? Stream.empty() : lock.queueIds().stream(),
        () ->
            context
                .proposer()
                .proposeRequest(
                    request, CommandType.LOCK_QUEUES, state.getMigration().prepareLocks(lock)));
  }

  private void handleGetOffsets(Request request, GetOffsetsRequest query) {
    TopicLookup.checkVersion(queueTable, query.requiredMetadataVersion());
    Runnable read =
        () ->
            runAfterConfirmation(
                request,
                query,
                () -> request.sendResponse(readOffsets(query.consumerGroup(), query.queueId())));
    TopicMetadata topic = queueTable.findTopic(query.queueId());
    if (topic == null || query.consumerGroup().isEmpty()) {
      read.run();
    } else {
      subscriptions.prepareOffsetQuery(
          request, new SubscriptionId(query.consumerGroup(), topic.topicId()), read);
    }
  }

  /** Most pulls change no state, and need no command. */
  private void handlePull(Request request, ResolvePullRequest pull) {
    state.checkFormatVersion(FrameType.RESOLVE_PULL, FormatVersion.V4);
    runAfterConfirmation(
        request,
        new GetOffsetsRequest(pull.consumerGroup(), pull.requiredMetadataVersion(), pull.queueId()),
        () -> {
          Subscription subscription = findSubscription(pull.consumerGroup(), pull.queueId());
          if (subscription == null) {
            request.sendResponse(ResolvePullResponse.UNRESTRICTED);
            return;
          }
          Resolution resolution = resolvePull(subscription, pull);
          if (changesPosition(subscription, pull, resolution)) {
            try {
              context.proposer().proposeRequest(request, CommandType.RESOLVE_PULL, pull);
            } catch (PomeloException refusal) {
              request.sendError(refusal.getErrorCode(), refusal.getMessage());
            }
          } else {
            request.sendResponse(resolution.response());
          }
        });
  }

  private Encodable applyPull(Command command) {
    ResolvePullRequest pull = ResolvePullRequest.decode(command.body());
    int queueId = pull.queueId();
    if (queueTable.findTopic(queueId) == null) {
      throw new PomeloException(ErrorCode.TOPIC_NOT_FOUND, describeMissingQueue(queueId));
    }
    Subscription subscription = findSubscription(pull.consumerGroup(), queueId);
    if (subscription == null) {
      return ResolvePullResponse.UNRESTRICTED;
    }
    Resolution resolution = resolvePull(subscription, pull);
    if (changesPosition(subscription, pull, resolution)) {
      context.dispatcher().getFreeze().recordChange(queueId);
      positions.setPosition(subscription, queueId, resolution.position());
    }
    return resolution.response();
  }

  private Resolution resolvePull(Subscription subscription, ResolvePullRequest pull) {
    return positions
        .getPosition(subscription, pull.queueId())
        .resolvePull(pull, context.recordIds().getRestoreGeneration() != 0);
  }

  /** A client whose commits would be ignored only reads. */
  private boolean changesPosition(
      Subscription subscription, ResolvePullRequest pull, Resolution resolution) {
    return isAvailable(subscription, pull.queueId(), pull.source().clientId())
        && !resolution.position().equals(positions.getPosition(subscription, pull.queueId()));
  }

  /** Runs {@code read} once a majority has confirmed this leader, or answers with an error. */
  private void runAfterConfirmation(Request request, GetOffsetsRequest query, Runnable read) {
    TopicLookup.checkVersion(queueTable, query.requiredMetadataVersion());
    TopicMetadata topic = queueTable.findTopic(query.queueId());
    if (topic != null && !query.consumerGroup().isEmpty()) {
      // A consumer that is told of no subscription may start at the queue's end.
      TopicLookup.checkInherited(queueTable, topic);
    }
    context
        .log()
        .confirmLeadership(
            confirmed -> {
              int queueId = query.queueId();
              if (!confirmed || !context.log().isLeader()) {
                request.sendError(
                    ErrorCode.NOT_LEADER,
                    context.log().getLeaderId(),
                    "the node lost leadership before a majority confirmed the offsets");
              } else if (queueTable.findTopic(queueId) == null) {
                request.sendError(ErrorCode.TOPIC_NOT_FOUND, describeMissingQueue(queueId));
              } else {
                read.run();
              }
            });
  }

  private static String describeMissingQueue(int queueId) {
    return "the topic of queue " + queueId + " was deleted";
  }

  private GetOffsetsResponse readOffsets(String consumerGroup, int queueId) {
    long watermark = state.getWatermark(consumerGroup, queueId);
    Subscription subscription = findSubscription(consumerGroup, queueId);
    if (watermark == 0
        && subscription != null
        && subscription.getSelfAssignment().isUnstarted(queueId)) {
      watermark = QueueDescription.NO_SUBSCRIPTION;
    }
    if (watermark == QueueDescription.NO_SUBSCRIPTION
        && !consumerGroup.isEmpty()
        && subscriptions.mayHaveStarted(
            Objects.requireNonNull(queueTable.findTopic(queueId)), subscription)) {
      watermark = 0;
    }
    QueueIndexStore index = queueTable.getIndexStore();
    boolean requiresConfirmation =
        subscription != null && subscription.getSelfAssignment().requiresConfirmation(queueId);
    return new GetOffsetsResponse(
        new QueueDescription(
            queueId, index.getStartOffset(queueId), index.getEndOffset(queueId), watermark),
        subscription != null && subscription.getSelfAssignment().isReset(queueId),
        context.recordIds().getRestoreGeneration(),
        subscription == null ? 0 : subscriptions.getCreationTimeMs(subscription),
        requiresConfirmation,
        subscription != null && awaitsHandover(subscription, queueId),
        queueTable.getEpochs().listOffsetEpochs(queueId),
        // Below format version 3, a tool's commit at the watermark cannot drop the ranges.
        subscription != null && (requiresConfirmation || hasFormatVersion3())
            ? subscription.getProgress().getProgress(directory.getSlot(queueId))
            : new QueueProgress(0, List.of()),
        subscription != null && findLock(subscription, queueId) != null,
        findHashRange(queueId),
        queueTable.getEpochs().getAncestry(queueId),
        context.log().getAppliedPosition());
  }

  private @Nullable HashRange findHashRange(int queueId) {
    QueueMetadata queue =
        Objects.requireNonNull(queueTable.findTopic(queueId)).findQueue(context.groupId(), queueId);
    return queue == null || context.log().getFormatVersion() < FormatVersion.V4
        ? null
        : queue.hashRange();
  }

  /** An expired lock counts too, because its holder keeps pulling and can renew it. */
  private boolean awaitsHandover(Subscription subscription, int queueId) {
    return hasFormatVersion3()
        && subscription.getSelfAssignment().findLock(queueId, -1) != null
        && !subscription.getProgress().isHandoverComplete(directory.getSlot(queueId));
  }

  private boolean hasFormatVersion3() {
    return context.log().getFormatVersion() >= FormatVersion.V3;
  }

  /** {@code change} throws if it would exceed a limit on subscriptions, equally on all replicas. */
  private static boolean applyRequest(Command command, Function<Command, Encodable> change) {
    try {
      command.sendResponse(change.apply(command));
    } catch (PomeloException refusal) {
      command.sendError(refusal.getErrorCode(), refusal.getMessage());
    }
    return true;
  }

  private Encodable commitOffsets(Command command) {
    CommitOffsetsRequest request = CommitOffsetsRequest.decode(command.body());
    if (context.log().getFormatVersion() >= FormatVersion.V4) {
      request.inheritedCommits().forEach(commit -> inheritCommit(request.consumerGroup(), commit));
    }
    List<OffsetCommit> resetCommits = new ArrayList<>();
    List<Integer> ignoredIndexes = new ArrayList<>();
    Set<Integer> unverifiedIndexes = Set.copyOf(request.unverifiedIndexes());
    for (int i = 0; i < request.commits().size(); i++) {
      OffsetCommit commit = request.commits().get(i);
      CommitSource source =
          hasFormatVersion3() && i < request.sources().size() ? request.sources().get(i) : null;
      int queueId = commit.queueId();
      Subscription subscription =
          findAvailableSubscription(request.consumerGroup(), queueId, commit.holderId());
      if (subscription == null
          || commit.offset() > queueTable.getIndexStore().getEndOffset(queueId)) {
        ignoredIndexes.add(i);
        continue;
      }
      long watermark = subscription.getProgress().getWatermark(directory.getSlot(queueId));
      boolean isUnverified = unverifiedIndexes.contains(i);
      boolean isAdmitted =
          context.log().getFormatVersion() >= FormatVersion.V4
              ? applyCommit(subscription, commit, source, isUnverified)
              : legacyCommits.applyCommit(
                  subscription, commit, source, isUnverified, command.timestampMs());
      if (!isAdmitted) {
        resetCommits.add(new OffsetCommit(queueId, commit.holderId(), watermark, false, true));
      }
    }
    return new CommitOffsetsResponse(resetCommits, ignoredIndexes);
  }

  private boolean applyCommit(
      Subscription subscription,
      OffsetCommit commit,
      @Nullable CommitSource source,
      boolean isUnverified) {
    QueuePosition previous = positions.getPosition(subscription, commit.queueId());
    QueuePosition position = previous.applyCommit(commit, source, isUnverified);
    if (position != null && !position.equals(previous)) {
      positions.setPosition(subscription, commit.queueId(), position);
    }
    return position != null;
  }

  private void inheritCommit(String consumerGroup, InheritedCommit commit) {
    int queueId = commit.queueId();
    Subscription subscription =
        findAvailableSubscription(consumerGroup, queueId, commit.source().clientId());
    if (subscription == null) {
      return;
    }
    SelfAssignment assignment = subscription.getSelfAssignment();
    if (commit.isFinal()) {
      assignment.getFencesByQueueId().remove(queueId);
    }
    int slot = directory.getSlot(queueId);
    long watermark = subscription.getProgress().getWatermark(slot);
    if (positions.getPosition(subscription, queueId).isCurrent(commit.source())
        && commit.startOffset() <= watermark
        && watermark < commit.endOffset()
        && commit.endOffset() <= queueTable.getIndexStore().getEndOffset(queueId)) {
      assignment.markStarted(queueId);
      subscription.raiseWatermark(slot, commit.endOffset());
    }
  }

  private Encodable changeLocks(Command command) {
    LockQueuesRequest request = LockQueuesRequest.decode(command.body());
    QueueLock lock = new QueueLock(request.holderId(), request.sequence(), command.position());
    if (!request.release()) {
      startLockPeriod(command.position());
    }
    List<Integer> changedQueueIds = new IntArrayList();
    for (int queueId : request.queueIds()) {
      if (request.release()
          ? releaseLock(request, queueId)
          : acquireLock(request.consumerGroup(), queueId, lock)) {
        changedQueueIds.add(queueId);
      }
    }
    if (!hasFormatVersion3()) {
      return new LockQueuesResponse(changedQueueIds, LockQueuesResponse.NO_VERSION, 0);
    }
    for (Successor successor : request.successors()) {
      if (!request.release()
          && admitSuccessor(request, successor)
          && acquireLock(request.consumerGroup(), successor.queueId(), lock)) {
        changedQueueIds.add(successor.queueId());
      }
    }
    return new LockQueuesResponse(
        changedQueueIds, directory.getSubscriptionVersion(), command.position());
  }

  private boolean admitSuccessor(LockQueuesRequest request, Successor successor) {
    Subscription subscription =
        findAvailableSubscription(request.consumerGroup(), successor.queueId(), request.holderId());
    return subscription != null
        && state.getMigration().admitSuccessor(subscription, request, successor);
  }

  private boolean acquireLock(String consumerGroup, int queueId, QueueLock lock) {
    Subscription subscription = findAvailableSubscription(consumerGroup, queueId, lock.holderId());
    if (subscription != null
        && (directory.findFence(subscription, queueId) != null
            || !state.getMigration().admitLock(subscription, queueId))) {
      return false;
    }
    if (subscription != null) {
      subscription.getSelfAssignment().getFencesByQueueId().remove(queueId);
      QueueLock previous = findLock(subscription, queueId);
      // A delayed renewal must not admit a delayed release that a later renewal has overtaken.
      int sequence =
          previous != null
                  && lock.sequence() - previous.sequence() < 0
                  && context.log().getFormatVersion() >= FormatVersion.V2
              ? previous.sequence()
              : lock.sequence();
      subscription
          .getSelfAssignment()
          .setLock(queueId, new QueueLock(lock.holderId(), sequence, lock.renewedPosition()));
    }
    return subscription != null;
  }

  private boolean releaseLock(LockQueuesRequest request, int queueId) {
    Subscription subscription = findSubscription(request.consumerGroup(), queueId);
    if (subscription == null) {
      return false;
    }
    SplitFence fence = directory.findFence(subscription, queueId);
    if (fence != null && fence.holderId() == request.holderId()) {
      subscription.getSelfAssignment().getFencesByQueueId().remove(queueId);
      return true;
    }
    QueueLock lock = findLock(subscription, queueId);
    if (lock == null || lock.holderId() != request.holderId()) {
      return false;
    }
    boolean followsRenewals =
        request.isFinal() || lock.renewedPosition() <= request.precedingPosition();
    if (request.sequence() - lock.sequence() < 0 && !(followsRenewals && hasFormatVersion3())) {
      return false;
    }
    context.dispatcher().getFreeze().recordChange(queueId);
    subscription.getSelfAssignment().removeLock(queueId);
    return true;
  }

  /**
   * Returns the queue's subscription, created if necessary, if {@code holderId} may use the queue.
   */
  private @Nullable Subscription findAvailableSubscription(
      String consumerGroup, int queueId, long holderId) {
    TopicMetadata topic = queueTable.findTopic(queueId);
    // A subscription that is about to be inherited must not be created with unstarted queues.
    if (topic == null || queueTable.getSeals().isInheriting(topic.topicId())) {
      return null;
    }
    Subscription subscription = findSubscription(consumerGroup, queueId);
    if (subscription == null && state.getReconciler().getTable().isEnabled()) {
      return null;
    }
    if (subscription == null) {
      subscription = state.addSubscription(new SubscriptionId(consumerGroup, topic.topicId()));
      for (int slot = 0; slot < subscription.getQueues().getSlotCount(); slot++) {
        subscription.getSelfAssignment().markUnstarted(subscription.getQueues().getQueueId(slot));
      }
    }
    if (!isAvailable(subscription, queueId, holderId)) {
      return null;
    }
    context.dispatcher().getFreeze().recordChange(queueId);
    return subscription;
  }

  private boolean isAvailable(Subscription subscription, int queueId, long holderId) {
    QueueLock lock = findLock(subscription, queueId);
    SplitFence fence = directory.findFence(subscription, queueId);
    return subscription.getMembers().isEmpty()
        && !subscription.hasKeyLeases()
        && (lock == null || lock.holderId() == holderId)
        && (fence == null || fence.holderId() == holderId);
  }

  private @Nullable Subscription findSubscription(String consumerGroup, int queueId) {
    ConsumerGroup group = directory.findGroup(consumerGroup);
    return group == null ? null : directory.findSubscription(group, queueId);
  }

  private @Nullable QueueLock findLock(Subscription subscription, int queueId) {
    return subscription.getSelfAssignment().findLock(queueId, directory.getExpiredLockPosition());
  }

  /** Lets the locks that the command at {@code position} acquires last for a whole lease. */
  public void startLockPeriod(long position) {
    directory.setLastLockPosition(position);
    scheduleExpiry(position);
  }

  private void scheduleExpiry(long position) {
    long earliestNanos = context.clock().getMonotonicNanos() + LEASE_NANOS;
    boolean joinsLastExpiry =
        !expiries.isEmpty() && expiries.getLast().deadlineNanos() - earliestNanos >= 0;
    expiries.add(
        new Expiry(
            joinsLastExpiry
                ? expiries.removeLast().deadlineNanos()
                : earliestNanos + EXPIRY_RESOLUTION_NANOS,
            position));
  }

  private boolean applyExpiry(Command command) {
    long position = command.body().readLong();
    directory.setExpiredLockPosition(Math.max(position, directory.getExpiredLockPosition()));
    expiries.removeIf(expiry -> expiry.position() <= position);
    return true;
  }
}
