package io.pomelo.broker.consumer.subscription;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.SubscriptionRegistry;
import io.pomelo.broker.consumer.subscription.LegacyMerger.Effect;
import io.pomelo.broker.consumer.subscription.LegacyMerger.Plan;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.SubscriptionChanges;
import io.pomelo.protocol.inspection.SubscriptionChanges.UnconfirmedGroup;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionHistory.Start;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges subscriptions with other groups as release 0.3.0 does, until the metadata has them.
 * Each group then creates its own, and the leaders copy each other's histories. A start at the
 * latest is <em>provisional</em>, and is assigned no queue, until every group of its topic has been
 * asked for an earlier one. Only the commands' apply must outlive the upgrade from that release.
 */
final class LegacyCopier {
  private static final long RESPONSE_TIMEOUT_MS = 1000;
  private static final long CONFIRMATION_INTERVAL_MS = 500;

  /** A start that has not reached a group returns 1.5 s after another one has answered. */
  private static final long CLOCK_TOLERANCE_MS = 1000;

  private record Refusal(SubscriptionHistory history, String message) {}

  private record ActiveSearch(SubscriptionHistory history, Plan plan, StartOffsetSearch search) {}

  private final BrokerContext context;
  private final GroupState state;
  private final SubscriptionRegistry registry;
  private final LegacyMerger merger;
  private final Map<Integer, Long> sequencesByGroupId = new HashMap<>();
  private final Map<SubscriptionId, Refusal> refusalsById = new LinkedHashMap<>();

  /** The groups that this leader has copied, and of which some node has answered ever since. */
  private final Set<Integer> reachableGroupIds = new HashSet<>();

  /** The histories that may still need a command. */
  private final List<SubscriptionHistory> unmergedHistories = new ArrayList<>();

  /** These run once no history is unmerged, or leadership is lost. */
  private final List<Runnable> continuations = new ArrayList<>();

  private @Nullable ActiveSearch activeSearch;
  private long proposedPosition;
  private long nextConfirmationMs = Long.MIN_VALUE;

  /** Increases when the responses in flight become invalid. */
  private long copyEpoch;

  LegacyCopier(BrokerContext context, GroupState state, Supplier<Set<Integer>> unconfirmedIds) {
    this.context = context;
    this.state = state;
    registry = state.getRegistry();
    merger = new LegacyMerger(context, state);
    context
        .dispatcher()
        .registerRequestHandler(
            FrameType.GET_SUBSCRIPTION_CHANGES,
            ByteBuf::readLong,
            (request, sequence) ->
                request.sendResponse(listChanges(sequence, unconfirmedIds.get())));
  }

  /** Tells {@code resultHandler} whether the group's leader has reported all its changes. */
  void copyChanges(int groupId, Consumer<Boolean> resultHandler) {
    refusalsById.values().forEach(refusal -> unmergedHistories.add(refusal.history()));
    requestChanges(
        groupId, state.getQueueTable().getMetadata().listGroupNodes(groupId).size(), resultHandler);
  }

  /**
   * Creates the subscriptions of {@code join} that its own command must not create.
   *
   * @param startMs the time of the start if that was before this join, or else 0
   */
  void prepareJoin(
      Request request,
      JoinGroupRequest join,
      long startMs,
      Predicate<TopicMetadata> isConfirmed,
      Runnable continuation) {
    state.checkJoin(join);
    List<SubscriptionHistory> confirmedStarts = new ArrayList<>();
    List<SubscriptionId> createdIds = new ArrayList<>();
    for (TopicSubscription requested : join.topics()) {
      SubscriptionId id = new SubscriptionId(join.consumerGroup(), requested.topicId());
      TopicMetadata topic = state.getQueueTable().findTopicById(id.topicId());
      boolean isTopicConfirmed = topic != null && isConfirmed.test(topic);
      if (isTopicConfirmed) {
        confirmedStarts.add(
            SubscriptionHistory.createEmpty(id).withStart(Start.LATEST, Long.MAX_VALUE));
      }
      if (!isTopicConfirmed || startMs > 0) {
        createdIds.add(id);
      }
    }
    Runnable proposal =
        () -> {
          if (startMs > 0) {
            // The join's response then has the assignments.
            confirmedStarts.forEach(this::proposeConfirmation);
          }
          request.runOrRefuse(continuation);
          confirmedStarts.forEach(this::proposeConfirmation);
        };
    // Other groups take the next timestamp as the start, so the clocks behind it are refreshed.
    context
        .log()
        .confirmLeadership(
            _ -> {
              if (context.proposer().checkLeadership(request)) {
                createdIds.forEach(id -> addStart(id, startMs));
                continuations.add(proposal);
                context.requestPoll();
              }
            });
  }

