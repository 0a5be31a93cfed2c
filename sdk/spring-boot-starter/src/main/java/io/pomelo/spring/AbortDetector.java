package io.pomelo.spring;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Detects the transactions of one listener call that the database rolls back at their commit.
 * PostgreSQL reports an aborted transaction at every statement except its COMMIT, so a savepoint
 * precedes each commit.
 */
final class AbortDetector implements AutoCloseable {
  private static final String IN_FAILED_SQL_TRANSACTION = "25P02";
  private static final String UNIQUE_VIOLATION = "23505";
  private static final ThreadLocal<AbortDetector> CURRENT = new ThreadLocal<>();

  private final boolean hasSingleMessage;
  private @Nullable SQLException abortCause;

  private AbortDetector(boolean hasSingleMessage) {
    this.hasSingleMessage = hasSingleMessage;
  }

  static AbortDetector beginCall(boolean hasSingleMessage) {
    AbortDetector detector = new AbortDetector(hasSingleMessage);
    CURRENT.set(detector);
    return detector;
  }

  static Optional<AbortDetector> findCurrent() {
    return Optional.ofNullable(CURRENT.get());
  }

  /** Call this before the commit. A batch fails at any failure, since it is then retried singly. */
  void probeTransaction(Connection connection) {
    String productName = null;
    try {
      productName = connection.getMetaData().getDatabaseProductName();
      if (connection.getMetaData().supportsSavepoints()) {
        connection.setSavepoint();
      }
    } catch (SQLException e) {
      if (!(e instanceof SQLFeatureNotSupportedException)
          && (!hasSingleMessage || requiresRetry(e, productName))) {
        abortCause = e;
      }
    }
  }

  /**
   * A duplicate key shows that an earlier delivery has committed. On PostgreSQL, any other failure
   * of the savepoint aborts the transaction too. Another database may refuse every savepoint.
   */
  private static boolean requiresRetry(SQLException failure, @Nullable String productName) {
    if (!IN_FAILED_SQL_TRANSACTION.equals(failure.getSQLState())) {
      return "PostgreSQL".equals(productName);
    }
    // PostgreSQL's driver gives the transaction's first failure as the cause.
    return !(failure.getCause() instanceof SQLException cause
        && UNIQUE_VIOLATION.equals(cause.getSQLState()));
  }

  Optional<SQLException> findAbortCause() {
    return Optional.ofNullable(abortCause);
  }

  @Override
  public void close() {
    CURRENT.remove();
  }
}
