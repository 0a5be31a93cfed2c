package io.pomelo.spring;

import io.pomelo.client.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the broker the outcomes of completed database transactions, so that their keys' later
 * messages need not wait for a check.
 *
 * <p>Only a row that another connection reads proves a commit: Spring reports a commit after
 * PostgreSQL's rollback of an aborted transaction, and a rollback after a commit whose response was
 * lost. The reads run on threads of their own, because a completing transaction still holds its
 * connection, and must not wait for a second one.
 */
final class DecisionSender implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DecisionSender.class);

  /** Oracle's limit for an IN list. */
  private static final int MAX_BATCH_SIZE = 1000;

  private static final long CLOSE_TIMEOUT_SECONDS = 2;

  private final OutcomeTable outcomes;
  private final BlockingQueue<Transaction> completedTransactions = new LinkedBlockingQueue<>();
  private final ExecutorService commitExecutor = createExecutor("pomelo-commits");

  /** Separate, because its inserts may wait for a lock. */
  private final ExecutorService rollbackExecutor = createExecutor("pomelo-rollbacks");

  DecisionSender(OutcomeTable outcomes) {
    this.outcomes = outcomes;
  }

  void submitTransaction(Transaction transaction) {
    completedTransactions.add(transaction);
    logFailure(transaction, CompletableFuture.runAsync(this::decideBatch, commitExecutor));
  }

  /** Decisions that are not sent in time are left to the broker's checks. */
  @Override
  public void close() {
    for (ExecutorService executor : List.of(commitExecutor, rollbackExecutor)) {
      executor.shutdown();
      try {
        var unused = executor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** One query serves a batch, so that this thread keeps up with many that share its pool. */
  private void decideBatch() {
    List<Transaction> batch = new ArrayList<>();
    if (completedTransactions.drainTo(batch, MAX_BATCH_SIZE) == 0) {
      return;
    }
    Set<String> committedIds =
        outcomes.selectCommitted(batch.stream().map(Transaction::getId).toList());
    for (Transaction transaction : batch) {
      logFailure(
          transaction,
          committedIds.contains(transaction.getId())
              ? transaction.commitAsync()
              : CompletableFuture.runAsync(
                  () -> resolveTransaction(transaction), rollbackExecutor));
    }
  }

  private void resolveTransaction(Transaction transaction) {
    switch (outcomes.resolveState(transaction.getId())) {
      case COMMITTED -> logFailure(transaction, transaction.commitAsync());
      case ROLLED_BACK -> logFailure(transaction, transaction.rollbackAsync());
      case UNKNOWN -> {}
    }
  }

  private static void logFailure(Transaction transaction, CompletableFuture<Void> decision) {
    var unused =
        decision.whenComplete(
            (result, failure) -> {
              if (failure != null) {
                LOGGER.warn(
                    "Transaction {} is left to the broker's check", transaction.getId(), failure);
              }
            });
  }

  private static ExecutorService createExecutor(String threadName) {
    return Executors.newSingleThreadExecutor(task -> createThread(task, threadName));
  }

  /** Returns a daemon thread that inherits no value by which a data source could route. */
  static Thread createThread(Runnable task, String name) {
    Thread thread = new Thread(null, task, name, 0, false);
    thread.setDaemon(true);
    return thread;
  }
}
