package io.pomelo.spring;

import java.sql.Connection;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.sql.DataSource;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.IllegalTransactionStateException;

/**
 * Refuses a data source that selects its database by thread. Checks and decisions run on other
 * threads, would not find the outcome row, and would roll back the messages of a committed
 * transaction.
 */
final class DatabaseGuard {
  private final JdbcTemplate database;

  /** Read in advance, because a transaction should not wait for a second connection. */
  private volatile CompletableFuture<List<String>> sharedIdentity;

  DatabaseGuard(DataSource dataSource) {
    database = new JdbcTemplate(dataSource);
    sharedIdentity = readIdentityOnNewThread();
  }

  void checkCurrentDatabase() {
    List<String> identity = readIdentity();
    if (identity.equals(sharedIdentity.exceptionally(failure -> List.of()).join())) {
      return;
    }
    // The database may have been down, or may have failed over.
    sharedIdentity = readIdentityOnNewThread();
    String requirement =
        "PomeloTransactions.send requires a data source that does not select its database or schema by thread";
    try {
      if (!identity.equals(sharedIdentity.join())) {
        throw new IllegalTransactionStateException(
            requirement + "; create a PomeloTransactions and a producer group for each database");
      }
    } catch (CompletionException e) {
      throw new IllegalTransactionStateException(
          requirement + ", but another thread got no connection", e);
    }
  }

  private CompletableFuture<List<String>> readIdentityOnNewThread() {
    return CompletableFuture.supplyAsync(
        this::readIdentity,
        task -> DecisionSender.createThread(task, "pomelo-database-guard").start());
  }

  private List<String> readIdentity() {
    return Objects.requireNonNull(
        database.execute(
            (Connection connection) ->
                Arrays.asList(
                    connection.getMetaData().getURL(),
                    connection.getCatalog(),
                    connection.getSchema())));
  }
}
