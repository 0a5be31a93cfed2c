package io.pomelo.examples;

import io.pomelo.client.Consumer;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.Transaction;
import io.pomelo.client.TransactionProducer;
import java.sql.SQLException;
import java.time.Duration;
import javax.sql.DataSource;

/** Takes orders, and marks each paid or cancelled, whichever event it receives first. */
public final class OrderService implements AutoCloseable {
  private final Duration paymentTimeout;
  private final SqlLedger ledger;
  private final TransactionProducer producer;
  private final Consumer consumer;

  public OrderService(PomeloClient client, DataSource database, Duration paymentTimeout) {
    this.paymentTimeout = paymentTimeout;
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
    Transaction transaction =
        producer.prepare(
            OrderEvent.CREATED.newMessage(orderId).body(sku).build(),
            OrderEvent.PAYMENT_TIMED_OUT.newMessage(orderId).delay(paymentTimeout).build());
    return ledger.commitUpdate(
        transaction,
        "INSERT INTO orders (order_id, sku, status) VALUES (?, ?, ?)",
        orderId,
        sku,
        OrderEvent.CREATED.name());
  }

  private void handleEvent(ReceivedMessage message) throws SQLException {
    String orderId = message.getKey();
    if (OrderEvent.valueOf(message.getTag()) == OrderEvent.PAYMENT_TIMED_OUT) {
      changeStatus(orderId, OrderEvent.CREATED, OrderEvent.CANCELLED);
    } else if (!changeStatus(orderId, OrderEvent.CREATED, OrderEvent.PAID)) {
      changeStatus(orderId, OrderEvent.CANCELLED, OrderEvent.REFUND_DUE);
    }
  }

  /** The condition on the old status makes a redelivered event change and send nothing. */
  private boolean changeStatus(String orderId, OrderEvent oldStatus, OrderEvent newStatus)
      throws SQLException {
    return ledger.commitUpdate(
        producer.prepare(newStatus.newMessage(orderId).build()),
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
