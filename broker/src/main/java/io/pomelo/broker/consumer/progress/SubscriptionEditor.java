package io.pomelo.broker.consumer.progress;

import io.pomelo.broker.consumer.membership.FailureReports;
import io.pomelo.broker.consumer.progress.ChangeFence.FencedRequest;
import io.pomelo.broker.consumer.state.GroupDirectory;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.broker.consumer.state.ProgressChange;
import io.pomelo.broker.consumer.state.SelfAssignment;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.consumer.state.TopicLookup;
import io.pomelo.broker.consumer.subscription.SubscriptionService;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.QueueProgress;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.ChangeProgressRequest;
import io.pomelo.protocol.inspection.ChangeProgressRequest.Action;
import io.pomelo.protocol.inspection.ChangeProgressRequest.QueueOffset;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.raft.machine.Proposer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Applies operators' changes to subscriptions. A queue whose progress changes is granted to its
 * owner again, at a new epoch, which restarts the owner there and invalidates its commits in
 * flight.
 */
public final class SubscriptionEditor {

  private final Proposer proposer;
  private final GroupState state;
  private final SubscriptionService subscriptions;
  private final GroupDirectory directory;
  private final FailureReports reports;
  private final ChangeFence fence;

  public SubscriptionEditor(
      Proposer proposer,
      GroupState state,
      SubscriptionService subscriptions,
      FailureReports reports,
      ChangeFence fence) {

    this.fence = fence;
    this.proposer = proposer;
    this.state = state;
    this.subscriptions = subscriptions;
    this.reports = reports;

    directory = state.getDirectory();
  }

  public void registerHandlers(Dispatcher dispatcher) {
    dispatcher.registerLeaderHandler(
        FrameType.GET_FENCING_TOKEN,
        SubscriptionId::decode,
        (request, _) -> request.sendResponse(fence.createToken()));
    dispatcher.registerLeaderHandler(
        FrameType.CHANGE_PROGRESS,
        FencedRequest.createDecoder(ChangeProgressRequest::decode),
        this::handleChange);
    dispatcher.registerLeaderHandler(
        FrameType.DELETE_SUBSCRIPTION,
        FencedRequest.createDecoder(SubscriptionId::decode),
        this::handleDeletion);

    dispatcher.registerCommandHandler(CommandType.CHANGE_PROGRESS, this::applyChange);
    dispatcher.registerCommandHandler(CommandType.DELETE_SUBSCRIPTION, this::applyDeletion);
  }

  /** Refuses late attempts of a deletion, or of a change by a client of release 0.3. */
  void fenceEarlierRequests(ChangeProgressRequest change) {
    var _ =
        fence.admitChange(
            /* token= */ null,
            change.subscription(),
            change.offsets().stream().mapToInt(QueueOffset::queueId).toArray());
  }

  private void handleDeletion(Request request, FencedRequest<SubscriptionId> fenced) {
    SubscriptionId id = fenced.body();
    fence.checkChange(fenced.token(), id, ChangeFence.ALL_QUEUES);
    subscriptions.prepareDeletion(
        request,
        id,
        () -> {
          // An attempt that the controller has not answered must not fence its own repetition.
          fence.admitChange(null, id, ChangeFence.ALL_QUEUES);
          proposer.proposeRequest(request, CommandType.DELETE_SUBSCRIPTION, id);
        });
  }

  private void handleChange(Request request, FencedRequest<ChangeProgressRequest> fenced) {
    ChangeProgressRequest change = fenced.body();
    fence.checkChange(
        fenced.token(),
        change.subscription(),
        change.offsets().stream().mapToInt(QueueOffset::queueId).toArray());
    runWhenSubscribed(
        request,
        change,
        () -> admitChange(request, fenced),
        refusal -> request.sendError(refusal.getErrorCode(), refusal.getMessage()));
  }

  /** Runs {@code continuation} once the subscription exists, if {@code change} is to create it. */
  void runWhenSubscribed(
      Request request,
      ChangeProgressRequest change,
      Runnable continuation,
      Consumer<PomeloException> refusalHandler) {
    if (change.createsSubscription() && directory.findSubscription(change.subscription()) == null) {
      subscriptions.prepareChange(request, change.subscription(), continuation, refusalHandler);
    } else {
      continuation.run();
    }
  }

  private void admitChange(Request request, FencedRequest<ChangeProgressRequest> fenced) {
    ChangeProgressRequest change = fenced.body();
    Runnable fenceCheck =
        fence.admitChange(
            fenced.token(),
            change.subscription(),
            change.offsets().stream().mapToInt(QueueOffset::queueId).toArray());
    checkChange(
        change,
        _ ->
            request.runOrRefuse(
                () -> {
                  fenceCheck.run();
                  boolean renewsAssignments = needsNewAssignments(change);
                  proposer.proposeRequest(
                      request,
                      CommandType.CHANGE_PROGRESS,
                      body -> change.encode(body.writeBoolean(renewsAssignments)));
                }),
        refusal -> request.sendError(refusal.getErrorCode(), refusal.getMessage()));
  }

