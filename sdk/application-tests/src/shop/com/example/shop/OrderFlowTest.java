package com.example.shop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import io.micrometer.core.instrument.MeterRegistry;
import io.pomelo.client.Message;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.server.embedded.EmbeddedBroker;
import io.pomelo.spring.PomeloListener;
import io.pomelo.spring.PomeloTransactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.config.AutowireCapableBeanFactory;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.boot.test.context.TestConfiguration;
import org.springframework.dao.DuplicateKeyException;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.test.context.DynamicPropertyRegistry;
import org.springframework.test.context.DynamicPropertySource;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.UnexpectedRollbackException;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

@SpringBootTest(
    properties = {
      "pomelo.producer-group=shop",
      "pomelo.connect-topics=orders,payments",
      "pomelo.send-timeout=30s",
      "pomelo.compression=true"
    })
class OrderFlowTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(30);
  private static final EmbeddedBroker BROKER =
      EmbeddedBroker.start("orders", "payments", "timeouts", "clicks", "batches");

  @Autowired private Shop shop;
  @Autowired private Producer producer;
  @Autowired private TransactionTemplate databaseTransactions;

  @DynamicPropertySource
  static void registerBroker(DynamicPropertyRegistry properties) {
    properties.add("pomelo.servers", BROKER::getServers);
  }

  @Test
  void paidOrderHasItsEventsInOrderAndIsMeasured(@Autowired MeterRegistry registry) {
    shop.createOrder("paid", LONG_TIMEOUT);
    producer.send(
        Message.builder("payments").key("paid").tag("accepted").body("x".repeat(100_000)).build());

    awaitHistory("paid", "CREATED", "PAID");
    assertThat(
            registry
                .get("pomelo.send")
                .tags("topic", "payments", "outcome", "stored")
                .timer()
                .count())
        .isPositive();
    assertThat(registry.get("pomelo.prepare").tags("topic", "timeouts").timer().count())
        .isPositive();
    awaitAssertion(
        () ->
            assertThat(
                    registry
                        .get("pomelo.handle")
                        .tags("group", "payments", "outcome", "handled")
                        .timer()
                        .count())
                .isOne());
  }

  @Test
  void refusedSendIsMeasured(@Autowired MeterRegistry registry) {
    assertThat(producer.sendAsync(Message.builder("missing").body("x").build()))
        .failsWithin(LONG_TIMEOUT);

    awaitAssertion(
        () ->
            assertThat(
                    registry
                        .get("pomelo.send")
                        .tags("topic", "missing", "outcome", "refused")
                        .timer()
                        .count())
                .isOne());
  }

  @Test
  void sendWithACancelledFutureIsMeasuredAsStored(@Autowired MeterRegistry registry) {
    producer.sendAsync(Message.builder("clicks").body("x").build()).cancel(false);

    awaitAssertion(
        () ->
            assertThat(
                    registry
                        .get("pomelo.send")
                        .tags("topic", "clicks", "outcome", "stored")
                        .timer()
                        .count())
                .isOne());
  }

  @Test
  void orderWithADeclinedPaymentIsCancelled() {
    shop.createOrder("unpaid", Duration.ofSeconds(1));
    producer.send(Message.builder("payments").key("unpaid").tag("declined").body("x").build());

    awaitHistory("unpaid", "CREATED", "CANCELLED");
  }

  @Test
  void rollbackSendsNothing() {
    createAndRollBack(databaseTransactions, "rolled-back");

    producer.send(createEvent("rolled-back", "END"));
    awaitHistory("rolled-back", "END");
  }

  @Test
  void rollbackToASavepointSendsNothing() {
    TransactionTemplate nested =
        new TransactionTemplate(databaseTransactions.getTransactionManager());
    nested.setPropagationBehavior(TransactionTemplate.PROPAGATION_NESTED);
    databaseTransactions.executeWithoutResult(status -> createAndRollBack(nested, "savepoint"));

    producer.send(createEvent("savepoint", "END"));
    awaitHistory("savepoint", "END");
  }

  @Test
  void checksResolveTheTransactionsOfACrashedMember(@Autowired JdbcTemplate database) {
    try (TransactionProducer crashed =
        BROKER
            .getClient()
            .newTransactionProducer(
                "shop",
                check -> TransactionState.UNKNOWN,
                ProducerOptions.DEFAULT.withCheckConcurrency(0))) {
      crashed.prepare(createEvent("crashed", "UNCOMMITTED"));
      String id = crashed.prepare(createEvent("crashed", "COMMITTED")).getId();
      database.update("INSERT INTO transaction_outcomes VALUES (?, TRUE)", id);
    }

    awaitHistory("crashed", "COMMITTED");
  }

  @Test
  void sendOutsideATransactionIsRefused(@Autowired PomeloTransactions transactions) {
    assertThatThrownBy(() -> transactions.send(createEvent("outside", "CREATED")))
        .isInstanceOf(IllegalTransactionStateException.class);
  }

  /**
   * PostgreSQL answers the COMMIT of a transaction with a failed statement by a silent rollback.
   */
  @Test
  void silentRollbackAtTheCommitSendsNothing(@Autowired JdbcTemplate database) {
    databaseTransactions.executeWithoutResult(
        status -> {
          shop.createOrder("aborted", LONG_TIMEOUT);
          TransactionSynchronizationManager.registerSynchronization(
              new TransactionSynchronization() {
                @Override
                public void beforeCommit(boolean readOnly) {
                  database.execute("ROLLBACK");
                }
              });
        });

    producer.send(createEvent("aborted", "END"));
    awaitHistory("aborted", "END");
  }

  @Test
  void commitOfAnotherDatabaseInsideTheTransactionSendsNothing() {
    databaseTransactions.executeWithoutResult(
        status -> {
          runInOtherDatabase(() -> shop.createOrder("enclosed", LONG_TIMEOUT));
          status.setRollbackOnly();
        });

    producer.send(createEvent("enclosed", "END"));
    awaitHistory("enclosed", "END");
  }

  @Test
  void transactionCannotCommitAfterACheckHasRolledItsMessagesBack(
      @Autowired DataSource source, @Autowired JdbcTemplate database) {
    MethodInterceptor checkAfterPrepare =
        call -> {
          Object result = call.proceed();
          if (result instanceof Transaction prepared) {
            database.update("INSERT INTO transaction_outcomes VALUES (?, FALSE)", prepared.getId());
          }
          return result;
        };
    try (PomeloTransactions transactions = createTransactions(source, checkAfterPrepare)) {
      Runnable ignoreFailedSend =
          () -> {
            database.update("INSERT INTO orders VALUES ('checked', 'CREATED')");
            assertThatThrownBy(() -> transactions.send(createEvent("checked", "CREATED")))
                .isNotInstanceOf(DuplicateKeyException.class);
          };

      assertThatThrownBy(
              () -> databaseTransactions.executeWithoutResult(status -> ignoreFailedSend.run()))
          .isInstanceOf(UnexpectedRollbackException.class);
    }
    assertThat(database.queryForList("SELECT * FROM orders WHERE order_id = 'checked'")).isEmpty();
  }

  @Test
  void sendInATransactionOfAnotherDatabaseIsRefusedWithoutAutoCommit(
      @Autowired HikariDataSource source) {
    try (HikariDataSource manualSource = copyWithoutAutoCommit(source);
        PomeloTransactions transactions =
            createTransactions(manualSource, call -> call.proceed())) {
      runInOtherDatabase(
          () -> {
            // This binds a connection, which nothing commits, to the other transaction.
            new JdbcTemplate(manualSource).execute("SELECT 1");
            assertThatThrownBy(() -> transactions.send(createEvent("foreign", "CREATED")))
                .isInstanceOf(IllegalTransactionStateException.class);
          });
    }
  }

  @Test
  void sendIsRefusedIfOtherThreadsGetAnotherDatabase(@Autowired DataSource source) {
    Thread tenantThread = Thread.currentThread();
    DataSource routingSource =
        new DelegatingDataSource() {
          @Override
          public DataSource getTargetDataSource() {
            return Thread.currentThread() == tenantThread
                ? source
                : new DriverManagerDataSource("jdbc:h2:mem:other");
          }
        };
    try (PomeloTransactions transactions =
        createTransactions(routingSource, call -> call.proceed())) {
      TransactionTemplate template =
          new TransactionTemplate(new JdbcTransactionManager(routingSource));

      assertThatThrownBy(
              () -> template.execute(status -> transactions.send(createEvent("tenant", "CREATED"))))
          .isInstanceOf(IllegalTransactionStateException.class)
          .hasMessageContaining("by thread");
    }
  }

  @Test
  void sendAfterTheCommitIsRefused(@Autowired PomeloTransactions transactions) {
    TransactionSynchronization lateSender =
        new TransactionSynchronization() {
          @Override
          public void afterCommit() {
            transactions.send(createEvent("late", "CREATED"));
          }
        };

    assertThatThrownBy(
            () ->
                databaseTransactions.executeWithoutResult(
                    status ->
                        TransactionSynchronizationManager.registerSynchronization(lateSender)))
        .isInstanceOf(IllegalTransactionStateException.class);
  }

  @Test
  void methodThatJoinsTheCommittedTransactionIsRefused() {
    assertThatThrownBy(() -> runAfterCommit(() -> shop.createOrder("joined", LONG_TIMEOUT)))
        .isInstanceOf(IllegalTransactionStateException.class);
  }

  @Test
  void newTransactionAfterTheCommitSends() {
    runAfterCommit(() -> shop.createOrderSeparately("separate", LONG_TIMEOUT));

    awaitHistory("separate", "CREATED");
  }

  @Test
  void templateThatJoinsTheCommittedTransactionIsRefused(
      @Autowired PomeloTransactions transactions) {
    Message event = createEvent("template", "CREATED");
    Runnable send = () -> databaseTransactions.execute(status -> transactions.send(event));

    assertThatThrownBy(() -> runAfterCommit(send))
        .isInstanceOf(IllegalTransactionStateException.class);
  }

  @Test
  void nestedScopesThatJoinTheCommittedTransactionAreRefused() {
    Runnable send =
        () ->
            databaseTransactions.executeWithoutResult(
                status -> shop.createOrder("nested", LONG_TIMEOUT));

    assertThatThrownBy(() -> runAfterCommit(send))
        .isInstanceOf(IllegalTransactionStateException.class);
  }

  @Test
  void transactionOfAnotherDatabaseAfterTheCommitIsRefused() {
    Runnable send = () -> runInOtherDatabase(() -> shop.createOrder("other", LONG_TIMEOUT));

    assertThatThrownBy(() -> runAfterCommit(send))
        .isInstanceOf(IllegalTransactionStateException.class);
  }

  @Test
  void newTemplateTransactionAfterTheCommitSends() {
    TransactionTemplate separate =
        new TransactionTemplate(databaseTransactions.getTransactionManager());
    separate.setPropagationBehavior(TransactionTemplate.PROPAGATION_REQUIRES_NEW);

    runAfterCommit(
        () -> separate.executeWithoutResult(status -> shop.createOrder("new", LONG_TIMEOUT)));

    awaitHistory("new", "CREATED");
  }

  @Test
  void outerTransactionSendsAfterTheCommitOfAnInnerOne() {
    databaseTransactions.executeWithoutResult(
        status -> {
          shop.createOrderSeparately("inner", LONG_TIMEOUT);
          shop.createOrder("outer", LONG_TIMEOUT);
        });

    awaitHistory("outer", "CREATED");
    assertThat(TransactionSynchronizationManager.getResourceMap()).isEmpty();
  }

  /** A TransactionalEventListener runs in this callback. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void methodThatJoinsTheCompletedTransactionIsRefused(boolean rollsBack) {
    AtomicReference<Throwable> failure = new AtomicReference<>();
    TransactionSynchronization callback =
        new TransactionSynchronization() {
          @Override
          public void afterCompletion(int status) {
            failure.set(
                catchThrowable(() -> shop.createOrder("completed-" + status, LONG_TIMEOUT)));
            shop.createOrderSeparately("listener-" + rollsBack, LONG_TIMEOUT);
          }
        };

    databaseTransactions.executeWithoutResult(
        status -> {
          TransactionSynchronizationManager.registerSynchronization(callback);
          if (rollsBack) {
            status.setRollbackOnly();
          }
        });

    assertThat(failure.get()).isInstanceOf(IllegalTransactionStateException.class);
    awaitHistory("listener-" + rollsBack, "CREATED");
  }

  @Test
  void sendThatJoinsTheEndedTransactionOfAManagerThatIsNoBeanIsRefused(
      @Autowired HikariDataSource source) {
    try (HikariDataSource manualSource = copyWithoutAutoCommit(source);
        PomeloTransactions transactions =
            createTransactions(manualSource, call -> call.proceed())) {
      TransactionTemplate template =
          new TransactionTemplate(new JdbcTransactionManager(manualSource));
      Runnable send = () -> transactions.send(createEvent("unmanaged", "CREATED"));
      List<Throwable> failures = new ArrayList<>();

      runInBothCallbacks(
          template,
          () -> {
            for (TransactionTemplate scope : List.of(template, databaseTransactions)) {
              failures.add(catchThrowable(() -> scope.executeWithoutResult(status -> send.run())));
            }
          });
      template.executeWithoutResult(status -> send.run());

      assertThat(failures).hasSize(4).allMatch(IllegalTransactionStateException.class::isInstance);
      awaitHistory("unmanaged", "CREATED");
    }
  }

  @ParameterizedTest
  @ValueSource(
      ints = {
        TransactionTemplate.PROPAGATION_REQUIRED,
        TransactionTemplate.PROPAGATION_REQUIRES_NEW
      })
  void callbacksOfAManagerThatIsNoBeanSendWithAutoCommit(
      int propagation, @Autowired DataSource source, @Autowired PomeloTransactions transactions) {
    TransactionTemplate template = new TransactionTemplate(new JdbcTransactionManager(source));
    template.setPropagationBehavior(propagation);
    String orderId = "auto-commit-" + propagation;

    runInBothCallbacks(
        template,
        () -> template.execute(status -> transactions.send(createEvent(orderId, "SENT"))));

    awaitHistory(orderId, "SENT", "SENT");
  }

  @Test
  void batchWhoseTransactionIsAbortedIsRetriedSingly(@Autowired AbortingListener listener) {
    awaitAssertion(
        () -> {
          for (int index = 0; index < 4; index++) {
            producer.sendAsync(Message.builder("batches").key("order").body("x").build());
          }
          assertThat(listener.batchedIds).isNotEmpty();
        });

    // Each message is delivered only once its predecessor is acknowledged.
    String lastId =
        producer.send(Message.builder("batches").key("order").body("x").build()).getMessageId();
    awaitAssertion(
        () -> assertThat(listener.singleIds).contains(lastId).containsAll(listener.batchedIds));
  }

  /** Its connections behave like those of PostgreSQL after an ignored duplicate key. */
  @TestConfiguration
  static class AbortingListener {
    final Set<String> batchedIds = ConcurrentHashMap.newKeySet();
    final Set<String> singleIds = ConcurrentHashMap.newKeySet();
    private final JdbcTransactionManager manager;

    AbortingListener(DataSource source, AutowireCapableBeanFactory beans) {
      MethodInterceptor refuseStatements =
          call -> {
            if (call.getMethod().getName().matches("setSavepoint|.*Statement")) {
              throw new SQLException(
                  "current transaction is aborted",
                  "25P02",
                  new SQLException("duplicate key value", "23505"));
            }
            return call.proceed();
          };
      manager =
          new JdbcTransactionManager(
              new DelegatingDataSource(source) {
                @Override
                public Connection getConnection() throws SQLException {
                  ProxyFactory proxy = new ProxyFactory(super.getConnection());
                  proxy.addAdvice(refuseStatements);
                  return (Connection) proxy.getProxy();
                }
              });
      beans.initializeBean(manager, "abortingManager");
    }

    @PomeloListener(group = "batches", topics = "batches")
    void handleBatch(List<ReceivedMessage> messages) {
      Set<String> ids = messages.size() == 1 ? singleIds : batchedIds;
      new TransactionTemplate(manager)
          .executeWithoutResult(
              status -> messages.forEach(message -> ids.add(message.getMessageId())));
    }
  }

  private static void runInBothCallbacks(TransactionTemplate template, Runnable action) {
    TransactionSynchronization callback =
        new TransactionSynchronization() {
          @Override
          public void afterCommit() {
            action.run();
          }

          @Override
          public void afterCompletion(int status) {
            action.run();
          }
        };
    template.executeWithoutResult(
        status -> TransactionSynchronizationManager.registerSynchronization(callback));
  }

  private static HikariDataSource copyWithoutAutoCommit(HikariDataSource source) {
    HikariDataSource copy = new HikariDataSource();
    copy.setJdbcUrl(source.getJdbcUrl());
    copy.setUsername(source.getUsername());
    copy.setAutoCommit(false);
    return copy;
  }

  private void runAfterCommit(Runnable action) {
    TransactionSynchronization callback =
        new TransactionSynchronization() {
          @Override
          public void afterCommit() {
            action.run();
          }
        };
    databaseTransactions.executeWithoutResult(
        status -> TransactionSynchronizationManager.registerSynchronization(callback));
  }

  private static void runInOtherDatabase(Runnable action) {
    new TransactionTemplate(new JdbcTransactionManager(new DriverManagerDataSource("jdbc:h2:mem:")))
        .executeWithoutResult(status -> action.run());
  }

  private static PomeloTransactions createTransactions(
      DataSource source, MethodInterceptor producerInterceptor) {
    return new PomeloTransactions(
        source,
        checker -> {
          ProxyFactory proxy =
              new ProxyFactory(BROKER.getClient().newTransactionProducer("other", checker));
          proxy.addAdvice(producerInterceptor);
          return (TransactionProducer) proxy.getProxy();
        });
  }

  private void createAndRollBack(TransactionTemplate template, String orderId) {
    template.executeWithoutResult(
        status -> {
          shop.createOrder(orderId, LONG_TIMEOUT);
          status.setRollbackOnly();
        });
  }

  private static Message createEvent(String orderId, String status) {
    return Message.builder("orders").key(orderId).body(status).build();
  }

  private void awaitHistory(String orderId, String... expected) {
    awaitAssertion(() -> assertThat(shop.readHistory(orderId)).containsExactly(expected));
  }

  private static void awaitAssertion(ThrowingRunnable assertion) {
    Awaitility.await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(assertion);
  }
}
