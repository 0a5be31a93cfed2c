package io.pomelo.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.server.cluster.LocalCluster;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import javax.sql.DataSource;
import org.h2.jdbcx.JdbcDataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShopTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String AUDIT_TOPIC = "audit";
  private static final String BLOCKED_SESSIONS =
      "SELECT session_id FROM information_schema.sessions WHERE blocker_id IS NOT NULL";

  private static LocalCluster cluster;
  private static PomeloClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster =
        LocalCluster.builder(directory).memoryBudget(256L << 20).diskBudget(256L << 20).start();
    client = PomeloClient.builder().servers(cluster.getServers()).build();
    Arrays.stream(OrderEvent.values())
        .map(OrderEvent::getTopic)
        .distinct()
        .forEach(client.newAdminClient()::createTopic);
    client.newAdminClient().createTopic(AUDIT_TOPIC);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    client.close();
    cluster.close();
  }

  @Test
  void paidOrderShipsAndUnpaidOrderIsCancelled() throws SQLException {
    DataSource orderDatabase = createDatabase("orders");
    DataSource stockDatabase = createDatabase("stock");
    try (OrderService longTimeoutOrders =
            new OrderService(client, orderDatabase, Duration.ofMinutes(30));
        OrderService shortTimeoutOrders =
            new OrderService(client, orderDatabase, Duration.ofMillis(200));
        PaymentService payments = new PaymentService(client, createDatabase("payments"));
        StockService _ = new StockService(client, stockDatabase)) {
      assertThat(longTimeoutOrders.placeOrder("paid", "pomelo")).isTrue();
      assertThat(longTimeoutOrders.placeOrder("paid", "duplicate")).isFalse();
      assertThat(shortTimeoutOrders.placeOrder("unpaid", "lime")).isTrue();
      assertThat(payments.recordPayment("paid", 499)).isTrue();
      assertThat(payments.recordPayment("paid", 499)).isFalse();
      awaitRows(
          stockDatabase,
          "SELECT CONCAT_WS(' ', order_id, sku, state) FROM reservations WHERE order_id <> 'early'",
          "paid pomelo SHIPPED",
          "unpaid lime RELEASED");

      payments.recordPayment("unpaid", 99);
      awaitRows(
          orderDatabase,
          "SELECT CONCAT_WS(' ', order_id, status) FROM orders",
          "paid PAID",
          "unpaid REFUND_DUE");
    }
  }

  @Test
  void paymentThatPrecedesItsOrderIsApplied() throws SQLException {
    DataSource orderDatabase = createDatabase("early-orders");
    try (OrderService orders = new OrderService(client, orderDatabase, Duration.ofMinutes(30));
        PaymentService payments = new PaymentService(client, createDatabase("early-payments"))) {
      payments.recordPayment("early", 499);
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  !client
                      .newAdminClient()
                      .getConsumerGroups()
                      .describeGroup("order-service")
                      .blockedKeys()
                      .isEmpty());

      orders.placeOrder("early", "pomelo");

      awaitRows(orderDatabase, "SELECT status FROM orders", "PAID");
    }
  }

  @Test
  void checkThatPrecedesTheDatabaseCommitMakesItFail() throws SQLException {
    DataSource database = createDatabase("race");
    SqlLedger ledger = new SqlLedger(database);
    List<TransactionState> states = new ArrayList<>();
    try (TransactionProducer producer =
        newProducer("race", transaction -> states.add(ledger.resolveState(transaction.getId())))) {
      assertThatThrownBy(
              () ->
                  ledger.commitUpdate(
                      producer,
                      listMessages("late", "PAID"),
                      "INSERT INTO payments VALUES ('late', 1)"))
          .hasMessageContaining("rolled back by a check");
    }

    assertThat(states).containsExactly(TransactionState.ROLLED_BACK);
    assertThat(queryRows(database, "SELECT order_id FROM payments")).isEmpty();
  }

  @Test
  void concurrentUpdatesAreDeliveredInTheOrderOfTheDatabase() throws Exception {
    String appendStatus =
        "UPDATE orders SET status = CONCAT(status, ?) WHERE order_id = 'contended'";
    DataSource database = createDatabase("contended");
    SqlLedger ledger = new SqlLedger(database);
    try (Connection connection = SqlLedger.openAutoCommitConnection(database)) {
      SqlLedger.executeUpdate(connection, "INSERT INTO orders VALUES ('contended', 'pomelo', '')");
    }
    List<String> deliveredBodies = new CopyOnWriteArrayList<>();
    try (TransactionProducer refunder = newProducer("contended", _ -> {});
        Consumer _ =
            client
                .newReader()
                .topic(AUDIT_TOPIC, "contended")
                .start(message -> deliveredBodies.add(message.getBodyAsString()))) {
      FutureTask<Boolean> refund =
          new FutureTask<>(
              () ->
                  ledger.commitUpdate(
                      refunder, listMessages("contended", "REFUNDED"), appendStatus, "REFUNDED"));
      // The refund runs as far as it can between the payment's prepare and its database commit.
      PrepareListener startRefund =
          _ -> {
            Thread.ofPlatform().start(refund);
            await()
                .atMost(TIMEOUT)
                .until(() -> refund.isDone() || !queryRows(database, BLOCKED_SESSIONS).isEmpty());
          };
      try (TransactionProducer payer = newProducer("contended", startRefund)) {
        ledger.commitUpdate(payer, listMessages("contended", "PAID"), appendStatus, "PAID");
      }
      assertThat(refund.get()).isTrue();
      await().atMost(TIMEOUT).until(() -> deliveredBodies.size() == 2);
    }

    assertThat(queryRows(database, "SELECT status FROM orders"))
        .containsExactly(String.join("", deliveredBodies));
  }

  private interface PrepareListener {
    void onPrepared(Transaction transaction) throws SQLException;
  }

  /**
   * Returns a producer that runs {@code listener} before each prepare returns, and answers no
   * check.
   */
  private static TransactionProducer newProducer(String group, PrepareListener listener) {
    TransactionProducer producer =
        client.newTransactionProducer(group, _ -> TransactionState.UNKNOWN);
    InvocationHandler handler =
        (_, method, arguments) -> {
          Object result = method.invoke(producer, arguments);
          if (result instanceof Transaction transaction) {
            listener.onPrepared(transaction);
          }
          return result;
        };
    return (TransactionProducer)
        Proxy.newProxyInstance(
            ShopTest.class.getClassLoader(), new Class<?>[] {TransactionProducer.class}, handler);
  }

  private static List<Message> listMessages(String key, String body) {
    return List.of(Message.builder(AUDIT_TOPIC).key(key).tag(key).body(body).build());
  }

  /** Its connections have auto-commit off, as those of many pools do. */
  private static DataSource createDatabase(String name) throws SQLException {
    JdbcDataSource database = new JdbcDataSource();
    database.setUrl("jdbc:h2:mem:" + name + ";DB_CLOSE_DELAY=-1;AUTOCOMMIT=OFF;LOCK_TIMEOUT=60000");
    try (Connection connection = SqlLedger.openAutoCommitConnection(database)) {
      SqlLedger.executeUpdate(connection, "RUNSCRIPT FROM 'classpath:schema.sql'");
    }
    return database;
  }

  private static void awaitRows(DataSource database, String sql, String... expectedRows) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(queryRows(database, sql)).containsExactlyInAnyOrder(expectedRows));
  }

  private static List<String> queryRows(DataSource database, String sql) throws SQLException {
    try (Connection connection = database.getConnection();
        ResultSet result = connection.createStatement().executeQuery(sql)) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(result.getString(1));
      }
      return rows;
    }
  }
}
