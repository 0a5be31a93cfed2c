package io.pomelo.client.transaction;

import io.pomelo.client.OpenTransaction;
import io.pomelo.client.TransactionChecker;
import io.pomelo.client.TransactionState;
import io.pomelo.client.runtime.ClientRuntime;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;

/** Answers a transaction's check without blocking the event loop. */
@FunctionalInterface
public interface AsyncChecker {
  /** Runs on the event loop. The future may complete on any thread. */
  CompletableFuture<TransactionState> startCheck(OpenTransaction transaction);

  /** Gives each call of {@code checker} a thread of its own. */
  static AsyncChecker fromBlocking(TransactionChecker checker, ClientRuntime runtime) {
    return transaction -> {
      try {
        return CompletableFuture.supplyAsync(
            () -> callChecker(checker, transaction), runtime.getBlockingExecutor());
      } catch (RejectedExecutionException | OutOfMemoryError e) {
        return CompletableFuture.failedFuture(new CompletionException(e));
      }
    };
  }

  private static TransactionState callChecker(
      TransactionChecker checker, OpenTransaction transaction) {
    try {
      return Objects.requireNonNull(
          checker.checkTransaction(transaction), "the checker returned null");
    } catch (Exception e) {
      throw new CompletionException(e);
    }
  }
}
