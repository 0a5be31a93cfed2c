package io.pomelo.broker.consumer.subscription;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.state.GroupState;
import io.pomelo.broker.consumer.state.SubscriptionRegistry;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.inspection.SubscriptionChanges.UnconfirmedGroup;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Makes a subscription that exists in one broker group exist in all that hold its topic, although
 * its consumers may have reached only some. Each leader copies the changes of the next group in the
 * ring of each topic's groups, and looks past those that have no leader. It also asks the groups
 * whose changes those report that they cannot pass on. Without faults, the periodic requests
 * therefore do not grow with the number of groups.
 *
 * <p>A change takes time to pass the ring. A decision that cannot be undone, which is to expire or
 * to skip messages, therefore follows a <em>full round</em>, in which every group is asked.
 */
public final class SubscriptionSynchronizer {
  /** Well below the 3 s after which a consumer starts without a broker group. */
  private static final long ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long FIRST_ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long CONFIRMATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_WAITING_JOINS = 4096;

  private record Waiter(long epoch, long deadlineNanos, Runnable continuation) {}

  private final BrokerContext context;
  private final QueueTable queueTable;
  private final SubscriptionRegistry registry;
  private final SubscriptionMerger merger;
  private final CommandTimeEstimator groupClock;
  private final SubscriptionHorizon horizon;
  private final LatestStarts latestStarts;
  private final Map<Integer, SubscriptionSource> sourcesByGroupId = new TreeMap<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** For each distinct placement of a local topic, its other groups, starting after this one. */
  private final Set<List<Integer>> rings = new LinkedHashSet<>();

  private long ringsMetadataVersion = -1;
  private List<SubscriptionSource> activeSources = List.of();
  private boolean areSourcesStale;

  /** Increases when a round has to start, so that its result is newer than some request. */
  private long epoch;

  /** The epoch of this leader's last full round, or 0. */
  private long fullRoundEpoch;

  private long firstEpoch;
  private boolean isFirstRoundFinished;
  private long firstRoundDeadlineNanos;
  private long nextConfirmationNanos;

  public SubscriptionSynchronizer(BrokerContext context, GroupState state) {
    this.context = context;
    queueTable = state.getQueueTable();
    registry = state.getRegistry();
    merger = new SubscriptionMerger(context, state);
    groupClock = new CommandTimeEstimator(context);
    horizon = new SubscriptionHorizon(context, state, () -> activeSources);
    latestStarts = new LatestStarts(context, state, merger, horizon);
    context
        .dispatcher()
        .registerRequestHandler(
            FrameType.GET_SUBSCRIPTION_CHANGES,
            ByteBuf::readLong,
            (request, sequence) ->
                request.sendResponse(
                    registry.listChanges(
                        sequence,
                        state.getMetadataVersion(),
                        horizon.listUnconfirmedGroups(),
                        groupClock.getTimeMs())));
  }

  public SubscriptionHorizon getHorizon() {
    return horizon;
  }

  public LatestStarts getLatestStarts() {
    return latestStarts;
  }

  public void onLeadershipGained() {
    firstEpoch = ++epoch;
    fullRoundEpoch = 0;
    horizon.onLeadershipGained();
    nextConfirmationNanos = context.clock().getMonotonicNanos();
    isFirstRoundFinished = !hasOtherGroups();
    firstRoundDeadlineNanos = context.clock().getMonotonicNanos() + FIRST_ROUND_TIMEOUT_NANOS;
  }

  public void onLeadershipLost() {
    sourcesByGroupId.clear();
    activeSources = List.of();
    areSourcesStale = true;
    latestStarts.onLeadershipLost();
    while (!waiters.isEmpty()) {
      waiters.remove().continuation().run();
    }
  }

  /** The histories of a topic were ignored while it had no queue here. */
  public void onLayoutChanged() {
    sourcesByGroupId.values().forEach(SubscriptionSource::restartCopy);
  }

  /**
   * Returns whether this leader has yet to learn of the subscriptions that its group has missed.
   */
  public boolean isAwaitingFirstRound() {
    return !isFirstRoundFinished
        && context.clock().getMonotonicNanos() - firstRoundDeadlineNanos < 0;
  }

  /** Sends nothing unless this replica leads. */
  public void poll(NodeRequestSender sender) {
    groupClock.observeCommands();
    if (!context.log().isLeader() || !registry.isEnabled()) {
      return;
    }
    updateSources();
    latestStarts.poll();
    long nowNanos = context.clock().getMonotonicNanos();
    confirmStartsIfDue(nowNanos);
    for (int index = 0; index < activeSources.size(); index++) {
      SubscriptionSource source = activeSources.get(index);
      boolean hadLeader = source.hasLeader();
      List<UnconfirmedGroup> previousGroups = source.getReportedGroups();
      source.poll(sender, nowNanos);
      areSourcesStale |=
          source.hasLeader() != hadLeader || !source.getReportedGroups().equals(previousGroups);
    }
    if (areSourcesStale) {
      context.requestPoll();
      return;
    }
    isFirstRoundFinished = isFirstRoundFinished || isRoundFinished(firstEpoch);
    while (!waiters.isEmpty()
        && (isRoundFinished(waiters.getFirst().epoch())
            || nowNanos - waiters.getFirst().deadlineNanos() >= 0)) {
      waiters.remove().continuation().run();
    }
  }

