package io.pomelo.broker.consumer.subscription;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.SubscriptionTable;
import io.pomelo.protocol.metadata.TopicMetadata;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.protocol.node.HealthIssue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Whether the leader knows every subscription on which a consumer may rely. One that it has not
 * heard of may need every retained message, so a <em>round</em> precedes each expiry.
 *
 * <p>A round asks the controller for the version of the subscription table. If it does not answer,
 * the round asks all other groups for theirs. That suffices because a consumer starts only once a
 * group has applied its subscriptions, but that group may have no queue of some of its topics. A
 * topic is therefore unconfirmed only while both the controller and another group are unreachable.
 * Before the table is enabled, only a topic's own groups can create its subscriptions.
 */
public final class SubscriptionHorizon {
  private static final long ROUND_INTERVAL_MS = 1000;
  private static final long LEGACY_ROUND_INTERVAL_MS = 500;

  /** Well below the 3 s after which a consumer starts without a broker group. */
  private static final long ROUND_TIMEOUT_MS = 1000;

  private static final long FALLBACK_DELAY_MS = 250;

  /**
   * With more groups than this, each further one postpones the fallback. Its requests grow with the
   * square of their count, and would otherwise keep a slow controller from recovering.
   */
  private static final int MAX_GROUPS_WITHOUT_BACKOFF = 24;

  private static final long BACKOFF_PER_GROUP_MS = 40;
  private static final long REPORT_DELAY_MS = 30_000;

  private final BrokerContext context;
  private final GroupState state;
  private final ControllerClient controller;
  private final LegacyCopier copier;

  /** The monotonic start of the first of the last rounds that did not confirm each group. */
  private final Map<Integer, Long> unconfirmedSinceMsByGroupId = new TreeMap<>();

  private List<Consumer<Predicate<TopicMetadata>>> waiters = new ArrayList<>();
  private @Nullable Round round;
  private boolean isControllerUnreachable;
  private long leadershipStartMs;
  private long nextRoundMs;

  /** The time of the last answer of the controller, fallback or election. */
  private long backoffStartMs;

  private ClusterMetadata listedMetadata = ClusterMetadata.EMPTY;
  private Set<Integer> otherGroupIds = Set.of();

