package io.pomelo.server.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class InProcessBrokerTest {
  @AutoClose private final InProcessBroker broker = InProcessBroker.start("orders");

  @Test
  void deliversCommittedTransactionsAndTimers() throws InterruptedException {
    BlockingQueue<String> bodies = new LinkedBlockingQueue<>();
    try (TransactionProducer producer =
            broker.getClient().newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN);
        Consumer _ =
            broker
                .getClient()
                .newConsumer("stock")
                .topics("orders")
                .ordered()
                .start(message -> bodies.add(message.getBodyAsString()))) {
      producer.prepare(newMessage("rolled back").build()).rollback();
      producer
          .prepare(
              newMessage("timeout").delay(Duration.ofMillis(500)).build(),
              newMessage("created").build())
          .commit();

      assertThat(List.of(bodies.take(), bodies.take()))
          .containsExactlyInAnyOrder("created", "timeout");
    }
  }

  @Test
  void brokersAreIndependentAndCloseDeletesTheData() throws IOException {
    Path dataDirectory =
        Path.of(broker.getClient().newAdminClient().getNodeStatus(0).dataDirectory());
    try (InProcessBroker other = InProcessBroker.start("payments")) {
      assertThat(dataDirectory).isNotEmptyDirectory();
      broker.close();

      assertThat(dataDirectory).doesNotExist();
      assertThat(other.getClient().newAdminClient().listTopics())
          .extracting(TopicMetadata::name)
          .containsExactly("payments");
    }
  }

  private static Message.Builder newMessage(String body) {
    return Message.builder("orders").key("order-1").body(body);
  }
}
