package io.pomelo.integration;

import io.pomelo.bench.ledger.Ledger;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A process that prepares transactions, commits the even ones in its ledger only, sends each
 * order's next event, prints one line and waits to be killed. Arguments: servers and ledger file.
 */
final class UnreportingProducer {
  static final int ORDER_COUNT = 200;

  private UnreportingProducer() {}

  public static void main(String[] arguments) throws IOException {
    try (PomeloClient client = PomeloClient.builder().servers(arguments[0]).build();
        Ledger ledger = Ledger.open(Path.of(arguments[1]))) {
      TransactionProducer producer =
          client.newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
      for (int order = 0; order < ORDER_COUNT; order++) {
        String transactionId =
            producer
                .prepare(Message.builder("orders").key("" + order).body("created").build())
                .getId();
        if (order % 2 == 0) {
          ledger.commitTransaction(transactionId);
        }
        producer.send(Message.builder("orders").key("" + order).body("viewed").build());
      }
      System.out.println("prepared");
      System.in.readAllBytes();
    }
  }
}
