package io.pomelo.broker.timer;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.broker.shard.OwnerSearches;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.move.OwnerRequest;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.protocol.timer.CancelTimersRequest;
import io.pomelo.protocol.timer.CancelTimersResponse;
import io.pomelo.storage.schedule.CancelOutcome;
import io.pomelo.storage.schedule.ScheduleStore;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * Serves CANCEL_TIMERS. Every replica records a cancellation; only the requested one resolves it.
 */
final class CancellationHandler {

  private static final int MAX_UNANSWERED_TIMERS = 64 * CancelTimersRequest.MAX_TIMERS;

  private final BrokerContext context;
  private final QueueTable queues;
  private final ScheduleStore store;
  private final HeldTimers heldTimers;
  private final HandleVerifier verifier;
  private final OwnerSearches searches;
  private final ShardOwnership ownership;
  private final MovedCancellations movedCancellations;

  /** Receives the results of each request whose command is proposed. */
  private final IdentityHashMap<Request, Consumer<List<ErrorCode>>> responders =
      new IdentityHashMap<>();

  private int unansweredTimerCount;

  CancellationHandler(
      BrokerContext context,
      QueueTable queues,
      ScheduleStore store,
      HeldTimers heldTimers,
      LongUnaryOperator rollbackFinder,
      TimerMoves moves,
      OwnerSearches searches) {
    this.searches = searches;
    ownership = searches.getOwnership();
    this.context = context;
    this.queues = queues;
    this.store = store;
    this.heldTimers = heldTimers;
    verifier = new HandleVerifier(context.recordReader(), store, rollbackFinder);
    movedCancellations =
        new MovedCancellations(
            context, queues, store, moves, verifier, searches, this::cancelTimers);
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.registerRequestHandler(
        FrameType.CANCEL_TIMERS, CancelTimersRequest::decode, this::handleRequest);
    dispatcher.deferWhileFrozen(FrameType.CANCEL_TIMERS);
    dispatcher.registerCommandHandler(CommandType.CANCEL_TIMERS, this::applyCommand);
    dispatcher.registerCommandHandler(CommandType.CANCEL_OWNED_TIMERS, this::applyIfOwned);
  }

  void onLeadershipLost() {
    responders.clear();
  }

  /** Replaces the record ids by log positions. */
  private CancelTimersRequest toPositions(CancelTimersRequest request, NamePatterns topics) {
    return new CancelTimersRequest(
        request.timers().stream()
            .map(
                timer ->
                    new CancelTimersRequest.Timer(
                        context.recordIds().toPosition(timer.position()), timer.deliverAtMs()))
            .toList(),
        topics);
  }

  private void handleRequest(Request request, CancelTimersRequest cancellation) {
    CancelTimersRequest local =
        toPositions(
            cancellation,
            request
                .connection()
                .getPrincipal()
                .selectScope(Privilege.PRODUCE, cancellation.topics()));
    if (local.timers().isEmpty()) {
      request.sendResponse(new CancelTimersResponse(List.of()));
    } else if (cancellation.timers().stream()
        .noneMatch(timer -> searches.mayHaveMoved(timer.position()))) {
      cancelTimers(
          request,
          local,
          ownership.getVersion(),
          results -> request.sendResponse(new CancelTimersResponse(results)));
    } else if (context.proposer().checkLeadership(request)) {
      movedCancellations.forwardRequest(
          request,
          new OwnerRequest(
              context.groupId(),
              cancellation.timers().stream()
                  .map(timer -> new OwnerRequest.Item(timer.position(), timer.deliverAtMs()))
                  .toList(),
              cancellation.topics()));
    }
  }

