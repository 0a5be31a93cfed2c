package io.pomelo.examples;

import io.pomelo.client.Consumer;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.TransactionProducer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import javax.sql.DataSource;

/** Takes orders, and marks each paid or cancelled, whichever event it receives first. */
public final class OrderService implements AutoCloseable {
  private final Duration paymentTimeout;
  private final DataSource database;
  private final SqlLedger ledger;
  private final TransactionProducer producer;
  private final Consumer consumer;

  public OrderService(PomeloClient client, DataSource database, Duration paymentTimeout) {
    this.paymentTimeout = paymentTimeout;
    this.database = database;
    ledger = new SqlLedger(database);
    producer =
        client.newTransactionProducer(
            "order-service", check -> ledger.resolveState(check.transactionId()));
    consumer =
        client
            .newConsumer("order-service")
            .topics(OrderEvent.PAYMENT_RECEIVED.getTopic(), OrderEvent.PAYMENT_TIMED_OUT.getTopic())
            .ordered()
            .start(this::handleEvent);
  }

  /** Stores an order, announces it and starts its payment timer; returns false if it did none. */
  public boolean placeOrder(String orderId, String sku) throws SQLException {
    return ledger.commitUpdate(
        producer,
        List.of(
            OrderEvent.CREATED.newMessage(orderId).body(sku).build(),
            OrderEvent.PAYMENT_TIMED_OUT.newMessage(orderId).delay(paymentTimeout).build()),
        "INSERT INTO orders (order_id, sku, status) VALUES (?, ?, ?)",
        orderId,
        sku,
        OrderEvent.CREATED.name());
  }

  private void handleEvent(ReceivedMessage message) throws SQLException {
    String orderId = message.getKey();
    checkOrderExists(orderId);
    if (OrderEvent.valueOf(message.getTag()) == OrderEvent.PAYMENT_TIMED_OUT) {
      changeStatus(orderId, OrderEvent.CREATED, OrderEvent.CANCELLED);
    } else if (!changeStatus(orderId, OrderEvent.CREATED, OrderEvent.PAID)) {
      changeStatus(orderId, OrderEvent.CANCELLED, OrderEvent.REFUND_DUE);
    }
  }

  /**
   * A payment can precede the commit of its order. Throwing has it retried, and blocks only its
   * key. The check comes first, because an order that appears after an update has missed that
   * update.
   */
  private void checkOrderExists(String orderId) throws SQLException {
    try (Connection connection = SqlLedger.openAutoCommitConnection(database);
        PreparedStatement query =
            connection.prepareStatement("SELECT 1 FROM orders WHERE order_id = ?")) {
      query.setString(1, orderId);
      try (ResultSet rows = query.executeQuery()) {
        if (!rows.next()) {
          throw new IllegalStateException("order '" + orderId + "' does not exist yet");
        }
      }
    }
  }

  /** The condition on the old status makes a redelivered event change and send nothing. */
  private boolean changeStatus(String orderId, OrderEvent oldStatus, OrderEvent newStatus)
      throws SQLException {
    return ledger.commitUpdate(
        producer,
        List.of(newStatus.newMessage(orderId).build()),
        "UPDATE orders SET status = ? WHERE order_id = ? AND status = ?",
        newStatus.name(),
        orderId,
        oldStatus.name());
  }

  @Override
  public void close() {
    consumer.close();
    producer.close();
  }
}