  /**
   * Runs the leader's checks of {@code change}, and then one of the handlers.
   *
   * @param successHandler receives the visible positions for {@link #changeProgress}
   */
  void checkChange(
      ChangeProgressRequest change,
      Consumer<List<Long>> successHandler,
      Consumer<PomeloException> refusalHandler) {
    Subscription subscription = directory.findSubscription(change.subscription());
    try {
      checkLayout(change.subscription(), change.layoutVersion());
      checkQueuesPresent(change);
      if (subscription != null) {
        computeChanges(
            subscription, change.action(), change.checkedOffsets(), FormatVersion.CURRENT);
        // Below format version 3, applying the command would accept an eviction.
        computeChanges(subscription, change.action(), change.offsets(), FormatVersion.CURRENT);
        if (change.action() == Action.REDELIVER) {
          checkRedeliverable(subscription, change);
        }
      }
    } catch (PomeloException refusal) {
      refusalHandler.accept(refusal);
      return;
    }
    if (subscription != null && change.action() == Action.REDELIVER) {
      new RedeliveryCheck(
              state.getQueueTable(), subscription, change.offsets(), successHandler, refusalHandler)
          .checkRemainingOffsets();
    } else {
      successHandler.accept(List.of());
    }
  }

  private void checkRedeliverable(Subscription subscription, ChangeProgressRequest change) {
    // The broker has only the filter's hash, and no record of the filter that accepted a message.
    if (subscription.getConditionHash() != KeyHash.NO_KEY) {
      throw new PomeloException(
          ErrorCode.SUBSCRIPTION_CONFLICT,
          "consumer group '%s' has an SQL filter, which may skip the message"
              .formatted(change.subscription().consumerGroup()));
    }
    // RecentRedeliveries protects the original only for as long as a running member needs.
    TopicMetadata topic = state.getQueueTable().findTopicById(change.subscription().topicId());
    if (topic != null
        && topic.config().backlogPolicy() == BacklogPolicy.DROP
        && subscription.getMembers().isEmpty()) {
      throw new PomeloException(
          ErrorCode.SUBSCRIPTION_CONFLICT,
          "topic '%s' has the backlog-policy drop, which may delete the message before its delivery"
              .formatted(topic.name()));
    }
  }

  /**
   * An owner that reports the message as blocking learns of its acknowledgement from the next
   * response. That avoids the duplicates of other keys that a new assignment causes.
   */
  boolean needsNewAssignments(ChangeProgressRequest change) {
    return change.action() != Action.ACKNOWLEDGE
        || !change.offsets().stream()
            .allMatch(target -> isReportedByOwner(change.subscription(), target));
  }

  private boolean isReportedByOwner(SubscriptionId id, QueueOffset target) {
    Subscription subscription = directory.findSubscription(id);
    Member owner =
        subscription == null || !containsQueue(subscription, target.queueId())
            ? null
            : subscription.getOwnership().findOwner(directory.getSlot(target.queueId()));
    return owner != null
        && reports.getFailures(owner, id.topicId()).messages().stream()
            .anyMatch(
                message ->
                    message.queueId() == target.queueId() && message.offset() == target.offset());
  }

  private boolean applyChange(Command command) {
    boolean renewsAssignments = command.body().readBoolean();
    ChangeProgressRequest change = ChangeProgressRequest.decode(command.body());
    try {
      changeProgress(change, renewsAssignments, List.of(), command.position());
    } catch (PomeloException refusal) {
      command.sendError(refusal.getErrorCode(), refusal.getMessage());
      return true;
    }
    command.sendResponse(Encodable.EMPTY);
    return true;
  }

