package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.metadata.QueueMetadata;
import io.pomelo.server.embedded.InProcessBroker;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ConsumerCloseTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @AutoClose private final InProcessBroker broker = InProcessBroker.start();
  private final PomeloClient client = broker.getClient();
  private final Producer producer = client.newProducer();
  private final List<String> firstBodies = new CopyOnWriteArrayList<>();
  private final List<String> secondBodies = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> callEnd = new CompletableFuture<>();

  @Test
  void closingMemberHandsOverAllButTheKeyOfItsRunningCall() {
    List<QueueMetadata> queues =
        client.newAdminClient().createTopic("orders", 4, TopicSettings.NONE).listQueues();
    Consumer first =
        client
            .newConsumer("stock")
            .topics("orders")
            .commitInterval(Duration.ofHours(1))
            .closeTimeout(Duration.ofHours(1))
            .start(
                message -> {
                  firstBodies.add(message.getBodyAsString());
                  if (message.getBodyAsString().equals("old-0")) {
                    callEnd.get();
                  }
                });
    try {
      sendToEachQueue(queues, "old-");
      await().atMost(TIMEOUT).until(() -> firstBodies.size() == 4);
      CompletableFuture<Void> termination = first.closeAsync();
      sendToEachQueue(queues, "new-");

      Consumer second =
          client
              .newConsumer("stock")
              .topics("orders")
              .start(message -> secondBodies.add(message.getBodyAsString()));
      await().atMost(TIMEOUT).until(() -> secondBodies.size() >= 3);

      await().atMost(TIMEOUT).until(() -> second.getAssignedQueueCount() == 4);
      await()
          .during(Duration.ofSeconds(1))
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> assertThat(secondBodies).containsExactlyInAnyOrder("new-1", "new-2", "new-3"));
      assertThat(termination).isNotDone();
    } finally {
      callEnd.complete(true);
    }
    await().atMost(TIMEOUT).until(() -> secondBodies.contains("new-0"));
    assertThat(secondBodies).containsExactlyInAnyOrder("new-0", "new-1", "new-2", "new-3");
  }

  private void sendToEachQueue(List<QueueMetadata> queues, String bodyPrefix) {
    for (QueueMetadata queue : queues) {
      producer.send(
          Message.builder("orders").queue(queue).body(bodyPrefix + queue.index()).build());
    }
  }
}
