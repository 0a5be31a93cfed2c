package io.pomelo.examples;

import io.pomelo.client.Consumer;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ReceivedMessage;
import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.DataSource;

/**
 * Reserves stock for a new order, then ships or releases it. It relies on each order's events
 * arriving in order, and every statement is idempotent, because an event may arrive twice.
 */
public final class StockService implements AutoCloseable {
  private static final String UPDATE_STATE = "UPDATE reservations SET state = ? WHERE order_id = ?";

  private final DataSource database;
  private final Consumer consumer;

  public StockService(PomeloClient client, DataSource database) {
    this.database = database;
    consumer =
        client
            .newConsumer("stock-service")
            .topics(OrderEvent.CREATED.getTopic())
            .ordered()
            .start(this::handleEvent);
  }

  private void handleEvent(ReceivedMessage message) throws SQLException {
    String orderId = message.getKey();
    try (Connection connection = SqlLedger.openAutoCommitConnection(database)) {
      switch (OrderEvent.valueOf(message.getTag())) {
        case CREATED ->
            SqlLedger.executeUpdate(
                connection,
                "INSERT INTO reservations (order_id, sku, state) VALUES (?, ?, 'RESERVED')",
                orderId,
                message.getBodyAsString());
        case PAID -> SqlLedger.executeUpdate(connection, UPDATE_STATE, "SHIPPED", orderId);
        case CANCELLED -> SqlLedger.executeUpdate(connection, UPDATE_STATE, "RELEASED", orderId);
        default -> {}
      }
    }
  }

  @Override
  public void close() {
    consumer.close();
  }
}