  /**
   * Applies {@code change}, or throws the {@link PomeloException} that refuses it.
   *
   * @param visiblePositions those of redelivered messages, which may have expired since their check
   * @param position that of the command in the log
   */
  void changeProgress(
      ChangeProgressRequest change,
      boolean renewsAssignments,
      List<Long> visiblePositions,
      long position) {
    if (state.getFormatVersion() >= FormatVersion.V3) {
      checkLayout(change.subscription(), change.layoutVersion());
      checkQueuesPresent(change);
    }
    Subscription subscription =
        getSubscription(change.subscription(), change.createsSubscription());
    Map<Integer, QueueProgress> progressBySlot =
        computeChanges(subscription, change.action(), change.offsets(), state.getFormatVersion());
    for (int index = 0; index < visiblePositions.size(); index++) {
      QueueOffset target = change.offsets().get(index);
      if (visiblePositions.get(index)
          < state.getQueueTable().getExpiredPosition(target.queueId())) {
        throw RedeliveryCheck.newExpiredException(target);
      }
    }
    progressBySlot.keySet().forEach(slot -> state.recordChange(subscription, slot));
    if (change.action() != Action.REDELIVER) {
      for (QueueOffset target : change.offsets()) {
        state
            .getMigration()
            .onSkipping(
                subscription,
                change.action(),
                target,
                renewsAssignments,
                () -> isReportedByOwner(change.subscription(), target));
      }
    }
    recordChanges(subscription, change, position);
    boolean keepsHandovers =
        change.action() != Action.RESET && state.getFormatVersion() >= FormatVersion.V3;
    progressBySlot.forEach(
        keepsHandovers ? subscription::replaceOffsets : subscription::setProgress);
    if (change.action() != Action.ACKNOWLEDGE) {
      // An expiry that was computed from the earlier watermarks must not take effect.
      directory.incrementSubscriptionVersion(change.subscription().topicId());
    }
    if (change.action() == Action.REDELIVER) {
      state.getRedeliveries().recordRedelivery(change.subscription().topicId());
    }
    if (change.action() == Action.RESET) {
      state.getRegistry().recordReset(change.subscription());
    }
    if (renewsAssignments) {
      state.renewAssignments(subscription, progressBySlot.keySet());
    }
  }

  /** Tells consumers without a membership of {@code request}. It must precede the new progress. */
  private void recordChanges(
      Subscription subscription, ChangeProgressRequest request, long position) {
    SelfAssignment assignment = subscription.getSelfAssignment();
    if (state.getFormatVersion() < FormatVersion.V4) {
      request.offsets().forEach(target -> assignment.markReset(target.queueId()));
      return;
    }
    Map<Integer, NavigableSet<Long>> offsetsByQueueId = new TreeMap<>();
    for (QueueOffset target : request.offsets()) {
      offsetsByQueueId.computeIfAbsent(target.queueId(), _ -> new TreeSet<>()).add(target.offset());
    }
    offsetsByQueueId.forEach(
        (queueId, offsets) -> {
          ProgressChange previous =
              Objects.requireNonNullElse(
                  assignment.findChange(queueId), ProgressChange.UNSPECIFIED);
          long watermark = subscription.getProgress().getWatermark(directory.getSlot(queueId));
          assignment.setChange(
              queueId, previous.createNext(request.action(), offsets, watermark, position));
        });
  }

  public Subscription getSubscription(SubscriptionId id, boolean createsSubscription) {
    Subscription subscription = directory.findSubscription(id);
    if (subscription == null && !createsSubscription) {
      throw new PomeloException(
          ErrorCode.SUBSCRIPTION_NOT_FOUND,
          "consumer group '%s' has no subscription to the topic with id %d"
              .formatted(id.consumerGroup(), id.topicId()));
    }
    return subscription == null
        ? state.addSubscription(id, SubscriptionHistory.Start.EARLIEST)
        : subscription;
  }

  /** A sender that does not know a queue would leave that queue's keys unchanged. */
  public void checkLayout(SubscriptionId id, long layoutVersion) {
    TopicMetadata topic = state.getQueueTable().findTopicById(id.topicId());
    if (topic != null
        && TopicLookup.hasNewQueuesAfter(state.getQueueTable(), topic, layoutVersion)) {
      throw new PomeloException(
          ErrorCode.QUEUE_SEALED,
          "topic '%s' was split or moved after layout version %d"
              .formatted(topic.name(), layoutVersion));
    }
  }

  /**
   * Throws unless this group has reached the layout of {@code change}, and has moved none of its
   * queues away.
   */
  private void checkQueuesPresent(ChangeProgressRequest change) {
    ClusterMetadata metadata = state.getQueueTable().getMetadata();
    TopicMetadata topic = state.getQueueTable().findTopicById(change.subscription().topicId());
    if (!metadata.getShards().isEnabled()
        || topic == null
        || change.layoutVersion() == ChangeProgressRequest.ANY_LAYOUT) {
      return;
    }
    TopicLookup.checkVersion(state.getQueueTable(), change.layoutVersion());
    for (QueueOffset target : change.offsets()) {
      if (topic.findQueue(state.getBrokerGroupId(), target.queueId()) == null) {
        boolean isExpected =
            metadata.getShards().moves().stream()
                .anyMatch(
                    move -> move.isPending() && move.targetGroupId() == state.getBrokerGroupId());
        throw new PomeloException(
            isExpected ? ErrorCode.METADATA_STALE : ErrorCode.QUEUE_SEALED,
            "queue id %d of topic '%s' is not in broker group %d; its shard may have moved"
                .formatted(target.queueId(), topic.name(), state.getBrokerGroupId()));
      }
    }
  }

