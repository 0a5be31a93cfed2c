package io.pomelo.broker.consumer.subscription;

import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.Member;
import io.pomelo.broker.consumer.state.Subscription;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.consumer.JoinGroupRequest;
import io.pomelo.protocol.consumer.StartPosition;
import io.pomelo.protocol.consumer.TimedJoinRequest;
import io.pomelo.protocol.consumer.TopicSubscription;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.inspection.SubscriptionId;
import io.pomelo.protocol.metadata.ChangeSubscriptionsRequest.Item;
import io.pomelo.protocol.metadata.StartPolicy;
import io.pomelo.protocol.metadata.SubscriptionMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.node.HealthIssue;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Delays the leader's requests that depend on the existence of a subscription. Each method runs its
 * continuation, possibly before it returns, or answers the request with an error.
 */
public final class SubscriptionService {
  private static final int MAX_WAITING_REQUESTS = 4096;

  /** Bounds the age that a client states, so that adding to it cannot overflow. */
  private static final long MAX_START_AGE_MS = 1L << 60;

  private final BrokerContext context;
  private final GroupState state;
  private final ControllerClient controller;
  private final LegacyCopier copier;
  private final SubscriptionHorizon horizon;
  private final SubscriptionGate gate;
  private final ReaderStartService readerStarts;

  // Present while this replica leads.
  private @Nullable StartResolver resolver;
  private @Nullable SubscriptionPublisher publisher;

  private long leadershipStartMs;
  private int waitingRequestCount;

  public SubscriptionService(BrokerContext context, GroupState state) {
    this.context = context;
    this.state = state;
    controller = new ControllerClient(context, state);
    copier = new LegacyCopier(context, state, () -> getHorizon().getUnconfirmedGroupIds());
    horizon = new SubscriptionHorizon(context, state, controller, copier);
    gate = new SubscriptionGate(context, state, controller);
    readerStarts = new ReaderStartService(context, state.getQueueTable());
  }

  public SubscriptionHorizon getHorizon() {
    return horizon;
  }

  /**
   * Continues once the subscriptions of {@code timedJoin} exist, or its command may create them.
   */
  public void prepareJoin(Request request, TimedJoinRequest timedJoin, Runnable continuation) {
    JoinGroupRequest join = timedJoin.join();
    boolean startsAtLatest = join.startPosition() == StartPosition.LATEST;
    long ageMs = startsAtLatest ? Math.clamp(timedJoin.startAgeMs(), 0, MAX_START_AGE_MS) : 0;
    boolean isCreation =
        join.topics().stream()
            .map(topic -> new SubscriptionId(join.consumerGroup(), topic.topicId()))
            .anyMatch(gate::isMissing);
    if (isTableEnabled()) {
      StartPolicy otherStart = startsAtLatest ? StartPolicy.LATEST : StartPolicy.EARLIEST;
      List<Item> otherItems =
          timedJoin.otherTopics().stream()
              .map(topic -> createItem(join.consumerGroup(), topic, otherStart, 0))
              .filter(gate::isMissingFromTable)
              .toList();
      if (isCreation || !otherItems.isEmpty()) {
        // A refused join must create nothing.
        state.checkGeneration(join);
        state.checkJoin(join);
      }
      // With an age, the consumer has already started, and has lost or never had the subscription.
      StartPolicy latest = ageMs > 0 ? StartPolicy.AT_TIME : StartPolicy.LATEST;
      List<Item> items =
          join.topics().stream()
              .map(
                  topic ->
                      createItem(
                          join.consumerGroup(),
                          topic,
                          startsAtLatest ? latest : StartPolicy.EARLIEST,
                          ageMs))
              .toList();
      gate.runWhenSubscribed(
          request,
          items,
          otherItems,
          /* allowsSubset= */ false,
          continuation,
          SubscriptionGate.createErrorSender(request));
    } else if (isCreation
        && startsAtLatest
        && state.getRegistry().isEnabled()
        && (ageMs > 0 || horizon.hasOtherGroups())) {
      long startMs = ageMs > 0 ? Math.max(1, StartOffsetSearch.getTimeMs(context, ageMs)) : 0;
      runAfterRound(
          request,
          isConfirmed -> copier.prepareJoin(request, join, startMs, isConfirmed, continuation));
    } else {
      continuation.run();
    }
  }

  /** Continues once the subscription exists, or an operator's command may create it. */
  public void prepareChange(
      Request request,
      SubscriptionId id,
      Runnable continuation,
      Consumer<PomeloException> refusalHandler) {
    if (isTableEnabled()) {
      gate.runWhenSubscribed(
          request,
          List.of(createItem(id, StartPolicy.EARLIEST)),
          List.of(),
          /* allowsSubset= */ false,
          continuation,
          refusalHandler);
    } else {
      continuation.run();
    }
  }

  /**
   * Like {@link #prepareChange}, for the queues of a consumer that chooses its offsets. Without the
   * controller, the request continues for those that have a subscription.
   */
  public void prepareQueues(
      Request request, String consumerGroup, Stream<Integer> queueIds, Runnable continuation) {
    List<SubscriptionId> ids =
        queueIds
            .flatMap(queueId -> Stream.ofNullable(state.getQueueTable().findTopic(queueId)))
            .map(TopicMetadata::topicId)
            .distinct()
            .map(topicId -> new SubscriptionId(consumerGroup, topicId))
            .toList();
    if (isTableEnabled()) {
      gate.runWhenSubscribed(
          request,
          ids.stream().map(id -> createItem(id, StartPolicy.CHOSEN_BY_CLIENT)).toList(),
          List.of(),
          /* allowsSubset= */ true,
          continuation,
          SubscriptionGate.createErrorSender(request));
    } else if (ids.stream().anyMatch(this::mayExistElsewhere)) {
      runAfterRound(request, _ -> continuation.run());
    } else {
      continuation.run();
    }
  }

