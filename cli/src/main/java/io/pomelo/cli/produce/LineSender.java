package io.pomelo.cli.produce;

import io.pomelo.cli.produce.InputLine.TransactionAction;
import io.pomelo.client.Producer;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.PomeloException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Sends input lines without waiting. Its futures never fail: a failure is a result too. */
final class LineSender {
  private final Producer producer;

  LineSender(Producer producer) {
    this.producer = producer;
  }

  /** {@code parser} returns the line, or throws a {@link PomeloException} to refuse it. */
  CompletableFuture<LineResult> sendLine(long lineNumber, Supplier<InputLine> parser) {
    InputLine line;
    try {
      line = parser.get();
    } catch (PomeloException e) {
      return refuseLine(lineNumber, e);
    }
    TransactionAction action = line.transaction();
    if (action == null) {
      return producer
          .sendAsync(line.message())
          .handle(
              (result, failure) ->
                  failure == null
                      ? LineResult.ofMessage(lineNumber, result)
                      : LineResult.ofFailure(lineNumber, failure));
    }
    if (!(producer instanceof TransactionProducer transactionProducer)) {
      return refuseLine(
          lineNumber,
          new PomeloException(
              ErrorCode.INVALID_ARGUMENT, "field 'transaction' needs --producer-group"));
    }
    return transactionProducer
        .prepareAsync(line.message())
        .thenCompose(transaction -> decideTransaction(lineNumber, transaction, action))
        .exceptionally(failure -> LineResult.ofFailure(lineNumber, failure));
  }

  private static CompletableFuture<LineResult> decideTransaction(
      long lineNumber, Transaction transaction, TransactionAction action) {
    LineResult prepared = LineResult.ofTransaction(lineNumber, transaction);
    return switch (action) {
      case OPEN -> CompletableFuture.completedFuture(prepared);
      case COMMIT ->
          transaction.commitAsync().handle((_, failure) -> prepared.withDecision(failure));
      case ROLLBACK ->
          transaction.rollbackAsync().handle((_, failure) -> prepared.withDecision(failure));
    };
  }

  private static CompletableFuture<LineResult> refuseLine(long lineNumber, PomeloException cause) {
    return CompletableFuture.completedFuture(LineResult.ofFailure(lineNumber, cause));
  }
}
