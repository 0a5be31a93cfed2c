package com.example.shop;

import io.pomelo.client.Message;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.spring.PomeloListener;
import io.pomelo.spring.PomeloTransactions;
import java.time.Duration;
import java.util.List;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;

/** Creates orders, cancels the unpaid ones, and keeps a history of their events. */
@SpringBootApplication
class Shop {
  private final JdbcTemplate database;
  private final PomeloTransactions transactions;

  Shop(JdbcTemplate database, PomeloTransactions transactions) {
    this.database = database;
    this.transactions = transactions;
    database.execute(
        """
        CREATE TABLE transaction_outcomes (transaction_id VARCHAR(64) PRIMARY KEY, committed BOOLEAN NOT NULL);
        CREATE TABLE orders (order_id VARCHAR(64) PRIMARY KEY, status VARCHAR(16));
        CREATE TABLE history (id IDENTITY, order_id VARCHAR(64), status VARCHAR(16));
        """);
  }

  @Transactional
  void createOrder(String orderId, Duration paymentTimeout) {
    database.update("INSERT INTO orders VALUES (?, 'CREATED')", orderId);
    transactions.send(
        Message.builder("orders").key(orderId).body("CREATED").build(),
        Message.builder("timeouts").key(orderId).body(orderId).delay(paymentTimeout).build());
  }

  @Transactional(propagation = Propagation.REQUIRES_NEW)
  void createOrderSeparately(String orderId, Duration paymentTimeout) {
    createOrder(orderId, paymentTimeout);
  }

  @Transactional
  @PomeloListener(group = "payments", topics = "payments", filter = "TAGS = 'accepted'")
  void handlePayment(ReceivedMessage payment) {
    changeStatus(payment.getKey(), "PAID");
  }

  @Transactional
  @PomeloListener(group = "${shop.timeout-group:timeouts}", topics = "timeouts")
  void handleTimeout(String orderId) {
    changeStatus(orderId, "CANCELLED");
  }

  @Transactional
  @PomeloListener(group = "history", topics = "orders")
  void recordEvents(List<ReceivedMessage> events) {
    for (ReceivedMessage event : events) {
      database.update(
          "INSERT INTO history (order_id, status) VALUES (?, ?)",
          event.getKey(),
          event.getBodyAsString());
    }
  }

  List<String> readHistory(String orderId) {
    return database.queryForList(
        "SELECT status FROM history WHERE order_id = ? ORDER BY id", String.class, orderId);
  }

  private void changeStatus(String orderId, String status) {
    if (database.update(
            "UPDATE orders SET status = ? WHERE order_id = ? AND status = 'CREATED'",
            status,
            orderId)
        > 0) {
      transactions.send(Message.builder("orders").key(orderId).body(status).build());
    }
  }
}
