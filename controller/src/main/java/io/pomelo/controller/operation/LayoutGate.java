package io.pomelo.controller.operation;

import io.pomelo.controller.metadata.MetadataCatalog;
import io.pomelo.protocol.Clock;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.NodeRequestSender;
import io.pomelo.protocol.metadata.LayoutChange;
import io.pomelo.protocol.metadata.RaiseQueueCountRequest;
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
public final class LayoutGate {
  private static final int MAX_WAITING_CHANGES = 1024;

  /** Below a client's request timeout, so that the client learns the cause. */
  private static final long RESERVATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A proposed change that apply refuses creates no version to wait for. */
  private static final long APPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Change(
      Supplier<List<LayoutChange>> planner,
      int sourceGroupId,
      Runnable proposal,
      Consumer<PomeloException> failureHandler,
      long deadlineNanos) {}

  private final MetadataCatalog catalog;
  private final Clock clock;
  private final ArrayDeque<Change> changes = new ArrayDeque<>();
  private @Nullable ReservationRound round;
  private long proposedBaseVersion;
  private long applyDeadlineNanos;
  private boolean isLastProposalMove;

  LayoutGate(MetadataCatalog catalog, Clock clock) {
    this.catalog = catalog;
    this.clock = clock;
  }

  /**
   * Calls {@code proposal}, or {@code failureHandler} if either a group or the proposal refuses.
   */
  public void submitSplit(
      RaiseQueueCountRequest raise, Runnable proposal, Consumer<PomeloException> failureHandler) {
    if (changes.size() >= MAX_WAITING_CHANGES) {
      throw new PomeloException(
          ErrorCode.OVERLOADED, MAX_WAITING_CHANGES + " changes of queue counts are waiting");
    }
    submitChange(
        () -> catalog.planSplit(raise), ReservationRound.NO_SOURCE, proposal, failureHandler);
  }

  /** The same as {@link #submitSplit}, for the move of one group's queues. */
  void submitMove(int groupId, Runnable proposal, Consumer<PomeloException> failureHandler) {
    submitChange(() -> catalog.planMove(groupId), groupId, proposal, failureHandler);
  }

  public void poll(NodeRequestSender sender) {
    Change change = changes.peek();
    long nowNanos = clock.getMonotonicNanos();
    if (change == null
        || (catalog.getMetadata().getVersion() == proposedBaseVersion
            && nowNanos - applyDeadlineNanos < 0)) {
      return;
    }
    if (round == null) {
      round = new ReservationRound(catalog, clock, change.planner().get(), change.sourceGroupId());
    }
    List<Integer> awaitedGroupIds = round.listAwaitedGroupIds();
    PomeloException failure = round.getRefusal();
    if (failure == null && awaitedGroupIds.isEmpty()) {
      failure = proposeChange(change);
    } else if (failure == null && nowNanos - change.deadlineNanos() >= 0) {
      failure =
          new PomeloException(
              ErrorCode.OVERLOADED,
              "broker groups "
                  + awaitedGroupIds
                  + " have not confirmed that they have memory for the new queues");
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
   * Ends the wait for the version of a move that had no effect. Otherwise only another change would
   * end it, and that change would outdate the next attempt too.
   */
  void onMoveIgnored() {
    if (isLastProposalMove) {
      applyDeadlineNanos = clock.getMonotonicNanos();
    }
  }

  /** Fails the changes that are not proposed yet, when leadership is lost. */
  public void failChanges() {
    PomeloException failure =
        new PomeloException(ErrorCode.NOT_LEADER, "the node no longer leads the controller");
    changes.forEach(change -> change.failureHandler().accept(failure));
  }

  private void submitChange(
      Supplier<List<LayoutChange>> planner,
      int sourceGroupId,
      Runnable proposal,
      Consumer<PomeloException> failureHandler) {
    if (catalog.getBudgets().isEmpty()) {
      proposal.run();
    } else {
      changes.add(
          new Change(
              planner,
              sourceGroupId,
              proposal,
              failureHandler,
              clock.getMonotonicNanos() + RESERVATION_TIMEOUT_NANOS));
    }
  }

  private @Nullable PomeloException proposeChange(Change change) {
    proposedBaseVersion = catalog.getMetadata().getVersion();
    applyDeadlineNanos = clock.getMonotonicNanos() + APPLY_TIMEOUT_NANOS;
    isLastProposalMove = change.sourceGroupId() != ReservationRound.NO_SOURCE;
    try {
      change.proposal().run();
      return null;
    } catch (PomeloException e) {
      return e;
    }
  }
}
