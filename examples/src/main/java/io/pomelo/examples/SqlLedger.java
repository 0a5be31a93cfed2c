package io.pomelo.examples;

import io.pomelo.client.Message;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import javax.sql.DataSource;

/**
 * Sends messages if and only if a database update commits, in the order of the updates.
 *
 * <p>The database transaction and the broker's check both insert the transaction id, and the
 * primary key lets only the first succeed. A check that answers "rolled back" therefore makes a
 * late commit fail.
 *
 * <p>A key's messages are delivered in the order in which they were prepared. They are prepared
 * while the update holds its row lock, so that is also the order in which the row changed.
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
   * Runs {@code sql}, and sends {@code messages} if that changed a row. If this throws, both took
   * effect or neither did; the broker's check resolves the transaction.
   *
   * @param sql a statement that writes the row of the messages' key
   * @return false if nothing changed: no row matched, or the key already existed
   */
  public boolean commitUpdate(
      TransactionProducer producer, List<Message> messages, String sql, Object... parameters)
      throws SQLException {
    Transaction transaction;
    try (Connection connection = database.getConnection()) {
      connection.setAutoCommit(false);
      try {
        if (!executeUpdate(connection, sql, parameters)) {
          connection.rollback();
          return false;
        }
        transaction = producer.prepare(messages);
        if (!executeUpdate(connection, INSERT_OUTCOME, transaction.getId(), true)) {
          throw new SQLException(
              "transaction " + transaction.getId() + " was rolled back by a check");
        }
        connection.commit();
      } catch (SQLException | RuntimeException | Error e) {
        // Some drivers commit when the connection closes.
        connection.rollback();
        throw e;
      }
    }
    transaction.commit();
    return true;
  }

  /** Answers a check. The insert waits for a database transaction that is still running. */
  public TransactionState resolveState(String transactionId) throws SQLException {
    try (Connection connection = openAutoCommitConnection(database);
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

  /** A pool may hand out connections with auto-commit off, and roll back what they wrote. */
  static Connection openAutoCommitConnection(DataSource database) throws SQLException {
    Connection connection = database.getConnection();
    try {
      connection.setAutoCommit(true);
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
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
