package io.pomelo.broker.transaction;

import io.pomelo.broker.core.BrokerContext;
import io.pomelo.broker.core.CommandType;
import io.pomelo.broker.shard.OwnedCommand;
import io.pomelo.broker.shard.OwnerSearches;
import io.pomelo.broker.shard.ShardOwnership;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.frame.Request;
import io.pomelo.protocol.move.OwnerRequest;
import io.pomelo.protocol.record.GlobalRecordId;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.security.Privilege;
import io.pomelo.protocol.transaction.DecideTransactionsRequest;
import io.pomelo.protocol.transaction.DecideTransactionsResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides transactions that may have moved: it asks all groups, and answers their questions. */
final class MovedDecisions implements OwnedCommand.Handler {
  /** Applies decisions by position, or returns null, with nothing changed, to be called again. */
  @FunctionalInterface
  interface LocalDecider {
    @Nullable List<ErrorCode> tryDecide(DecideTransactionsRequest decide);
  }

  private final BrokerContext context;
  private final OwnerSearches searches;
  private final ShardOwnership ownership;
  private final LocalDecider decider;
  private final OwnedCommand ownedCommand;

  MovedDecisions(BrokerContext context, OwnerSearches searches, LocalDecider decider) {
    this.context = context;
    this.decider = decider;
    this.searches = searches;
    ownership = searches.getOwnership();
    ownedCommand =
        new OwnedCommand(
            context,
            searches,
            FrameType.DECIDE_OWNED_TRANSACTIONS,
            CommandType.DECIDE_OWNED_TRANSACTIONS,
            ErrorCode.TRANSACTION_NOT_FOUND,
            this);
    context
        .dispatcher()
        .registerLeaderHandler(
            FrameType.DECIDE_MOVED_TRANSACTIONS, OwnerRequest::decode, this::handleMoved);
  }

  /**
   * Passes a request to all groups if it has an id that only another group can know, and returns
   * whether it has done so. A command of positions would lose that id.
   */
  boolean tryForwardRequest(Request request, DecideTransactionsRequest decide) {
    if (decide.decisions().stream()
        .noneMatch(decision -> searches.mayHaveMovedInLostLog(decision.position()))) {
      return false;
    }
    if (context.proposer().checkLeadership(request)) {
      handleMoved(
          request,
          new OwnerRequest(
              context.groupId(),
              decide.decisions().stream()
                  .map(
                      decision ->
                          OwnerRequest.Item.ofDecision(decision.position(), decision.commit()))
                  .toList(),
              decide.producerGroups()));
    }
    return true;
  }

  /**
   * Answers an applied request, after forwarding the decisions whose transaction may have moved.
   */
  void sendResponse(Request request, DecideTransactionsRequest decide, List<ErrorCode> results) {
    ownedCommand.forwardUnknownItems(
        results,
        index -> toItem(decide.decisions().get(index)),
        decide.producerGroups(),
        completed -> request.sendResponse(new DecideTransactionsResponse(completed)));
  }

  @Override
  public boolean mayOwnRecord(GlobalRecordId id) {
    return ownership.findPosition(context, id) >= 0;
  }

  @Override
  public @Nullable List<ErrorCode> tryApplyItems(OwnerRequest request) {
    return decider.tryDecide(
        new DecideTransactionsRequest(
            request.items().stream()
                .map(
                    item ->
                        new DecideTransactionsRequest.Decision(
                            ownership.findPosition(context, request.getId(item)), item.isCommit()))
                .toList(),
            request.scope()));
  }

  private OwnerRequest.Item toItem(DecideTransactionsRequest.Decision decision) {
    return OwnerRequest.Item.ofDecision(
        context.recordIds().toId(decision.position()), decision.commit());
  }

  private void handleMoved(Request request, OwnerRequest decide) {
    NamePatterns producerGroups =
        request.connection().getPrincipal().selectScope(Privilege.PRODUCER_GROUP, decide.scope());
    ownedCommand.forwardRequest(
        decide.withScope(producerGroups),
        results -> request.sendResponse(new DecideTransactionsResponse(results)));
  }
}
