package io.pomelo.examples;

import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import javax.sql.DataSource;

/**
 * Makes a database transaction and a broker transaction succeed or fail together. The database
 * transaction and the broker's check both insert the transaction id, and the primary key lets only
 * the first succeed. A check that answers "rolled back" therefore makes a late commit fail.
 */
public final class SqlLedger {
  private static final String UNIQUE_VIOLATION = "23505";
  private static final String INSERT_OUTCOME =
      "INSERT INTO transaction_outcomes (transaction_id, committed) VALUES (?, ?)";

  private final DataSource database;

  public SqlLedger(DataSource database) {
    this.database = database;
  }

  /**
   * Runs {@code sql}, and commits {@code transaction} if that changed a row. If this throws, the
   * broker's check resolves the transaction.
   *
   * @return false if both were rolled back: no row matched, or the key already existed
   */
  public boolean commitUpdate(Transaction transaction, String sql, Object... parameters)
      throws SQLException {
    boolean updated = false;
    try (Connection connection = database.getConnection()) {
      connection.setAutoCommit(false);
      try {
        if (!executeUpdate(connection, INSERT_OUTCOME, transaction.getId(), true)) {
          throw new SQLException(
              "transaction " + transaction.getId() + " was rolled back by a check");
        }
        updated = executeUpdate(connection, sql, parameters);
      } finally {
        if (updated) {
          connection.commit();
        } else {
          connection.rollback();
        }
      }
    }
    if (updated) {
      transaction.commit();
    } else {
      transaction.rollback();
    }
    return updated;
  }

  /** Answers a check. The insert waits for a database transaction that is still running. */
  public TransactionState resolveState(String transactionId) throws SQLException {
    try (Connection connection = database.getConnection();
        PreparedStatement query =
            connection.prepareStatement(
                "SELECT committed FROM transaction_outcomes WHERE transaction_id = ?")) {
      executeUpdate(connection, INSERT_OUTCOME, transactionId, false);
      query.setString(1, transactionId);
      try (ResultSet outcome = query.executeQuery()) {
        if (!outcome.next()) {
          return TransactionState.UNKNOWN;
        }
        return outcome.getBoolean(1) ? TransactionState.COMMITTED : TransactionState.ROLLED_BACK;
      }
    }
  }

  /** Returns whether {@code sql} changed a row; a duplicate key counts as no change. */
  static boolean executeUpdate(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.length; i++) {
        statement.setObject(i + 1, parameters[i]);
      }
      return statement.executeUpdate() > 0;
    } catch (SQLException e) {
      if (UNIQUE_VIOLATION.equals(e.getSQLState())) {
        return false;
      }
      throw e;
    }
  }
}