  private boolean containsQueue(Subscription subscription, int queueId) {
    return subscription.getQueues().equals(directory.findTopicOfQueue(queueId));
  }

  public void checkOffset(Subscription subscription, Action action, QueueOffset target) {
    if (!containsQueue(subscription, target.queueId())) {
      throw newForeignQueueException(target.queueId());
    }
    checkOffsetRange(action, target);
  }

  public static PomeloException newForeignQueueException(int queueId) {
    return new PomeloException(
        ErrorCode.INVALID_ARGUMENT, "queue id " + queueId + " does not belong to the subscription");
  }

  public void checkOffsetRange(Action action, QueueOffset target) {
    long maxOffset =
        state.getIndexStore().getEndOffset(target.queueId()) - (action == Action.RESET ? 0 : 1);
    if (target.offset() < 0 || target.offset() > maxOffset) {
      throw new PomeloException(
          ErrorCode.INVALID_ARGUMENT,
          "offset %d of queue id %d is not between 0 and %d"
              .formatted(target.offset(), target.queueId(), maxOffset));
    }
  }

  /** Returns the new progress by slot, or throws the {@link PomeloException} that refuses it. */
  private Map<Integer, QueueProgress> computeChanges(
      Subscription subscription, Action action, List<QueueOffset> targets, int formatVersion) {
    Map<Integer, NavigableSet<Long>> offsetsBySlot = new TreeMap<>();
    for (QueueOffset target : targets) {
      checkOffset(subscription, action, target);
      offsetsBySlot
          .computeIfAbsent(directory.getSlot(target.queueId()), _ -> new TreeSet<>())
          .add(target.offset());
    }
    Map<Integer, QueueProgress> progressBySlot = new LinkedHashMap<>();
    offsetsBySlot.forEach(
        (slot, offsets) ->
            progressBySlot.put(
                slot, computeProgress(subscription, slot, action, offsets, formatVersion)));
    return progressBySlot;
  }

  private static QueueProgress computeProgress(
      Subscription subscription,
      int slot,
      Action action,
      NavigableSet<Long> offsets,
      int formatVersion) {
    if (action == Action.RESET) {
      return new QueueProgress(offsets.first(), List.of());
    }
    QueueProgress stored = subscription.getProgress().getProgress(slot);
    QueueProgress changed =
        action == Action.ACKNOWLEDGE ? stored.withOffsets(offsets) : stored.withoutOffsets(offsets);
    // At the limit, the highest ranges are dropped, which would undo acknowledgements.
    boolean fitsQueue =
        action == Action.ACKNOWLEDGE
            ? changed.containsOffset(offsets.last())
                && (formatVersion < FormatVersion.V3
                    || changed.getEndOffset() >= stored.getEndOffset())
            : changed.ranges().size() < QueueProgress.MAX_RANGE_COUNT;
    boolean fitsGroup =
        changed.ranges().size() <= stored.ranges().size()
            || subscription.getGroup().getFreeRangeCount() >= ChangeProgressRequest.MAX_OFFSETS;
    if (!fitsQueue || !fitsGroup) {
      throw new PomeloException(
          ErrorCode.LIMIT_EXCEEDED,
          "the progress has no space for another acknowledged range at offset %d; resolve the queue's message at offset %d first"
              .formatted(offsets.last(), stored.watermark()));
    }
    return changed;
  }

  private boolean applyDeletion(Command command) {
    SubscriptionId id = SubscriptionId.decode(command.body());
    Subscription subscription = directory.findSubscription(id);
    if (subscription != null && !subscription.getMembers().isEmpty()) {
      command.sendError(
          ErrorCode.SUBSCRIPTION_CONFLICT,
          "consumer group '%s' still has %d members; stop them first"
              .formatted(id.consumerGroup(), subscription.getMembers().size()));
      return true;
    }
    if (state.getReconciler().findMetadata(id) != null) {
      command.sendError(
          ErrorCode.SUBSCRIPTION_CONFLICT,
          "a consumer of group '%s' has subscribed during the deletion"
              .formatted(id.consumerGroup()));
      return true;
    }
    state.removeSubscription(id);
    // Also without a subscription, because a copy from another broker group may be under way.
    if (state.getQueueTable().findTopicById(id.topicId()) != null) {
      state.getRegistry().recordDeletion(id);
    }
    command.sendResponse(Encodable.EMPTY);
    return true;
  }
}
