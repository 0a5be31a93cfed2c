package io.pomelo.spring;

import io.pomelo.client.Message;
import io.pomelo.client.SendResult;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionChecker;
import io.pomelo.client.TransactionProducer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import javax.sql.DataSource;
import org.springframework.dao.ConcurrencyFailureException;
import org.springframework.dao.DuplicateKeyException;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.support.DefaultTransactionDefinition;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionSynchronizationUtils;

/**
 * Sends messages if and only if the current database transaction commits.
 *
 * <p>That transaction and the broker's check both insert the broker's transaction id into the table
 * {@code transaction_outcomes}, and its primary key lets only the first succeed.
 */
public final class PomeloTransactions implements AutoCloseable {
  private static final TransactionDefinition EXISTING_TRANSACTION =
      new DefaultTransactionDefinition(TransactionDefinition.PROPAGATION_MANDATORY);

  private static final Set<String> CALLBACK_METHOD_NAMES =
      Set.of("invokeAfterCommit", "invokeAfterCompletion");

  private static final List<String> ENTITY_EVENT_PACKAGES =
      List.of("org.hibernate.event.", "org.eclipse.persistence.descriptors.");

  private final JdbcTransactionManager transactionManager;
  private final DatabaseGuard databaseGuard;
  private final OutcomeTable outcomes;
  private final DecisionSender decisions;
  private final TransactionProducer producer;

  /** {@code producerFactory} creates the producer with the given checker. */
  public PomeloTransactions(
      DataSource dataSource, Function<TransactionChecker, TransactionProducer> producerFactory) {
    transactionManager = new JdbcTransactionManager(dataSource);
    databaseGuard = new DatabaseGuard(dataSource);
    outcomes = new OutcomeTable(dataSource);
    decisions = new DecisionSender(outcomes);
    producer = producerFactory.apply(check -> outcomes.resolveState(check.transactionId()));
  }

  /**
   * Stores {@code messages}, which consumers receive once the database transaction has committed. A
   * key's messages are delivered in the order of these calls, so write the key's row first: its
   * lock then orders the calls. A JPA transaction is flushed first.
   *
   * @throws IllegalTransactionStateException if no transaction manager has begun a transaction on
   *     the data source, or if a JPA transaction manager is no bean
   * @throws ConcurrencyFailureException if the broker's check has already rolled the messages back.
   *     The database transaction can then only roll back.
   */
  public List<SendResult> send(Message... messages) {
    ConnectionHolder connection = getTransactionConnection();
    databaseGuard.checkCurrentDatabase(
        !CommitTracker.isTracked(connection) && isInCompletionCallback());
    // JPA locks a saved row only at a flush. Its manager binds an unsynchronized connection.
    if (!connection.isSynchronizedWithTransaction()) {
      if (!CommitTracker.isTracked(connection)) {
        throw new IllegalTransactionStateException(
            "PomeloTransactions.send must flush a JPA transaction, so its transaction manager must be a bean");
      }
      if (!isInEntityListener()) {
        CommitTracker.flushTransaction(connection);
      }
    }
    Transaction transaction = producer.prepare(messages);
    TransactionSynchronizationManager.registerSynchronization(
        new Decision(transaction, connection));
    try {
      outcomes.insertOutcome(transaction.getId(), true);
    } catch (RuntimeException e) {
      connection.setRollbackOnly();
      // An application takes a DuplicateKeyException to mean that its work was done before.
      throw e instanceof DuplicateKeyException
          ? new ConcurrencyFailureException(
              "the broker's check has rolled back "
                  + transaction
                  + "; repeat the database transaction")
          : e;
    }
    return transaction.getSendResults();
  }

  @Override
  public void close() {
    decisions.close();
    producer.close();
  }

  private ConnectionHolder getTransactionConnection() {
    // JPA's manager binds an unsynchronized connection. A synchronized one is either that of a JDBC
    // manager, or one that JdbcTemplate has bound to another database's transaction.
    if (TransactionSynchronizationManager.isActualTransactionActive()
        && TransactionSynchronizationManager.isSynchronizationActive()
        && TransactionSynchronizationManager.getResource(
                Objects.requireNonNull(transactionManager.getDataSource()))
            instanceof ConnectionHolder connection
        && !CommitTracker.hasTransactionEnded(connection)
        && (!connection.isSynchronizedWithTransaction() || hasJdbcTransaction())) {
      return connection;
    }
    throw new IllegalTransactionStateException(
        "PomeloTransactions.send requires a transaction on its data source");
  }

  /**
   * In such a callback, only a listener of the manager can distinguish a new transaction from a
   * scope that has joined the ended one.
   */
  private static boolean isInCompletionCallback() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(
                    frame ->
                        frame.getClassName().equals(TransactionSynchronizationUtils.class.getName())
                            && CALLBACK_METHOD_NAMES.contains(frame.getMethodName())));
  }

  /** An entity listener can run during a flush, which is not reentrant. */
  private static boolean isInEntityListener() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(
                    frame ->
                        ENTITY_EVENT_PACKAGES.stream().anyMatch(frame.getClassName()::startsWith)));
  }

  private boolean hasJdbcTransaction() {
    try {
      transactionManager.commit(transactionManager.getTransaction(EXISTING_TRANSACTION));
      return true;
    } catch (IllegalTransactionStateException e) {
      return false;
    }
  }

  private final class Decision implements TransactionSynchronization {
    private final Transaction transaction;
    private final ConnectionHolder connection;

    Decision(Transaction transaction, ConnectionHolder connection) {
      this.transaction = transaction;
      this.connection = connection;
    }

    /** JPA's transaction manager does not read the connection's flag. */
    @Override
    public void beforeCommit(boolean readOnly) {
      if (connection.isRollbackOnly()) {
        throw new UnexpectedRollbackException(
            "the database transaction of " + transaction + " is marked as rollback-only");
      }
    }

    @Override
    public void afterCompletion(int status) {
      decisions.submitTransaction(transaction);
    }
  }
}