  /** Returns whether a local topic has queues in another group, whose subscriptions are copied. */
  public boolean hasOtherGroups() {
    updateRings();
    return registry.isEnabled() && !rings.isEmpty();
  }

  /**
   * On the leader, runs {@code continuation} after a new round, a timeout, or the loss of
   * leadership.
   */
  void runAfterRound(Runnable continuation) {
    checkWaitingJoinLimit();
    epoch++;
    activeSources.stream()
        .filter(SubscriptionSource::isPeriodic)
        .forEach(source -> source.requestRound(epoch));
    addWaiter(continuation);
  }

  /**
   * Like {@link #runAfterRound}, for a full round. {@code continuation} receives the epoch for
   * {@link SubscriptionHorizon#isConfirmed}.
   */
  public void runAfterFullRound(LongConsumer continuation) {
    long roundEpoch = ++epoch;
    fullRoundEpoch = roundEpoch;
    areSourcesStale = true;
    addWaiter(() -> continuation.accept(roundEpoch));
    context.requestPoll();
  }

  public void checkWaitingJoinLimit() {
    if (waiters.size() + latestStarts.getPendingCount() >= MAX_WAITING_JOINS) {
      throw new PomeloException(
          ErrorCode.OVERLOADED, MAX_WAITING_JOINS + " joins already wait for other broker groups");
    }
  }

  private void addWaiter(Runnable continuation) {
    waiters.add(
        new Waiter(epoch, context.clock().getMonotonicNanos() + ROUND_TIMEOUT_NANOS, continuation));
  }

  private boolean isRoundFinished(long roundEpoch) {
    return activeSources.stream().noneMatch(source -> source.isRoundPending(roundEpoch));
  }

  private void confirmStartsIfDue(long nowNanos) {
    if (latestStarts.hasProvisionalStarts() && nowNanos - nextConfirmationNanos >= 0) {
      nextConfirmationNanos = nowNanos + CONFIRMATION_INTERVAL_NANOS;
      List<SubscriptionHistory> starts = latestStarts.listProvisionalStarts();
      runAfterFullRound(roundEpoch -> latestStarts.confirmStarts(starts, roundEpoch));
    }
  }

  private void updateRings() {
    ClusterMetadata metadata = queueTable.getMetadata();
    if (ringsMetadataVersion == metadata.getVersion()) {
      return;
    }
    // The ring of a deleted topic only costs requests, but that of a removed group must not stay.
    if (metadata.getTopology().version() > ringsMetadataVersion) {
      rings.clear();
      ringsMetadataVersion = 0;
    }
    List<TopicMetadata> changedTopics = metadata.listTopicsChangedAfter(ringsMetadataVersion);
    ringsMetadataVersion = metadata.getVersion();
    areSourcesStale = true;
    for (TopicMetadata topic : changedTopics) {
      List<Integer> groupIds = new ArrayList<>(topic.listGroupIds());
      int index = groupIds.indexOf(context.groupId());
      if (index >= 0 && groupIds.size() > 1) {
        Collections.rotate(groupIds, -index);
        rings.add(groupIds.subList(1, groupIds.size()));
      }
    }
  }

  private void updateSources() {
    updateRings();
    if (!areSourcesStale) {
      return;
    }
    areSourcesStale = false;
    Set<Integer> groupIds = new HashSet<>();
    // The groups that are asked periodically have passed on the others' earlier changes.
    long confirmedMs =
        activeSources.stream()
            .filter(SubscriptionSource::isPeriodic)
            .mapToLong(source -> source.getCoverage().getConfirmedMs())
            .min()
            .orElse(0);
    for (SubscriptionSource source : activeSources) {
      for (UnconfirmedGroup group : source.getReportedGroups()) {
        if (rings.stream().anyMatch(ring -> ring.contains(group.groupId()))) {
          groupIds.add(group.groupId());
          getOrAddSource(group.groupId(), group.confirmedMs());
        }
      }
    }
    for (List<Integer> ring : rings) {
      for (int groupId : ring) {
        groupIds.add(groupId);
        if (getOrAddSource(groupId, confirmedMs).hasLeader()) {
          break;
        }
      }
    }
    Set<Integer> retainedGroupIds = new HashSet<>(groupIds);
    if (fullRoundEpoch > 0) {
      rings.forEach(retainedGroupIds::addAll);
    }
    sourcesByGroupId.keySet().retainAll(retainedGroupIds);
    for (int groupId : retainedGroupIds) {
      SubscriptionSource source = getOrAddSource(groupId, confirmedMs);
      source.setPeriodic(groupIds.contains(groupId));
      source.requestRound(source.isPeriodic() ? epoch : fullRoundEpoch);
    }
    activeSources = List.copyOf(sourcesByGroupId.values());
  }

  private SubscriptionSource getOrAddSource(int groupId, long confirmedMs) {
    return sourcesByGroupId.computeIfAbsent(
        groupId,
        _ -> new SubscriptionSource(context, queueTable, merger, groupClock, groupId, confirmedMs));
  }
}
