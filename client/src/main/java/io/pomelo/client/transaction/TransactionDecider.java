package io.pomelo.client.transaction;

import io.pomelo.client.TransactionConflictException;
import io.pomelo.client.cluster.Call;
import io.pomelo.client.cluster.ClusterClient;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.client.cluster.RequestBatcher;
import io.pomelo.protocol.Encodable;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.frame.FrameType;
import io.pomelo.protocol.move.OwnerRequest;
import io.pomelo.protocol.security.NamePatterns;
import io.pomelo.protocol.transaction.DecideTransactionsRequest;
import io.pomelo.protocol.transaction.DecideTransactionsRequest.Decision;
import io.pomelo.protocol.transaction.DecideTransactionsResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Commits and rolls back transactions, in batches. Thread-safe. */
public final class TransactionDecider {
  private final RequestBatcher<Decision, ErrorCode> batcher;

  public TransactionDecider(ClusterClient cluster) {
    this(cluster, NamePatterns.ALL);
  }

  /** Lets a node decide on behalf of a client that is restricted to {@code producerGroups}. */
  public TransactionDecider(ClusterClient cluster, NamePatterns producerGroups) {
    batcher =
        new RequestBatcher<>(
            cluster,
            DecideTransactionsRequest.MAX_DECISIONS,
            decisions ->
                createCall(
                    FrameType.DECIDE_TRANSACTIONS,
                    new DecideTransactionsRequest(decisions, producerGroups)),
            (originGroupId, decisions) ->
                createCall(
                    FrameType.DECIDE_MOVED_TRANSACTIONS,
                    new OwnerRequest(
                        originGroupId,
                        decisions.stream()
                            .map(
                                decision ->
                                    OwnerRequest.Item.ofDecision(
                                        decision.position(), decision.commit()))
                            .toList(),
                        producerGroups)));
  }

  /** Decides the transaction whose id has the text form {@code transactionId}. */
  public CompletableFuture<Void> decideTransaction(String transactionId, boolean commit) {
    MessageId parsedId = MessageId.tryParse(transactionId.strip());
    return parsedId != null
        ? decideTransaction(parsedId, commit)
        : CompletableFuture.failedFuture(
            new PomeloException(
                ErrorCode.INVALID_ARGUMENT,
                "transaction id '"
                    + transactionId
                    + "' must have the form CLUSTER-GROUP-POSITION, such as 1f2e3d4c-0-8236"));
  }

  /** Returns a future that succeeds when the decision is durable. */
  public CompletableFuture<Void> decideTransaction(MessageId transactionId, boolean commit) {
    return batcher
        .submitItem(transactionId, new Decision(transactionId.position(), commit))
        .thenAccept(result -> checkResult(transactionId, commit, result));
  }

  private static Call<List<ErrorCode>> createCall(FrameType type, Encodable request) {
    return new Call<>(type, request, body -> DecideTransactionsResponse.decode(body).results());
  }

  private static void checkResult(MessageId transactionId, boolean commit, ErrorCode result) {
    if (result == ErrorCode.TRANSACTION_CONFLICT) {
      throw new TransactionConflictException(
          "transaction "
              + transactionId
              + " was already "
              + (commit ? "rolled back" : "committed"));
    }
    if (result == ErrorCode.PERMISSION_DENIED) {
      throw new PomeloException(
          result,
          "the credential lacks the producer-group permission for transaction " + transactionId);
    }
    if (result != ErrorCode.NONE) {
      throw new PomeloException(
          result,
          "transaction "
              + transactionId
              + " does not exist, or its decision is no longer remembered");
    }
  }
}
