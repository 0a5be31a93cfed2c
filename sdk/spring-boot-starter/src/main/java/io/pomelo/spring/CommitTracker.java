package io.pomelo.spring;

import java.util.ArrayList;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.transaction.ConfigurableTransactionManager;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Tracks which connections of the current thread a transaction manager bean has committed. Spring
 * shows their transactions as active during afterCommit callbacks, and lets other code join them.
 */
final class CommitTracker implements BeanPostProcessor {
  static boolean isCommitted(ConnectionHolder connection) {
    return TransactionSynchronizationManager.getResource(new MarkerKey(connection))
            instanceof CommitMarker marker
        && marker.isCommitted;
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String beanName) {
    if (bean instanceof ConfigurableTransactionManager manager) {
      // The manager's own collection may be immutable.
      manager.setTransactionExecutionListeners(
          Stream.concat(
                  manager.getTransactionExecutionListeners().stream(),
                  Stream.of(new BeginListener()))
              .collect(Collectors.toCollection(ArrayList::new)));
    }
    return bean;
  }

  private record MarkerKey(ConnectionHolder connection) {}

  private static final class BeginListener implements TransactionExecutionListener {
    @Override
    public void afterBegin(TransactionExecution transaction, @Nullable Throwable failure) {
      if (failure != null
          || !transaction.isNewTransaction()
          || !TransactionSynchronizationManager.isSynchronizationActive()) {
        return;
      }
      // A connection that already has a marker belongs to an enclosing transaction.
      for (Object resource :
          TransactionSynchronizationManager.getResourceMap().values().toArray()) {
        if (resource instanceof ConnectionHolder connection
            && !TransactionSynchronizationManager.hasResource(new MarkerKey(connection))) {
          CommitMarker marker = new CommitMarker(new MarkerKey(connection));
          TransactionSynchronizationManager.bindResource(marker.key, marker);
          TransactionSynchronizationManager.registerSynchronization(marker);
        }
      }
    }
  }

  private static final class CommitMarker implements TransactionSynchronization {
    private final MarkerKey key;
    private boolean isCommitted;

    CommitMarker(MarkerKey key) {
      this.key = key;
    }

    @Override
    public int getOrder() {
      return HIGHEST_PRECEDENCE;
    }

    @Override
    public void afterCommit() {
      isCommitted = true;
    }

    @Override
    public void afterCompletion(int status) {
      TransactionSynchronizationManager.unbindResourceIfPossible(key);
    }
  }
}
