package io.pomelo.controller.operation;

import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.controller.metadata.ShardCatalog;
import io.pomelo.controller.metadata.ShardStep;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
import io.pomelo.protocol.metadata.ShardMove;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds each split or move back until the broker groups have reserved memory for it, for one term
 * of leadership. New queues multiply with a topic's subscriptions, which only the groups know.
 *
 * <p>Changes pass one at a time, so that each is planned on the result of the one before.
 */
final class LayoutGate {
  private static final int MAX_WAITING_CHANGES = 1024;

  /** Below a client's request timeout, so that the client learns the cause. */
  private static final long RESERVATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A proposed change that apply refuses creates no version to wait for. */
  private static final long APPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * @param planner returns the metadata after the change
   * @param splitTopicName the topic whose moves must end first; null for a {@link ShardStep}
   */
  private record Change(
      Supplier<ClusterMetadata> planner,
      @Nullable String splitTopicName,
      Runnable proposal,
      Consumer<PomeloException> failureHandler,
      long deadlineNanos) {}

  private final MetadataCatalog catalog;
  private final Clock clock;
  private final SplitAnnouncer announcer;
  private final ArrayDeque<Change> changes = new ArrayDeque<>();
  private @Nullable ReservationRound round;
  private long proposedBaseVersion;
  private long applyDeadlineNanos;
  private boolean isLastProposalStep;

  LayoutGate(MetadataCatalog catalog, Clock clock, SplitAnnouncer announcer) {
    this.announcer = announcer;
    this.catalog = catalog;
    this.clock = clock;
  }

  /**
   * Calls {@code proposal}, or {@code failureHandler} if either a group or the proposal refuses.
   */
  void submitSplit(
      RaiseQueueCountRequest raise, Runnable proposal, Consumer<PomeloException> failureHandler) {
    if (changes.size() >= MAX_WAITING_CHANGES) {
      throw new PomeloException(
          ErrorCode.OVERLOADED, MAX_WAITING_CHANGES + " changes of queue counts are waiting");
    }
    // A repeated request must not cancel the topic's moves, or reserve memory, during the delay.
    PomeloException delay = announcer.findDelay(List.of(raise.name()));
    if (delay != null) {
      throw delay;
    }
    submitChange(() -> catalog.previewSplit(raise), raise.name(), proposal, failureHandler);
  }

  /** The same as {@link #submitSplit}, for a step that opens queues. */
  void submitStep(ShardStep step, Runnable proposal, Consumer<PomeloException> failureHandler) {
    submitChange(() -> catalog.previewStep(step), null, proposal, failureHandler);
  }

  /** Returns whether no change waits, and none is being applied. */
  boolean isEmpty() {
    return changes.isEmpty() && !isApplyPending();
  }

  /** Returns the moves that must end before the next change. */
  List<ShardMove> listAwaitedMoves() {
    Change change = changes.peek();
    return change == null ? List.of() : listBlockingMoves(change);
  }

  void poll(NodeRequestSender sender) {
    Change change = changes.peek();
    long nowNanos = clock.getMonotonicNanos();
    if (change == null || isApplyPending()) {
      return;
    }
    List<ShardMove> blockingMoves = listBlockingMoves(change);
    if (!blockingMoves.isEmpty()) {
      if (nowNanos - change.deadlineNanos() >= 0) {
        ShardMove move = blockingMoves.getFirst();
        changes
            .remove()
            .failureHandler()
            .accept(
                new PomeloException(
                    ErrorCode.OVERLOADED,
                    "the split waits until groups %d and %d have ended the move of shard %d"
                        .formatted(move.sourceGroupId(), move.targetGroupId(), move.shardId())));
        round = null;
      }
      return;
    }
    if (round == null) {
      round = new ReservationRound(catalog, clock, change.planner().get());
    }
    List<Integer> awaitedGroupIds = round.listAwaitedGroupIds();
    PomeloException failure = round.getRefusal();
    if (failure == null && awaitedGroupIds.isEmpty()) {
      failure = announcer.announceQueues(round.getNextMetadata(), round.getRemotingTopicIds());
      if (failure == null) {
        failure = proposeChange(change);
      }
    } else if (failure == null && nowNanos - change.deadlineNanos() >= 0) {
      failure = round.createTimeoutFailure();
    } else if (failure == null) {
      round.sendRequests(sender);
      return;
    }
    if (failure != null) {
      round.releaseReservations(sender);
      change.failureHandler().accept(failure);
    }
    changes.remove();
    round = null;
  }

  /**
   * Ends the wait for the version of a step that had no effect. Otherwise only another change would
   * end it, and that change would outdate the next attempt too.
   */
  void onStepApplied() {
    if (isLastProposalStep) {
      applyDeadlineNanos = clock.getMonotonicNanos();
    }
  }

  /** Fails the changes that are not proposed yet, when leadership is lost. */
  void failChanges() {
    PomeloException failure =
        new PomeloException(ErrorCode.NOT_LEADER, "the node no longer leads the controller");
    changes.forEach(change -> change.failureHandler().accept(failure));
  }

  private void submitChange(
      Supplier<ClusterMetadata> planner,
      @Nullable String splitTopicName,
      Runnable proposal,
      Consumer<PomeloException> failureHandler) {
    changes.add(
        new Change(
            planner,
            splitTopicName,
            proposal,
            failureHandler,
            clock.getMonotonicNanos() + RESERVATION_TIMEOUT_NANOS));
  }

  private boolean isApplyPending() {
    return catalog.getMetadata().getVersion() == proposedBaseVersion
        && clock.getMonotonicNanos() - applyDeadlineNanos < 0;
  }

  private List<ShardMove> listBlockingMoves(Change change) {
    String name = change.splitTopicName();
    return name == null ? List.of() : ShardCatalog.listMovesOfTopic(catalog.getMetadata(), name);
  }

  private @Nullable PomeloException proposeChange(Change change) {
    proposedBaseVersion = catalog.getMetadata().getVersion();
    applyDeadlineNanos = clock.getMonotonicNanos() + APPLY_TIMEOUT_NANOS;
    isLastProposalStep = change.splitTopicName() == null;
    try {
      change.proposal().run();
      return null;
    } catch (PomeloException e) {
      return e;
    }
  }
}
