package io.pomelo.spring;

import io.pomelo.client.Message;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionChecker;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.dao.DuplicateKeyException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/**
 * Sends messages if and only if the current database transaction commits.
 *
 * <p>That transaction and the broker's check both insert the broker's transaction id into the table
 * {@code transaction_outcomes}, and its primary key lets only the first succeed.
 */
public final class PomeloTransactions implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PomeloTransactions.class);

  private final JdbcTemplate database;
  private final TransactionTemplate checkTransactions;
  private final TransactionProducer producer;

  /** A completing transaction still holds its connection, so it must not wait for a second one. */
  private final ExecutorService decisionExecutor =
      Executors.newSingleThreadExecutor(task -> new Thread(task, "pomelo-decisions"));

  /** {@code producerFactory} creates the producer with the given checker. */
  public PomeloTransactions(
      DataSource dataSource, Function<TransactionChecker, TransactionProducer> producerFactory) {
    database = new JdbcTemplate(dataSource);
    checkTransactions = new TransactionTemplate(new JdbcTransactionManager(dataSource));
    producer = producerFactory.apply(check -> resolveState(check.transactionId()));
  }

  /**
   * Stores {@code messages}, which consumers receive once the database transaction has committed. A
   * key's messages are delivered in the order of these calls, so write the key's row first: its
   * lock then orders the calls.
   *
   * @throws IllegalTransactionStateException if the data source is in no transaction
   */
  public List<SendResult> send(Message... messages) {
    if (!TransactionSynchronizationManager.isActualTransactionActive()
        || Boolean.TRUE.equals(database.execute(Connection::getAutoCommit))) {
      throw new IllegalTransactionStateException(
          "PomeloTransactions.send requires a transaction on its data source");
    }
    Transaction transaction = producer.prepare(messages);
    TransactionSynchronizationManager.registerSynchronization(new Decision(transaction));
    insertOutcome(transaction.getId(), true);
    return transaction.getSendResults();
  }

  @Override
  public void close() {
    decisionExecutor.shutdown();
    producer.close();
  }

  /** The insert waits for a database transaction that is still running. */
  private TransactionState resolveState(String transactionId) {
    try {
      checkTransactions.executeWithoutResult(status -> insertOutcome(transactionId, false));
      return TransactionState.ROLLED_BACK;
    } catch (DuplicateKeyException e) {
      return readOutcome(transactionId);
    }
  }

  private void insertOutcome(String transactionId, boolean isCommitted) {
    database.update(
        "INSERT INTO transaction_outcomes (transaction_id, committed) VALUES (?, ?)",
        transactionId,
        isCommitted);
  }

  private TransactionState readOutcome(String transactionId) {
    return database
        .queryForList(
            "SELECT committed FROM transaction_outcomes WHERE transaction_id = ?",
            Boolean.class,
            transactionId)
        .stream()
        .map(isCommitted -> isCommitted ? TransactionState.COMMITTED : TransactionState.ROLLED_BACK)
        .findFirst()
        .orElse(TransactionState.UNKNOWN);
  }

  /** Tells the broker the outcome, so that the key's later messages need not wait for a check. */
  private final class Decision implements TransactionSynchronization {
    private final Transaction transaction;
    private boolean hasOutcomeRow;

    Decision(Transaction transaction) {
      this.transaction = transaction;
    }

    /** A rollback to a savepoint may have removed the row. */
    @Override
    public void beforeCommit(boolean readOnly) {
      hasOutcomeRow = readOutcome(transaction.getId()) == TransactionState.COMMITTED;
    }

    @Override
    public void afterCompletion(int status) {
      if (hasOutcomeRow && status == STATUS_COMMITTED) {
        logFailure(transaction.commitAsync());
      } else {
        // Spring also reports a rollback after a commit whose response was lost.
        logFailure(CompletableFuture.runAsync(this::decideFromDatabase, decisionExecutor));
      }
    }

    private void decideFromDatabase() {
      switch (resolveState(transaction.getId())) {
        case COMMITTED -> logFailure(transaction.commitAsync());
        case ROLLED_BACK -> logFailure(transaction.rollbackAsync());
        case UNKNOWN -> {}
      }
    }

    private void logFailure(CompletableFuture<Void> decision) {
      var unused =
          decision.whenComplete(
              (result, failure) -> {
                if (failure != null) {
                  LOGGER.warn(
                      "Transaction {} is left to the broker's check", transaction.getId(), failure);
                }
              });
    }
  }
}
