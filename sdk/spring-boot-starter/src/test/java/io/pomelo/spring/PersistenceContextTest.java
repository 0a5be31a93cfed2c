package io.pomelo.spring;

import static io.pomelo.spring.Stubs.createStub;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.pomelo.client.Message;
import io.pomelo.client.TransactionProducer;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.hibernate.event.EntityEventSource;
import org.junit.jupiter.api.Test;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.jdbc.datasource.JdbcTransactionObjectSupport;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.AbstractPlatformTransactionManager;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

class PersistenceContextTest {
  private final DataSource dataSource = createStub(DataSource.class, Map.of());
  private final List<String> calls = new ArrayList<>();

  @Test
  void deferredUpdatesLockTheirRowsBeforeThePrepare() {
    sendInTransaction(Runnable::run);

    assertThat(calls).containsExactly("flush", "prepare");
  }

  @Test
  void sendOfAnEntityListenerStartsNoNestedFlush() {
    sendInTransaction(EntityEventSource::callListener);

    assertThat(calls).containsExactly("prepare");
  }

  @Test
  void sendIsRefusedIfTheManagerIsNoBean() {
    TransactionProducer producer =
        createStub(TransactionProducer.class, Map.of("prepare", () -> fail("unflushed prepare")));
    try (PomeloTransactions transactions =
        new PomeloTransactions(dataSource, checker -> producer)) {
      assertThatThrownBy(
              () ->
                  new TransactionTemplate(new DeferringManager())
                      .execute(
                          status ->
                              transactions.send(Message.builder("orders").body("PAID").build())))
          .isInstanceOf(IllegalTransactionStateException.class)
          .hasMessageContaining("must be a bean");
    }
  }

  @Test
  void transactionOfABatchCountsAsChecked() {
    DeferringManager manager = new DeferringManager();
    new CommitTracker().postProcessBeforeInitialization(manager, "transactionManager");
    BatchTransactions batch = BatchTransactions.beginBatch();

    try (batch) {
      new TransactionTemplate(manager).executeWithoutResult(status -> {});
    }

    assertThat(batch.hasUncheckedTransaction()).isFalse();
  }

  private void sendInTransaction(Consumer<Runnable> caller) {
    RuntimeException refusal = new IllegalStateException("scripted refusal");
    TransactionProducer producer =
        createStub(
            TransactionProducer.class,
            Map.of(
                "prepare",
                () -> {
                  calls.add("prepare");
                  throw refusal;
                }));
    DeferringManager manager = new DeferringManager();
    new CommitTracker().postProcessBeforeInitialization(manager, "transactionManager");
    try (PomeloTransactions transactions =
        new PomeloTransactions(dataSource, checker -> producer)) {
      Runnable send = () -> transactions.send(Message.builder("orders").body("PAID").build());

      assertThatThrownBy(
              () ->
                  new TransactionTemplate(manager)
                      .executeWithoutResult(status -> caller.accept(send)))
          .isSameAs(refusal);
    }
  }

  /** Binds its connection, flushes and cleans up as JpaTransactionManager does. */
  @SuppressWarnings("serial")
  private final class DeferringManager extends AbstractPlatformTransactionManager {
    @Override
    protected Object doGetTransaction() {
      return new JdbcTransactionObjectSupport() {
        @Override
        public boolean isRollbackOnly() {
          return false;
        }

        @Override
        public void flush() {
          calls.add("flush");
        }
      };
    }

    @Override
    protected void doBegin(Object transaction, TransactionDefinition definition) {
      ConnectionHolder connection = new ConnectionHolder(createStub(Connection.class, Map.of()));
      ((JdbcTransactionObjectSupport) transaction).setConnectionHolder(connection);
      TransactionSynchronizationManager.bindResource(dataSource, connection);
    }

    @Override
    protected void doCommit(DefaultTransactionStatus status) {}

    @Override
    protected void doRollback(DefaultTransactionStatus status) {}

    @Override
    protected void doCleanupAfterCompletion(Object transaction) {
      TransactionSynchronizationManager.unbindResource(dataSource);
      assertThat(
              ((JdbcTransactionObjectSupport) transaction)
                  .getConnectionHolder()
                  .getConnectionHandle())
          .isNotNull();
    }
  }
}
