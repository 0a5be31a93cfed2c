package io.pomelo.broker.transaction;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.Command;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.core.Dispatcher;
import io.pomelo.broker.shard.OwnerSearches;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.FormatVersion;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.move.OwnerRequest;
import io.pomelo.protocol.move.OwnerResponse;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.protocol.transaction.DecideTransactionsRequest;
import io.pomelo.protocol.transaction.DecideTransactionsResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides transactions that may have moved: it asks all groups, and answers their questions. */
final class MovedDecisions {
  private static final List<ErrorCode> FALLBACKS = List.of(ErrorCode.TRANSACTION_NOT_FOUND);

  /** Applies decisions by position, or returns null, with nothing changed, to be called again. */
  @FunctionalInterface
  interface LocalDecider {
    @Nullable List<ErrorCode> tryDecide(DecideTransactionsRequest decide);
  }

  private final BrokerContext context;
  private final OwnerSearches searches;
  private final ShardOwnership ownership;
  private final LocalDecider decider;

  MovedDecisions(BrokerContext context, OwnerSearches searches, LocalDecider decider) {
    this.context = context;
    this.searches = searches;
    this.decider = decider;
    ownership = searches.getOwnership();
    Dispatcher dispatcher = context.dispatcher();
    dispatcher.registerLeaderHandler(
        FrameType.DECIDE_MOVED_TRANSACTIONS, OwnerRequest::decode, this::handleMoved);
    dispatcher.registerLeaderHandler(
        FrameType.DECIDE_OWNED_TRANSACTIONS, OwnerRequest::decode, this::handleOwned);
    dispatcher.deferWhileFrozen(FrameType.DECIDE_OWNED_TRANSACTIONS);
    dispatcher.registerCommandHandler(CommandType.DECIDE_OWNED_TRANSACTIONS, this::applyOwned);
  }

  /**
   * Answers an applied request, after forwarding the decisions whose transaction may have moved.
   */
  void sendResponse(Request request, DecideTransactionsRequest decide, List<ErrorCode> results) {
    List<Integer> movedIndexes = new ArrayList<>(0);
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) == ErrorCode.TRANSACTION_NOT_FOUND
          && ownership.mayHaveMoved(decide.decisions().get(index).position())) {
        movedIndexes.add(index);
      }
    }
    if (movedIndexes.isEmpty()) {
      request.sendResponse(new DecideTransactionsResponse(results));
      return;
    }
    List<OwnerRequest.Item> items =
        movedIndexes.stream()
            .map(decide.decisions()::get)
            .map(
                decision ->
                    OwnerRequest.Item.ofDecision(
                        context.recordIds().toId(decision.position()), decision.commit()))
            .toList();
    searches.startSearch(
        FrameType.DECIDE_OWNED_TRANSACTIONS,
        new OwnerRequest(context.groupId(), items, decide.producerGroups()),
        FALLBACKS,
        movedResults -> {
          IntStream.range(0, items.size())
              .forEach(i -> results.set(movedIndexes.get(i), movedResults.get(i)));
          request.sendResponse(new DecideTransactionsResponse(results));
        });
  }

  private void handleMoved(Request request, OwnerRequest decide) {
    NamePatterns producerGroups =
        request.connection().getPrincipal().selectScope(Privilege.PRODUCER_GROUP, decide.scope());
    searches.startSearch(
        FrameType.DECIDE_OWNED_TRANSACTIONS,
        decide.withScope(producerGroups),
        FALLBACKS,
        results -> request.sendResponse(new DecideTransactionsResponse(results)));
  }

  private void handleOwned(Request request, OwnerRequest decide) {
    searches.runAsConfirmedLeader(
        request,
        () -> {
          if (context.log().getFormatVersion() >= FormatVersion.V4
              && decide.items().stream().anyMatch(item -> findPosition(decide, item) >= 0)) {
            context
                .proposer()
                .proposeRequest(request, CommandType.DECIDE_OWNED_TRANSACTIONS, decide);
          } else {
            sendResults(
                request,
                Collections.nCopies(decide.items().size(), ErrorCode.TRANSACTION_NOT_FOUND));
          }
        });
  }

  private boolean applyOwned(Command command) {
    OwnerRequest decide = OwnerRequest.decode(command.body().duplicate());
    List<ErrorCode> results =
        decider.tryDecide(
            new DecideTransactionsRequest(
                decide.items().stream()
                    .map(
                        item ->
                            new DecideTransactionsRequest.Decision(
                                findPosition(decide, item), item.isCommit()))
                    .toList(),
                decide.scope()));
    if (results != null && command.request() != null) {
      sendResults(command.request(), results);
    }
    return results != null;
  }

  private void sendResults(Request request, List<ErrorCode> results) {
    searches.sendResults(
        request,
        ownership.getDecidedVersion(),
        results.stream()
            .map(
                result ->
                    new OwnerResponse.Result(result, result != ErrorCode.TRANSACTION_NOT_FOUND))
            .toList());
  }

  /** Returns the position at which this group has last had the transaction, or -1. */
  private long findPosition(OwnerRequest decide, OwnerRequest.Item item) {
    return ownership
        .getImportedIds()
        .findPosition(
            new GlobalRecordId(decide.originGroupId(), item.recordId()),
            decide.originGroupId() == context.groupId()
                ? context.recordIds().toPosition(item.recordId())
                : -1);
  }
}