  /**
   * A consumer starts without this group only if it cannot reach a leader here. That is not assumed
   * of a group that has lost only its leader, while this one has kept its own.
   */
  boolean mayHideStart(TopicMetadata topic) {
    return registry.isEnabled()
        && topic.listGroupIds().stream()
            .anyMatch(id -> id != context.groupId() && !reachableGroupIds.contains(id));
  }

  boolean hasRefusals() {
    return !refusalsById.isEmpty();
  }

  boolean hasRefusal(int topicId) {
    return refusalsById.keySet().stream().anyMatch(id -> id.topicId() == topicId);
  }

  /** Makes the next requests ask for all histories again. */
  void restartCopies() {
    sequencesByGroupId.clear();
    copyEpoch++;
  }

  /** Call this only on the leader. */
  void poll(SubscriptionHorizon horizon) {
    if (state.getReconciler().getTable().isEnabled()) {
      discardWork();
      return;
    }
    if (mergeHistories()) {
      runContinuations();
    }
    long nowMs = context.clock().getMonotonicMs();
    if (!registry.getProvisionalIds().isEmpty() && nowMs >= nextConfirmationMs) {
      nextConfirmationMs = nowMs + CONFIRMATION_INTERVAL_MS;
      List<SubscriptionHistory> starts =
          registry.getProvisionalIds().stream().map(id -> registry.getEntry(id).history()).toList();
      horizon.runAfterRound(isConfirmed -> confirmStarts(starts, isConfirmed));
    }
  }

  void onLeadershipLost() {
    restartCopies();
    reachableGroupIds.clear();
    proposedPosition = 0;
    discardWork();
  }

  void collectHealthIssues(List<HealthIssue> issues) {
    refusalsById.values().stream()
        .limit(1)
        .map(refusal -> new HealthIssue(HealthCause.SUBSCRIPTIONS_NOT_COPIED, refusal.message()))
        .forEach(issues::add);
  }

  /** A follower does not know the group's time, without which a start cannot be converted. */
  private SubscriptionChanges listChanges(long sequence, Set<Integer> unconfirmedGroupIds) {
    return context.log().isLeader()
        ? registry.listChanges(
            sequence,
            state.getMetadataVersion(),
            unconfirmedGroupIds.stream().map(id -> new UnconfirmedGroup(id, 0)).toList(),
            StartOffsetSearch.getTimeMs(context, 0))
        : new SubscriptionChanges(
            ErrorResponse.NO_LEADER, state.getMetadataVersion(), sequence, List.of(), List.of(), 0);
  }

  private void requestChanges(int groupId, int attemptCount, Consumer<Boolean> resultHandler) {
    long sequence = sequencesByGroupId.getOrDefault(groupId, 0L);
    long requestEpoch = copyEpoch;
    long requestMs = StartOffsetSearch.getTimeMs(context, 0);
    context
        .peers()
        .sendToLeader(
            groupId,
            FrameType.GET_SUBSCRIPTION_CHANGES,
            body -> body.writeLong(sequence),
            RESPONSE_TIMEOUT_MS,
            new NodeRequestSender.Callback() {
              @Override
              public void onResponse(ByteBuf body) {
                SubscriptionChanges changes = SubscriptionChanges.decode(body);
                if (requestEpoch != copyEpoch) {
                  resultHandler.accept(false);
                } else if (changes.leaderId() < 0) {
                  context.peers().skipNode(groupId);
                  retryRequest();
                } else if (acceptChanges(groupId, changes, requestMs)) {
                  reachableGroupIds.add(groupId);
                  continuations.add(() -> resultHandler.accept(requestEpoch == copyEpoch));
                  context.requestPoll();
                } else {
                  retryRequest();
                }
              }

              @Override
              public void onFailure(ErrorCode errorCode, ErrorResponse error) {
                reachableGroupIds.remove(groupId);
                resultHandler.accept(false);
              }

              private void retryRequest() {
                if (attemptCount > 1) {
                  requestChanges(groupId, attemptCount - 1, resultHandler);
                } else {
                  resultHandler.accept(false);
                }
              }
            });
  }