  /** See {@link MovedCancellations.LocalCanceller}. */
  private void cancelTimers(
      Request request,
      CancelTimersRequest cancellation,
      long ownershipVersion,
      Consumer<List<ErrorCode>> responder) {
    if (unansweredTimerCount >= MAX_UNANSWERED_TIMERS) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          unansweredTimerCount
              + " cancellations of past timers await their outcome; the limit is "
              + MAX_UNANSWERED_TIMERS);
    }
    Consumer<CancelTimersRequest> proposer =
        permitted -> proposeCommand(request, permitted, ownershipVersion, responder);
    if (cancellation.topics().matchesAllNames()) {
      proposer.accept(new CancelTimersRequest(cancellation.timers()));
    } else if (context.proposer().checkLeadership(request)) {
      filterRequest(request, cancellation, proposer);
    }
  }

  private void proposeCommand(
      Request request,
      CancelTimersRequest cancellation,
      long ownershipVersion,
      Consumer<List<ErrorCode>> responder) {
    if (!context.proposer().checkLeadership(request)) {
      return;
    }
    if (context.log().getFormatVersion() < FormatVersion.V4) {
      context.proposer().proposeRequest(request, CommandType.CANCEL_TIMERS, cancellation);
    } else {
      context
          .proposer()
          .proposeRequest(
              request,
              CommandType.CANCEL_OWNED_TIMERS,
              target -> cancellation.encode(target.writeLong(ownershipVersion)));
    }
    responders.put(request, responder);
  }

  private void filterRequest(
      Request request, CancelTimersRequest cancellation, Consumer<CancelTimersRequest> proposer) {
    unansweredTimerCount += cancellation.timers().size();
    new CancellationFilter(
            context,
            queues,
            cancellation,
            result -> {
              unansweredTimerCount -= cancellation.timers().size();
              result.ifPresentOrElse(
                  filtered -> request.runOrRefuse(() -> proposer.accept(filtered)),
                  () ->
                      request.sendError(
                          ErrorCode.STORAGE_FAILURE,
                          "cannot read the record of a timer to check its topic"));
            })
        .startReads();
  }

  /** A cancellation names no queue, so it must not be applied while any shard may be leaving. */
  private boolean applyIfOwned(Command command) {
    if (!store.hasCapacity()) {
      return false;
    }
    if (command.body().readLong() == ownership.getVersion()
        && !context.dispatcher().getFreeze().isFrozen()) {
      return applyCommand(command);
    }
    responders.remove(command.request());
    command.sendError(ErrorCode.METADATA_STALE, "a shard was frozen or moved during the request");
    return true;
  }

  private boolean applyCommand(Command command) {
    if (!store.hasCapacity()) {
      return false;
    }
    List<CancelTimersRequest.Timer> timers = CancelTimersRequest.decode(command.body()).timers();
    for (CancelTimersRequest.Timer timer : timers) {
      if (heldTimers.isHeld(timer.position())) {
        heldTimers.cancelTimer(timer.position());
      } else if (precedesCommand(timer, command)) {
        store.cancelTimer(timer.deliverAtMs(), timer.position());
      }
    }
    Request request = command.request();
    if (request != null) {
      resolveOutcomes(
          command,
          timers,
          new PendingResponse(Objects.requireNonNull(responders.remove(request)), timers.size()));
    }
    return true;
  }

  /** A handle with a later position must not cancel the timer that is stored there afterward. */
  private static boolean precedesCommand(CancelTimersRequest.Timer timer, Command command) {
    return timer.position() >= 0 && timer.position() < command.position();
  }

  private void resolveOutcomes(
      Command command, List<CancelTimersRequest.Timer> timers, PendingResponse response) {
    for (int i = 0; i < timers.size(); i++) {
      int index = i;
      CancelTimersRequest.Timer timer = timers.get(index);
      if (heldTimers.isHeld(timer.position())) {
        response.setOutcome(index, CancelOutcome.CANCELLED);
      } else if (timer.equals(CancellationFilter.DENIED)) {
        response.setResult(index, ErrorCode.PERMISSION_DENIED);
      } else if (!precedesCommand(timer, command)) {
        response.setOutcome(index, CancelOutcome.NOT_FOUND);
      } else {
        store.resolveOutcome(
            timer.deliverAtMs(),
            timer.position(),
            outcome -> {
              if (outcome == CancelOutcome.CANCELLED) {
                verifier.verifyCancellation(
                    timer, verified -> response.setOutcome(index, verified));
              } else {
                response.setOutcome(index, outcome);
              }
            });
      }
    }
  }

  /** Outcomes follow from committed state, so they stay valid if leadership is lost meanwhile. */
  private final class PendingResponse {
    private final Consumer<List<ErrorCode>> responder;
    private final ErrorCode[] results;
    private int resultCount;

    PendingResponse(Consumer<List<ErrorCode>> responder, int timerCount) {
      this.responder = responder;
      results = new ErrorCode[timerCount];
      unansweredTimerCount += timerCount;
    }

    void setOutcome(int index, CancelOutcome outcome) {
      setResult(
          index,
          switch (outcome) {
            case CANCELLED -> ErrorCode.NONE;
            case ALREADY_FIRED -> ErrorCode.TIMER_ALREADY_FIRED;
            case NOT_FOUND -> ErrorCode.TIMER_NOT_FOUND;
            case UNVERIFIED -> CancelTimersResponse.UNVERIFIED;
          });
    }

    void setResult(int index, ErrorCode result) {
      results[index] = result;
      if (++resultCount == results.length) {
        unansweredTimerCount -= results.length;
        responder.accept(List.of(results));
      }
    }
  }
}
