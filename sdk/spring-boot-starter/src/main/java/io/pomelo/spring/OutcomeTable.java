package io.pomelo.spring;

import io.pomelo.client.TransactionState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.sql.DataSource;
import org.springframework.dao.DuplicateKeyException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.core.namedparam.NamedParameterJdbcTemplate;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

/**
 * The table {@code transaction_outcomes}. The application's transaction and the broker's check both
 * insert the broker's transaction id, and the primary key lets only the first succeed.
 */
final class OutcomeTable {
  private final JdbcTemplate database;
  private final TransactionTemplate checkTransactions;

  OutcomeTable(DataSource dataSource) {
    database = new JdbcTemplate(dataSource);
    checkTransactions = new TransactionTemplate(new JdbcTransactionManager(dataSource));
  }

  /** Returns the committed ones of {@code transactionIds}. The caller must be in no transaction. */
  Set<String> selectCommitted(List<String> transactionIds) {
    return Set.copyOf(
        new NamedParameterJdbcTemplate(database)
            .queryForList(
                "SELECT transaction_id FROM transaction_outcomes WHERE committed = :committed AND transaction_id IN (:ids)",
                Map.of("committed", true, "ids", transactionIds),
                String.class));
  }

  /** The insert waits for a database transaction that is still running. */
  TransactionState resolveState(String transactionId) {
    try {
      checkTransactions.executeWithoutResult(status -> insertOutcome(transactionId, false));
      return TransactionState.ROLLED_BACK;
    } catch (DuplicateKeyException e) {
      return readOutcome(transactionId);
    }
  }

  void insertOutcome(String transactionId, boolean isCommitted) {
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
}