  /**
   * A consumer that is told of no subscription may start at the queue's end, so that is checked.
   */
  public void prepareOffsetQuery(Request request, SubscriptionId id, Runnable continuation) {
    Runnable step =
        () -> {
          if (isTableEnabled()) {
            gate.runWhenStarted(request, id, continuation);
          } else {
            continuation.run();
          }
        };
    if (mayExistElsewhere(id)) {
      runAfterRound(request, _ -> step.run());
    } else {
      step.run();
    }
  }

  /** Continues once the table no longer has the subscription, or it has members here. */
  public void prepareDeletion(Request request, SubscriptionId id, Runnable continuation) {
    if (isTableEnabled()) {
      gate.runWhenDeleted(request, id, continuation);
    } else {
      continuation.run();
    }
  }

  /**
   * Returns whether a RocketMQ client that chooses its start now could skip what an earlier start
   * in another group needs. An election here may have kept it from choosing at that start.
   */
  public boolean mayHaveStarted(TopicMetadata topic, @Nullable Subscription subscription) {
    if (subscription != null && topic.listGroupIds().size() > 1) {
      long createdMs = getCreationTimeMs(subscription);
      if (createdMs > 0 && createdMs < leadershipStartMs) {
        return true;
      }
    }
    return isTableEnabled()
        ? subscription == null && horizon.getUnconfirmedMs(topic) > 0
        : copier.mayHideStart(topic);
  }

  /** Returns a time of this group's clocks, or 0 if the subscription's start is unknown. */
  public long getCreationTimeMs(Subscription subscription) {
    SubscriptionMetadata metadata = state.getReconciler().findMetadata(subscription.getId());
    if (metadata != null) {
      return metadata.startMs() == 0 ? 0 : controller.convertTimeMs(metadata.startMs());
    }
    SubscriptionHistory history = state.getRegistry().getEntry(subscription.getId()).history();
    return history.hasCurrentStart() ? history.createdMs() : 0;
  }

  /** Call this during apply, after a join. */
  public void onMemberJoined(Member member) {
    if (publisher != null) {
      member.getSubscriptions().forEach(publisher::onMemberJoined);
    }
  }

  /** The other groups' histories of a topic were ignored while it had no queue here. */
  public void onLayoutChanged() {
    copier.restartCopies();
  }

  public void poll() {
    // Lost metadata may have changed the subscriptions.
    if (resolver == null || state.getQueueTable().getConfirmation().isPending()) {
      return;
    }
    copier.poll(horizon);
    horizon.poll();
    resolver.poll();
    Objects.requireNonNull(publisher).poll();
    gate.poll();
    readerStarts.poll();
  }

  public void onLeadershipGained() {
    // A time that is too early could skip messages, whereas a late one only replays them.
    leadershipStartMs = Math.max(context.clock().getWallTimeMs(), context.getGroupTimeMs());
    resolver = new StartResolver(context, state, controller);
    publisher = new SubscriptionPublisher(context, state, controller);
    horizon.onLeadershipGained();
  }

  public void onLeadershipLost() {
    resolver = null;
    publisher = null;
    horizon.onLeadershipLost();
    copier.onLeadershipLost();
    gate.onLeadershipLost();
    readerStarts.onLeadershipLost();
  }

  /** Adds nothing unless this replica leads. */
  public void collectHealthIssues(List<HealthIssue> issues) {
    if (publisher != null) {
      horizon.collectHealthIssues(issues);
      publisher.collectHealthIssues(issues);
      copier.collectHealthIssues(issues);
    }
  }

  private boolean isTableEnabled() {
    return state.getReconciler().getTable().isEnabled();
  }

  private boolean mayExistElsewhere(SubscriptionId id) {
    TopicMetadata topic = state.getQueueTable().findTopicById(id.topicId());
    return gate.isMissing(id)
        && topic != null
        && topic.listGroupIds().size() > 1
        && !state.getQueueTable().getSeals().isInheriting(id.topicId());
  }

  private void runAfterRound(Request request, Consumer<Predicate<TopicMetadata>> continuation) {
    if (waitingRequestCount >= MAX_WAITING_REQUESTS) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          MAX_WAITING_REQUESTS + " requests already wait for the list of subscriptions");
    }
    waitingRequestCount++;
    horizon.runAfterRound(
        isConfirmed -> {
          waitingRequestCount--;
          if (context.proposer().checkLeadership(request)) {
            request.runOrRefuse(() -> continuation.accept(isConfirmed));
          }
        });
  }

  private static Item createItem(SubscriptionId id, StartPolicy start) {
    return createItem(id.consumerGroup(), new TopicSubscription(id.topicId(), List.of()), start, 0);
  }

  private static Item createItem(
      String consumerGroup, TopicSubscription topic, StartPolicy start, long ageMs) {
    return new Item(
        consumerGroup,
        topic.topicId(),
        new SubscriptionMetadata(start, ageMs, topic.tags(), topic.conditionHash(), 0, 0));
  }
}
