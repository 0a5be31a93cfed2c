package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendRefusedException;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("latency")
class MajorityLossTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int TIMER_COUNT = 100;

  @Test
  void withoutAMajoritySendsAreRefusedAndTimersArriveLateButIntact(@TempDir Path directory)
      throws Exception {
    List<String> receivedBodies = new CopyOnWriteArrayList<>();
    try (LocalCluster cluster = TestClusters.startCluster(directory, 1);
        PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      client.newAdminClient().createTopic("orders");
      client
          .newConsumer("stock")
          .topics("orders")
          .start(message -> receivedBodies.add(message.getBodyAsString()));
      Producer producer = client.newProducer();
      int leaderId = cluster.awaitLeader(0);
      Instant dueTime = Instant.now().plusSeconds(6);
      List<String> expectedBodies =
          new ArrayList<>(IntStream.range(0, TIMER_COUNT).mapToObj(i -> "timer " + i).toList());
      expectedBodies.stream()
          .map(body -> producer.sendAsync(newMessage(body).deliverAt(dueTime).build()))
          .toList()
          .forEach(CompletableFuture::join);

      cluster.killNode((leaderId + 1) % 3);
      cluster.killNode((leaderId + 2) % 3);
      Producer shortTimeoutProducer =
          client.newProducer(ProducerOptions.DEFAULT.withSendTimeout(Duration.ofSeconds(1)));
      await()
          .atMost(TIMEOUT)
          .until(() -> cluster.getNodeStates().get(leaderId).role() != NodeRole.LEADER);
      do {
        assertThatThrownBy(() -> shortTimeoutProducer.send(newMessage("refused").build()))
            .isInstanceOf(SendRefusedException.class);
      } while (Instant.now().isBefore(dueTime.plusSeconds(6)));
      assertThat(receivedBodies).isEmpty();

      cluster.startNode((leaderId + 1) % 3);
      await().atMost(TIMEOUT).until(() -> receivedBodies.size() >= TIMER_COUNT);
      producer.send(newMessage("last").build());
      expectedBodies.add("last");
      await().atMost(TIMEOUT).until(() -> receivedBodies.contains("last"));
      assertThat(receivedBodies.stream().distinct()).isEqualTo(expectedBodies);
    }
  }

  private static Message.Builder newMessage(String body) {
    return Message.builder("orders").key("order-1").body(body);
  }
}
