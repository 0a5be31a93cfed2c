package io.pomelo.broker.timer;

import io.netty.buffer.ByteBuf;
import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.queue.QueueTable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.protocol.timer.CancelTimersRequest;
import io.pomelo.protocol.timer.CancelTimersResponse;
import io.pomelo.storage.schedule.CancelOutcome;
import io.pomelo.storage.schedule.ScheduleStore;
import java.util.List;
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
  private int unansweredTimerCount;

  CancellationHandler(
      BrokerContext context,
      QueueTable queues,
      ScheduleStore store,
      HeldTimers heldTimers,
      LongUnaryOperator rollbackFinder) {
    this.context = context;
    this.queues = queues;
    this.store = store;
    this.heldTimers = heldTimers;
    verifier = new HandleVerifier(context.recordReader(), store, rollbackFinder);
  }

  void registerHandlers(Dispatcher dispatcher) {
    dispatcher.registerRequestHandler(
        FrameType.CANCEL_TIMERS, this::decodeRequest, this::handleRequest);
    dispatcher.registerCommandHandler(CommandType.CANCEL_TIMERS, this::applyCommand);
  }

  /** Replaces the record ids by log positions. */
  private CancelTimersRequest decodeRequest(ByteBuf source) {
    CancelTimersRequest request = CancelTimersRequest.decode(source);
    return new CancelTimersRequest(
        request.timers().stream()
            .map(
                timer ->
                    new CancelTimersRequest.Timer(
                        context.recordIds().toPosition(timer.position()), timer.deliverAtMs()))
            .toList(),
        request.topics());
  }

  private void handleRequest(Request request, CancelTimersRequest cancellation) {
    if (unansweredTimerCount >= MAX_UNANSWERED_TIMERS) {
      throw new PomeloException(
          ErrorCode.OVERLOADED,
          unansweredTimerCount
              + " cancellations of past timers await their outcome; the limit is "
              + MAX_UNANSWERED_TIMERS);
    }
    NamePatterns topics =
        request.connection().getPrincipal().selectScope(Privilege.PRODUCE, cancellation.topics());
    if (cancellation.timers().isEmpty()) {
      request.sendResponse(new CancelTimersResponse(List.of()));
    } else if (topics.matchesAllNames()) {
      context
          .proposer()
          .proposeRequest(
              request, CommandType.CANCEL_TIMERS, new CancelTimersRequest(cancellation.timers()));
    } else if (context.proposer().checkLeadership(request)) {
      proposeFilteredRequest(request, new CancelTimersRequest(cancellation.timers(), topics));
    }
  }

  private void proposeFilteredRequest(Request request, CancelTimersRequest cancellation) {
    unansweredTimerCount += cancellation.timers().size();
    new CancellationFilter(
            context,
            queues,
            cancellation,
            result -> {
              unansweredTimerCount -= cancellation.timers().size();
              result.ifPresentOrElse(
                  filtered ->
                      context
                          .proposer()
                          .proposeRequest(request, CommandType.CANCEL_TIMERS, filtered),
                  () ->
                      request.sendError(
                          ErrorCode.STORAGE_FAILURE,
                          "cannot read the record of a timer to check its topic"));
            })
        .startReads();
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
      resolveOutcomes(command, timers, new PendingResponse(request, timers.size()));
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
    private final Request request;
    private final ErrorCode[] results;
    private int resultCount;

    PendingResponse(Request request, int timerCount) {
      this.request = request;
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
        request.sendResponse(new CancelTimersResponse(List.of(results)));
      }
    }
  }
}
