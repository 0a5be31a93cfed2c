package io.pomelo.spring;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.jdbc.datasource.ConnectionHandle;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.jdbc.datasource.JdbcTransactionObjectSupport;
import org.springframework.transaction.ConfigurableTransactionManager;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Tracks the connections of the current thread whose transaction a transaction manager bean has
 * ended. Spring shows such a transaction as active during its afterCommit and afterCompletion
 * callbacks, and lets other code join it.
 */
final class CommitTracker implements BeanPostProcessor {
  /** The keys are weak, because a manager does not report every failed commit to its listeners. */
  private static final ThreadLocal<Map<ConnectionHolder, CommitMarker>> MARKERS =
      ThreadLocal.withInitial(WeakHashMap::new);

  static boolean isTracked(ConnectionHolder connection) {
    return MARKERS.get().containsKey(connection);
  }

  static boolean hasTransactionEnded(ConnectionHolder connection) {
    CommitMarker marker = MARKERS.get().get(connection);
    return marker != null && marker.hasEnded;
  }

  /** Executes the statements that a tracked transaction of {@code connection} has deferred. */
  static void flushTransaction(ConnectionHolder connection) {
    CommitMarker marker = MARKERS.get().get(connection);
    if (marker != null && marker.transaction.get() instanceof TransactionStatus status) {
      status.flush();
    }
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String beanName) {
    if (bean instanceof ConfigurableTransactionManager manager) {
      // The manager's own collection may be immutable.
      manager.setTransactionExecutionListeners(
          Stream.concat(
                  manager.getTransactionExecutionListeners().stream(),
                  Stream.of(new ExecutionListener()))
              .collect(Collectors.toCollection(ArrayList::new)));
    }
    return bean;
  }

  /** The thread's other connections belong to enclosing transactions, which may have ended. */
  private static @Nullable ConnectionHolder findOwnConnection(TransactionExecution transaction) {
    return transaction.isNewTransaction()
            && transaction instanceof DefaultTransactionStatus status
            && status.getTransaction() instanceof JdbcTransactionObjectSupport jdbcTransaction
            && jdbcTransaction.hasConnectionHolder()
        ? jdbcTransaction.getConnectionHolder()
        : null;
  }

  /** Spring calls no listener after it has erased the thread's transaction name. */
  private static void observeCleanup(TransactionExecution transaction, BatchTransactions batch) {
    ConnectionHolder connection = findOwnConnection(transaction);
    if (connection != null
        && transaction instanceof DefaultTransactionStatus status
        && status.getTransaction() instanceof JdbcTransactionObjectSupport jdbcTransaction) {
      jdbcTransaction.setConnectionHolder(new CleanupObserver(connection, batch));
    }
  }

  private static final class ExecutionListener implements TransactionExecutionListener {
    @Override
    public void beforeBegin(TransactionExecution transaction) {
      if (transaction.isNewTransaction()) {
        BatchTransactions.findCurrent().ifPresent(BatchTransactions::recordBegin);
      }
    }

    @Override
    public void afterBegin(TransactionExecution transaction, @Nullable Throwable failure) {
      if (failure != null || !TransactionSynchronizationManager.isSynchronizationActive()) {
        return;
      }
      ConnectionHolder connection = findOwnConnection(transaction);
      if (connection != null) {
        CommitMarker marker = new CommitMarker(transaction);
        MARKERS.get().put(connection, marker);
        TransactionSynchronizationManager.registerSynchronization(marker);
      }
    }

    @Override
    public void beforeCommit(TransactionExecution transaction) {
      ConnectionHolder connection = findOwnConnection(transaction);
      if (connection != null) {
        AbortDetector.findCurrent()
            .ifPresent(detector -> detector.probeTransaction(connection.getConnection()));
      }
    }

    /**
     * Runs after all synchronizations. A later transaction may reuse a holder that the application
     * has bound.
     */
    @Override
    public void afterCommit(TransactionExecution transaction, @Nullable Throwable failure) {
      MARKERS.get().values().removeIf(marker -> marker.transaction.refersTo(transaction));
      BatchTransactions.findCurrent().ifPresent(batch -> observeCleanup(transaction, batch));
    }

    @Override
    public void afterRollback(TransactionExecution transaction, @Nullable Throwable failure) {
      afterCommit(transaction, failure);
    }
  }

  /**
   * Replaces the holder of an ended transaction. A JDBC manager clears it during its cleanup, and a
   * JPA manager releases its handle. Any other manager's transaction counts as unchecked.
   */
  private static final class CleanupObserver extends ConnectionHolder {
    private final ConnectionHolder original;
    private @Nullable BatchTransactions batch;

    CleanupObserver(ConnectionHolder original, BatchTransactions batch) {
      super(Objects.requireNonNull(original.getConnectionHandle()));
      this.original = original;
      this.batch = batch;
    }

    @Override
    public @Nullable ConnectionHandle getConnectionHandle() {
      reportCleanup();
      return original.getConnectionHandle();
    }

    @Override
    public void clear() {
      reportCleanup();
      original.clear();
    }

    private void reportCleanup() {
      if (batch != null) {
        batch.recordCleanup();
        batch = null;
      }
    }
  }

  private static final class CommitMarker implements TransactionSynchronization {
    /** Weak, because the transaction references the marker's key. */
    private final WeakReference<TransactionExecution> transaction;

    private boolean hasEnded;

    CommitMarker(TransactionExecution transaction) {
      this.transaction = new WeakReference<>(transaction);
    }

    @Override
    public int getOrder() {
      return HIGHEST_PRECEDENCE;
    }

    @Override
    public void suspend() {
      BatchTransactions.findCurrent().ifPresent(BatchTransactions::recordSuspension);
    }

    @Override
    public void resume() {
      BatchTransactions.findCurrent().ifPresent(BatchTransactions::recordResumption);
    }

    @Override
    public void afterCommit() {
      hasEnded = true;
    }

    @Override
    public void afterCompletion(int status) {
      hasEnded = true;
    }
  }
}
