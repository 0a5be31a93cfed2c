package io.pomelo.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.PomeloClient;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.sql.DataSource;
import org.h2.jdbcx.JdbcDataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShopTest {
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
          "SELECT CONCAT_WS(' ', order_id, sku, state) FROM reservations",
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
  void checkThatPrecedesTheDatabaseTransactionMakesItFail() throws SQLException {
    DataSource database = createDatabase("race");
    SqlLedger ledger = new SqlLedger(database);
    try (TransactionProducer producer =
        client.newTransactionProducer(
            "race", check -> ledger.resolveState(check.transactionId()))) {
      Transaction transaction =
          producer.prepare(OrderEvent.PAYMENT_RECEIVED.newMessage("late").build());

      assertThat(ledger.resolveState(transaction.getId())).isEqualTo(TransactionState.ROLLED_BACK);
      assertThatThrownBy(
              () -> ledger.commitUpdate(transaction, "INSERT INTO payments VALUES ('late', 1)"))
          .hasMessageContaining("rolled back by a check");
      assertThat(queryRows(database, "SELECT order_id FROM payments")).isEmpty();
    }
  }

  private static DataSource createDatabase(String name) throws SQLException {
    JdbcDataSource database = new JdbcDataSource();
    database.setUrl("jdbc:h2:mem:" + name + ";DB_CLOSE_DELAY=-1");
    try (Connection connection = database.getConnection()) {
      SqlLedger.executeUpdate(connection, "RUNSCRIPT FROM 'classpath:schema.sql'");
    }
    return database;
  }

  private static void awaitRows(DataSource database, String sql, String... expectedRows) {
    await()
        .atMost(Duration.ofSeconds(60))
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