  SubscriptionHorizon(
      BrokerContext context, GroupState state, ControllerClient controller, LegacyCopier copier) {
    this.context = context;
    this.state = state;
    this.controller = controller;
    this.copier = copier;
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.GET_SUBSCRIPTION_VERSION, _ -> true, (request, _) -> handleQuery(request));
  }

  /**
   * On the leader, runs {@code continuation} after a new round or the loss of leadership, possibly
   * before this returns. Its argument tests whether the group has every subscription to a topic on
   * which a consumer relied at this call.
   */
  public void runAfterRound(Consumer<Predicate<TopicMetadata>> continuation) {
    if (hasOtherGroups()) {
      waiters.add(continuation);
      context.requestPoll();
    } else {
      continuation.accept(this::isComplete);
    }
  }

  /** Returns for how long {@code topic} has been kept from expiring under this leader, or 0. */
  public long getUnconfirmedMs(TopicMetadata topic) {
    long nowMs = context.clock().getMonotonicMs();
    if (!isComplete(topic)) {
      return Math.max(1, nowMs - leadershipStartMs);
    }
    long maxMs = 0;
    for (var entry : unconfirmedSinceMsByGroupId.entrySet()) {
      if (getTable().isEnabled() || topic.listGroupIds().contains(entry.getKey())) {
        maxMs = Math.max(maxMs, Math.max(1, nowMs - entry.getValue()));
      }
    }
    return maxMs;
  }

  public boolean areAllGroupsConfirmed() {
    return unconfirmedSinceMsByGroupId.isEmpty()
        && state.getReconciler().getRefusedIds().isEmpty()
        && !copier.hasRefusals()
        && getTable().importingGroupIds().stream().noneMatch(listOtherGroupIds()::contains);
  }

  /** Returns whether another group can create a subscription to a local topic. */
  boolean hasOtherGroups() {
    return !listOtherGroupIds().isEmpty();
  }

  Set<Integer> getUnconfirmedGroupIds() {
    return unconfirmedSinceMsByGroupId.keySet();
  }

  void onLeadershipGained() {
    leadershipStartMs = context.clock().getMonotonicMs();
    nextRoundMs = leadershipStartMs;
    backoffStartMs = leadershipStartMs;
  }

  void onLeadershipLost() {
    List<Consumer<Predicate<TopicMetadata>>> abandoned = new ArrayList<>();
    if (round != null) {
      abandoned.addAll(round.continuations);
    }
    abandoned.addAll(waiters);
    round = null;
    waiters = new ArrayList<>();
    unconfirmedSinceMsByGroupId.clear();
    abandoned.forEach(continuation -> continuation.accept(_ -> false));
  }

  /** Call this only on the leader. */
  void poll() {
    long nowMs = context.clock().getMonotonicMs();
    Round current = round;
    if (current != null && current.advanceRound(nowMs)) {
      round = null;
      current.finishRound();
    }
    // The periodic rounds measure the clocks, and detect an outage before the disk fills.
    if (round == null && (!waiters.isEmpty() || nowMs >= nextRoundMs)) {
      nextRoundMs = nowMs + (getTable().isEnabled() ? ROUND_INTERVAL_MS : LEGACY_ROUND_INTERVAL_MS);
      round = new Round(nowMs, waiters);
      waiters = new ArrayList<>();
      round.startRound();
    }
  }

  void collectHealthIssues(List<HealthIssue> issues) {
    unconfirmedSinceMsByGroupId.forEach(
        (groupId, sinceMs) -> {
          long ageMs = context.clock().getMonotonicMs() - sinceMs;
          if (ageMs >= REPORT_DELAY_MS) {
            issues.add(
                new HealthIssue(
                    HealthCause.SUBSCRIPTIONS_NOT_COPIED,
                    "The leader of broker group %d%s has not answered for %d s, so %s do not expire"
                        .formatted(
                            groupId,
                            getTable().isEnabled() ? ", and that of the controller," : "",
                            ageMs / 1000,
                            getTable().isEnabled()
                                ? "this group's topics"
                                : "the topics shared with it")));
          }
        });
  }

  private void handleQuery(Request request) {
    context
        .log()
        .confirmLeadership(
            isConfirmed -> {
              if (isConfirmed) {
                request.sendResponse(body -> body.writeLong(getTable().version()));
              } else {
                request.sendError(ErrorCode.NOT_LEADER, "the node no longer leads its group");
              }
            });
  }

  /** Returns whether the group has created all subscriptions that it knows the topic to have. */
  private boolean isComplete(TopicMetadata topic) {
    if (!getTable().isEnabled()) {
      return !copier.hasRefusal(topic.topicId());
    }
    return !state.getReconciler().getRefusedIds().containsKey(topic.topicId())
        && (getTable().isImported(topic) || topic.listGroupIds().size() == 1);
  }

  private SubscriptionTable getTable() {
    return state.getReconciler().getTable();
  }

  private Set<Integer> listOtherGroupIds() {
    ClusterMetadata metadata = state.getQueueTable().getMetadata();
    if (!state.getRegistry().isEnabled()) {
      return Set.of();
    }
    if (!metadata.equals(listedMetadata)) {
      listedMetadata = metadata;
      otherGroupIds = new TreeSet<>();
      metadata
          .streamTopics()
          .map(TopicMetadata::listGroupIds)
          .filter(groupIds -> groupIds.contains(context.groupId()))
          .forEach(otherGroupIds::addAll);
      if (metadata.getSubscriptions().isEnabled() && !otherGroupIds.isEmpty()) {
        metadata.getGroups().forEach(group -> otherGroupIds.add(group.groupId()));
      }
      otherGroupIds.remove(context.groupId());
    }
    return otherGroupIds;
  }

  private final class Round {
    private final long startMs;
    private final List<Consumer<Predicate<TopicMetadata>>> continuations;
    private final boolean isLegacy = !getTable().isEnabled();
    private final Map<Integer, Long> versionsByGroupId = new HashMap<>();
    private OptionalLong controllerVersion = OptionalLong.empty();
    private boolean isAwaitingController;
    private boolean hasAskedGroups;
    private int awaitedGroupCount;

    Round(long startMs, List<Consumer<Predicate<TopicMetadata>>> continuations) {
      this.startMs = startMs;
      this.continuations = continuations;
    }

    void startRound() {
      if (isLegacy || (isControllerUnreachable && hasBackoffEnded(startMs))) {
        askGroups();
      }
      if (!isLegacy) {
        isAwaitingController = true;
        controller.queryVersion(
            version -> {
              isAwaitingController = false;
              isControllerUnreachable = version.isEmpty();
              controllerVersion = version;
              if (version.isPresent()) {
                backoffStartMs = context.clock().getMonotonicMs();
              }
            });
      }
    }

    /** Returns whether the round has ended. */
    boolean advanceRound(long nowMs) {
      if (isApplied(controllerVersion) || nowMs - startMs >= ROUND_TIMEOUT_MS) {
        return true;
      }
      if (controllerVersion.isPresent()) {
        return false;
      }
      if (!hasAskedGroups
          && (!isAwaitingController || nowMs - startMs >= FALLBACK_DELAY_MS)
          && hasBackoffEnded(nowMs)) {
        askGroups();
      }
      return hasAskedGroups
          && awaitedGroupCount == 0
          && versionsByGroupId.keySet().stream().allMatch(this::isConfirmed)
          && (!isAwaitingController || versionsByGroupId.keySet().containsAll(listOtherGroupIds()));
    }

    void finishRound() {
      unconfirmedSinceMsByGroupId
          .keySet()
          .removeIf(groupId -> isConfirmed(groupId) || !listOtherGroupIds().contains(groupId));
      if (!isApplied(controllerVersion)) {
        listOtherGroupIds().stream()
            .filter(groupId -> !isConfirmed(groupId))
            .forEach(groupId -> unconfirmedSinceMsByGroupId.putIfAbsent(groupId, startMs));
      }
      continuations.forEach(continuation -> continuation.accept(this::isTopicConfirmed));
    }

    private boolean isTopicConfirmed(TopicMetadata topic) {
      Collection<Integer> groupIds =
          getTable().isEnabled() ? listOtherGroupIds() : topic.listGroupIds();
      return isComplete(topic)
          && groupIds.stream()
              .allMatch(groupId -> groupId == context.groupId() || isConfirmed(groupId));
    }

    private boolean isConfirmed(int groupId) {
      Long version = versionsByGroupId.get(groupId);
      // From the version that enables the table, apply ignores what a legacy round has copied.
      return isLegacy
          ? version != null && !getTable().isEnabled()
          : isApplied(controllerVersion) || (version != null && version <= getTable().version());
    }

    private boolean isApplied(OptionalLong version) {
      return version.isPresent() && version.getAsLong() <= getTable().version();
    }

    /** A periodic round waits longer, so that it does not postpone one that an expiry awaits. */
    private boolean hasBackoffEnded(long nowMs) {
      long backoffMs =
          (listOtherGroupIds().size() - MAX_GROUPS_WITHOUT_BACKOFF) * BACKOFF_PER_GROUP_MS;
      return nowMs - backoffStartMs >= (continuations.isEmpty() ? 2 * backoffMs : backoffMs);
    }

    private void askGroups() {
      hasAskedGroups = true;
      backoffStartMs = context.clock().getMonotonicMs();
      for (int groupId : listOtherGroupIds()) {
        awaitedGroupCount++;
        if (isLegacy) {
          copier.copyChanges(groupId, isCopied -> recordVersion(groupId, isCopied ? 0L : null));
        } else {
          queryGroup(groupId);
        }
      }
    }

    private void queryGroup(int groupId) {
      context
          .peers()
          .sendToLeader(
              groupId,
              FrameType.GET_SUBSCRIPTION_VERSION,
              Encodable.EMPTY,
              ControllerClient.QUERY_TIMEOUT_MS,
              new NodeRequestSender.Callback() {
                @Override
                public void onResponse(ByteBuf body) {
                  recordVersion(groupId, body.readLong());
                }

                @Override
                public void onFailure(ErrorCode errorCode, ErrorResponse error) {
                  recordVersion(groupId, null);
                }
              });
    }

    private void recordVersion(int groupId, @Nullable Long version) {
      awaitedGroupCount--;
      if (version != null) {
        versionsByGroupId.put(groupId, version);
      }
      context.requestPoll();
    }
  }
}
