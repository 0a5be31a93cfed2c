package io.pomelo.examples;

import io.pomelo.client.PomeloClient;
import io.pomelo.client.TransactionProducer;
import java.sql.SQLException;
import java.util.List;
import javax.sql.DataSource;

/** Records payments and reports each to the order service once. */
public final class PaymentService implements AutoCloseable {
  private final SqlLedger ledger;
  private final TransactionProducer producer;

  public PaymentService(PomeloClient client, DataSource database) {
    ledger = new SqlLedger(database);
    producer =
        client.newTransactionProducer(
            "payment-service", check -> ledger.resolveState(check.transactionId()));
  }

  /** Returns false, and sends nothing, if the order already has a payment. */
  public boolean recordPayment(String orderId, long amountCents) throws SQLException {
    return ledger.commitUpdate(
        producer,
        List.of(OrderEvent.PAYMENT_RECEIVED.newMessage(orderId).build()),
        "INSERT INTO payments (order_id, amount_cents) VALUES (?, ?)",
        orderId,
        amountCents);
  }

  @Override
  public void close() {
    producer.close();
  }
}
