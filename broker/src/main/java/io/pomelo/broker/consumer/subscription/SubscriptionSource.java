package io.pomelo.broker.consumer.subscription;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.consumer.subscription.SubscriptionMerger.Effect;
import io.pomelo.broker.consumer.subscription.SubscriptionMerger.Plan;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.ErrorResponse;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.inspection.SubscriptionChanges;
import io.pomelo.protocol.inspection.SubscriptionChanges.UnconfirmedGroup;
import io.pomelo.protocol.inspection.SubscriptionHistory;
import io.pomelo.protocol.metadata.NodeMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the subscription changes of one other broker group, during one term of leadership. A
 * <em>round</em> ends when that group's leader has reported all its changes and they are merged, or
 * when each of its replicas has been tried.
 */
final class SubscriptionSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubscriptionSource.class);
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long REFUSAL_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A start that has not reached a group returns 1.5 s after another one has answered. */
  private static final long CLOCK_TOLERANCE_MS = 1000;

  private final BrokerContext context;
  private final QueueTable queueTable;
  private final SubscriptionMerger merger;
  private final CommandTimeEstimator groupClock;
  private final int groupId;
  private final SourceCoverage coverage;

  /** The received histories that may still need a command. */
  private final List<SubscriptionHistory> unmergedHistories = new ArrayList<>();

  /** Belongs to the first of {@link #unmergedHistories}. */
  private @Nullable StartOffsetSearch search;

  private long proposedPosition;
  private long sequence;
  private int nodeIndex;

  private boolean isRoundActive;
  private int remainingAttemptCount;
  private boolean hasAnswered;
  private boolean hasReachedLeader;
  private boolean hasLeader = true;
  private long roundStartMs;

  /** What the group's leader has reported with its last changes in this round, if it has. */
  private @Nullable List<UnconfirmedGroup> receivedGroups;

  private List<UnconfirmedGroup> reportedGroups = List.of();
  private boolean isPeriodic;
  private long requestedEpoch;
  private long startedEpoch;
  private long finishedEpoch;

  private long requestCount;
  private boolean isAwaitingResponse;

  /**
   * The response timeout while a request is in flight, and the next round's start between rounds.
   */
  private long deadlineNanos;

  private OptionalLong retryNanos = OptionalLong.empty();

  SubscriptionSource(
      BrokerContext context,
      QueueTable queueTable,
      SubscriptionMerger merger,
      CommandTimeEstimator groupClock,
      int groupId,
      long confirmedMs) {
    this.context = context;
    this.queueTable = queueTable;
    this.merger = merger;
    this.groupClock = groupClock;
    this.groupId = groupId;
    deadlineNanos = context.clock().getMonotonicNanos();
    coverage = new SourceCoverage(confirmedMs, deadlineNanos);
  }

  int getGroupId() {
    return groupId;
  }

  SourceCoverage getCoverage() {
    return coverage;
  }

  /** Returns the groups whose changes this group could not pass on in the last periodic round. */
  List<UnconfirmedGroup> getReportedGroups() {
    return isPeriodic ? reportedGroups : List.of();
  }

  /** Returns false if the last round did not reach the group's leader. */
  boolean hasLeader() {
    return hasLeader;
  }

  /** Returns whether a round that was requested at {@code epoch} or earlier is unfinished. */
  boolean isRoundPending(long epoch) {
    return finishedEpoch < Math.min(epoch, requestedEpoch);
  }

  boolean isPeriodic() {
    return isPeriodic;
  }

  /** Without {@code isPeriodic}, a round starts only on request or after a failed one. */
  void setPeriodic(boolean isPeriodic) {
    this.isPeriodic = isPeriodic;
  }

  /** Makes a round start, unless one has started at {@code epoch}. */
  void requestRound(long epoch) {
    requestedEpoch = Math.max(requestedEpoch, epoch);
  }

  /** Makes the next request ask for all histories again. */
  void restartCopy() {
    sequence = 0;
  }

  void poll(NodeRequestSender sender, long nowNanos) {
    if (!mergeHistories(nowNanos)) {
      return;
    }
    if (isAwaitingResponse) {
      if (nowNanos - deadlineNanos < 0) {
        return;
      }
      skipNode();
    }
    if (isRoundActive && remainingAttemptCount <= 0) {
      finishRound(nowNanos);
    }
    boolean isRoundDue = (isPeriodic || !coverage.isComplete()) && nowNanos - deadlineNanos >= 0;
    if (!isRoundActive && (requestedEpoch > startedEpoch || isRoundDue)) {
      startRound(nowNanos);
    }
    if (isRoundActive && remainingAttemptCount > 0) {
      sendRequest(sender, nowNanos);
    }
  }

  private List<NodeMetadata> listNodes() {
    return queueTable.getMetadata().listGroupNodes(groupId);
  }

  private void startRound(long nowNanos) {
    if (retryNanos.isPresent() && nowNanos - retryNanos.getAsLong() >= 0) {
      retryNanos = OptionalLong.empty();
      coverage.beginRetry();
      restartCopy();
    }
    isRoundActive = true;
    coverage.beginRound(nowNanos);
    startedEpoch = requestedEpoch;
    hasAnswered = false;
    hasReachedLeader = false;
    receivedGroups = null;
    roundStartMs = context.log().getMajorityWallTimeMs();
    remainingAttemptCount = listNodes().size();
  }

  private void finishRound(long nowNanos) {
    isRoundActive = false;
    finishedEpoch = startedEpoch;
    hasLeader = hasReachedLeader;
    reportedGroups = Objects.requireNonNullElse(receivedGroups, List.of());
    if (receivedGroups == null) {
      coverage.failRound(hasAnswered);
    } else {
      coverage.confirmRound(startedEpoch, roundStartMs);
    }
    deadlineNanos = nowNanos + ROUND_INTERVAL_NANOS;
    if (!hasAnswered) {
      // A group that is restored from a backup uses its sequences again.
      restartCopy();
    }
  }

  private void skipNode() {
    isAwaitingResponse = false;
    remainingAttemptCount--;
    nodeIndex++;
  }

  private void sendRequest(NodeRequestSender sender, long nowNanos) {
    List<NodeMetadata> nodes = listNodes();
    int nodeId = nodes.get(Math.floorMod(nodeIndex, nodes.size())).nodeId();
    long requestNumber = ++requestCount;
    long afterSequence = sequence;
    long requestMs = groupClock.getTimeMs();
    isAwaitingResponse = true;
    deadlineNanos = nowNanos + RESPONSE_TIMEOUT_NANOS;
    sender.sendRequest(
        nodeId,
        FrameType.GET_SUBSCRIPTION_CHANGES,
        body -> body.writeLong(afterSequence),
        new NodeRequestSender.Callback() {
          @Override
          public void onResponse(ByteBuf body) {
            SubscriptionChanges changes = SubscriptionChanges.decode(body);
            // A response that arrives after its timeout is used too, because the link may be that
            // slow.
            boolean isAccepted = afterSequence == sequence && unmergedHistories.isEmpty();
            if (isAccepted) {
              acceptChanges(changes, computeClockLeadMs(changes, requestMs));
            }
            if (isAwaitingResponse && requestNumber == requestCount) {
              isAwaitingResponse = false;
              if (isAccepted
                  && (changes.histories().size() < SubscriptionChanges.MAX_HISTORIES
                      || sequence != changes.sequence())) {
                finishAttempt(changes, nodeId);
              }
            }
          }

          @Override
          public void onFailure(ErrorCode errorCode, ErrorResponse error) {
            if (isAwaitingResponse && requestNumber == requestCount) {

              skipNode();
            }
          }
        });
  }

  private void finishAttempt(SubscriptionChanges changes, int nodeId) {
    if (changes.leaderId() == nodeId) {
      if (changes.histories().size() < SubscriptionChanges.MAX_HISTORIES) {
        receivedGroups = changes.unconfirmedGroups();
      }
      hasReachedLeader = true;
      remainingAttemptCount = 0;
    } else {
      skipNode();
    }
  }

  /**
   * Returns the most by which the other group's time is ahead, or 0 unless it certainly exceeds the
   * tolerance. A start in a group that is behind needs no correction, since it skips nothing.
   */
  private long computeClockLeadMs(SubscriptionChanges changes, long requestMs) {
    return requestMs > 0 && changes.timeMs() - groupClock.getTimeMs() > CLOCK_TOLERANCE_MS
        ? changes.timeMs() - requestMs
        : 0;
  }

  private void acceptChanges(SubscriptionChanges changes, long clockLeadMs) {
    hasAnswered = true;
    changes
        .histories()
        .forEach(history -> unmergedHistories.add(merger.convertStart(history, clockLeadMs)));
    boolean hasFutureTopic =
        changes.metadataVersion() > queueTable.getMetadata().getVersion()
            && changes.histories().stream()
                .anyMatch(history -> queueTable.findTopicById(history.id().topicId()) == null);
    if (!hasFutureTopic) {
      sequence = changes.sequence();
    }
  }

  /** Returns whether all received histories are merged. */
  private boolean mergeHistories(long nowNanos) {
    if (search != null) {
      if (!search.advanceSearch()) {
        return false;
      }
      proposedPosition =
          merger.proposeMerge(
              unmergedHistories.getFirst(),
              search.getPlan(),
              search.getStartPosition(),
              search.getOffsets());
      search = null;
    }
    if (unmergedHistories.isEmpty()
        || context.dispatcher().getCommandPosition() < proposedPosition) {
      return unmergedHistories.isEmpty();
    }
    List<SubscriptionHistory> histories = List.copyOf(unmergedHistories);
    unmergedHistories.clear();
    histories.forEach(history -> mergeHistory(history, nowNanos));
    return unmergedHistories.isEmpty();
  }

  private void mergeHistory(SubscriptionHistory history, long nowNanos) {
    Plan plan;
    try {
      plan = merger.planMerge(history);
    } catch (PomeloException refusal) {
      String message =
          "The subscription of consumer group '%s' to the topic with id %d cannot be copied from broker group %d, so the topic does not expire here: %s"
              .formatted(
                  history.id().consumerGroup(),
                  history.id().topicId(),
                  groupId,
                  refusal.getMessage());
      coverage.addRefusal(history.id().topicId(), message);
      if (retryNanos.isEmpty()) {
        retryNanos = OptionalLong.of(nowNanos + REFUSAL_RETRY_NANOS);
        LOGGER.warn("{}", message);
      }
      return;
    }
    if (plan.effect() == Effect.NONE) {
      return;
    }
    if (!StartOffsetSearch.isNeeded(plan)) {
      proposedPosition = merger.proposeMerge(history, plan, 0, List.of());
      unmergedHistories.add(history);
    } else if (search == null) {
      search = new StartOffsetSearch(context, queueTable, plan, plan.getStartMs());
      unmergedHistories.addFirst(history);
      context.requestPoll();
    } else {
      unmergedHistories.add(history);
    }
  }
}