  /** Returns whether no further page follows. */
  private boolean acceptChanges(int groupId, SubscriptionChanges changes, long requestMs) {
    // A start in a group that is behind needs no correction, since it skips nothing.
    long clockLeadMs =
        changes.timeMs() - StartOffsetSearch.getTimeMs(context, 0) > CLOCK_TOLERANCE_MS
            ? changes.timeMs() - requestMs
            : 0;
    changes
        .histories()
        .forEach(history -> unmergedHistories.add(merger.convertStart(history, clockLeadMs)));
    boolean hasFutureTopic =
        changes.metadataVersion() > state.getMetadataVersion()
            && changes.histories().stream()
                .anyMatch(
                    history -> state.getQueueTable().findTopicById(history.id().topicId()) == null);
    if (!hasFutureTopic) {
      sequencesByGroupId.put(groupId, changes.sequence());
    }
    return changes.histories().size() < SubscriptionChanges.MAX_HISTORIES;
  }

  private void addStart(SubscriptionId id, long startMs) {
    if (state.getDirectory().findSubscription(id) == null) {
      SubscriptionHistory used =
          registry.getEntry(id).history().withUse(StartOffsetSearch.getTimeMs(context, 0));
      unmergedHistories.add(
          used.withStart(
              Start.LATEST, Math.max(startMs > 0 ? startMs : used.usedMs(), used.deletedMs() + 1)));
    }
  }

  /** Returns whether all histories are merged. */
  private boolean mergeHistories() {
    if (activeSearch != null) {
      StartOffsetSearch search = activeSearch.search();
      if (!search.advanceSearch()) {
        return false;
      }
      proposedPosition =
          merger.proposeMerge(
              activeSearch.history(),
              activeSearch.plan(),
              search.getStartPosition(),
              search.getOffsets());
      activeSearch = null;
    }
    if (!unmergedHistories.isEmpty()
        && context.dispatcher().getCommandPosition() >= proposedPosition) {
      List<SubscriptionHistory> histories = unmergedHistories.stream().distinct().toList();
      unmergedHistories.clear();
      histories.forEach(this::mergeHistory);
    }
    return unmergedHistories.isEmpty();
  }

  /** A history stays unmerged until its plan has no effect. */
  private void mergeHistory(SubscriptionHistory history) {
    Plan plan;
    try {
      plan = merger.planMerge(history);
    } catch (PomeloException refusal) {
      String message =
          "The subscription of consumer group '%s' to the topic with id %d cannot be copied, so the topic does not expire here: %s"
              .formatted(
                  history.id().consumerGroup(), history.id().topicId(), refusal.getMessage());
      refusalsById.put(history.id(), new Refusal(history, message));
      return;
    }
    Refusal refusal = refusalsById.get(history.id());
    if (refusal != null && refusal.history().equals(history)) {
      refusalsById.remove(history.id());
    }
    if (plan.effect() == Effect.NONE) {
      return;
    }
    unmergedHistories.add(history);
    if (plan.effect() != Effect.REWIND
        && (plan.effect() != Effect.CREATE || plan.getStartMs() == 0)) {
      proposedPosition = merger.proposeMerge(history, plan, 0, List.of());
    } else if (activeSearch == null) {
      StartOffsetSearch search =
          new StartOffsetSearch(context, state.getQueueTable(), history.id().topicId());
      if (plan.effect() == Effect.REWIND) {
        search.excludeQueuesStartedAt(plan.localStartPosition());
      }
      search.searchTime(plan.getStartMs(), Long.MAX_VALUE);
      activeSearch = new ActiveSearch(history, plan, search);
      context.requestPoll();
    }
  }

  private void confirmStarts(
      List<SubscriptionHistory> starts, Predicate<TopicMetadata> isConfirmed) {
    for (SubscriptionHistory start : starts) {
      TopicMetadata topic = state.getQueueTable().findTopicById(start.id().topicId());
      if (topic != null && isConfirmed.test(topic)) {
        proposeConfirmation(start);
      }
    }
  }

  /** Confirms the subscription, unless it was created after {@code start}. */
  private void proposeConfirmation(SubscriptionHistory start) {
    if (context.log().isLeader()) {
      context
          .proposer()
          .proposeCommand(
              CommandType.CONFIRM_START,
              body -> {
                start.id().encode(body);
                body.writeLong(start.createdMs());
              });
    }
  }

  private void discardWork() {
    unmergedHistories.clear();
    refusalsById.clear();
    activeSearch = null;
    runContinuations();
  }

  private void runContinuations() {
    while (!continuations.isEmpty()) {
      continuations.removeFirst().run();
    }
  }
}
