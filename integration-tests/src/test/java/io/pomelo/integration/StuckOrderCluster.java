package io.pomelo.integration;

import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SubscriptionTotals;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.TraceContext;
import io.pomelo.client.TransactionState;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.HostPort;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A group with 30,000 queues, in which one order is blocked by a failing handler and another by an
 * open transaction. The consumer group {@code audit} is stopped.
 */
record StuckOrderCluster(LocalCluster cluster, PomeloClient client) implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(1);
  static final String BLOCKED_KEY = "order-17";
  static final String UNDECIDED_KEY = "order-18";
  static final String MARKUP = "<img src=x onerror=\"document.title='injected'\"> & #?%20 订单";
  static final TraceContext TRACE_CONTEXT =
      new TraceContext("00-7d1c90e2a4b6483f9a05c3e8f1d27b64-00c4a19e57b2d803-01", "shop=eu");
  static final int PLAIN_MESSAGE_COUNT = 1000;
  static final int TIMER_COUNT = 500;

  /** The plain messages, three of the blocked order, and the one with markup. */
  static final int VISIBLE_MESSAGE_COUNT = PLAIN_MESSAGE_COUNT + 4;

  static StuckOrderCluster start(Path directory) throws IOException, InterruptedException {
    LocalCluster cluster = TestClusters.startCluster(directory, 1);
    StuckOrderCluster fixture =
        new StuckOrderCluster(
            cluster,
            PomeloClient.builder().servers(cluster.getServers()).requestTimeout(TIMEOUT).build());
    try {
      fixture.startConsumers(fixture.createTopics());
      fixture.sendOrders();
      fixture.awaitBlockedKeys();
    } catch (RuntimeException e) {
      fixture.close();
      throw e;
    }
    return fixture;
  }

  HostPort getHttpAddress(int nodeId) {
    return cluster.getConfigs().get(nodeId).httpAddress();
  }

  private List<String> createTopics() {
    Map<String, Integer> queueCounts =
        new TreeMap<>(Map.of("orders", 20_000, "order-timeouts", 100));
    IntStream.range(0, 99).forEach(index -> queueCounts.put("events-" + index, 100));
    AdminClient admin = client.newAdminClient();
    queueCounts.entrySet().stream()
        .map(topic -> admin.createTopicAsync(topic.getKey(), topic.getValue(), TopicSettings.NONE))
        .toList()
        .forEach(CompletableFuture::join);
    return List.copyOf(queueCounts.keySet());
  }

  private void startConsumers(List<String> topics) {
    client.newConsumer("audit").topics(topics).start(_ -> {}).close();
    client
        .newConsumer("stock")
        .topics(topics)
        .start(
            message -> {
              if (message.getKey().equals(MARKUP)) {
                throw new IllegalArgumentException(MARKUP);
              }
              if (message.getTraceContext().equals(Optional.of(TRACE_CONTEXT))) {
                throw new IllegalStateException("unknown SKU 40417");
              }
            });
  }

  private void sendOrders() {
    List<Message.Builder> messages = new ArrayList<>();
    for (int index = 0; index < PLAIN_MESSAGE_COUNT; index++) {
      messages.add(createEvent("order-" + (1000 + index), "created"));
    }
    messages.add(createEvent(BLOCKED_KEY, "created"));
    messages.add(createEvent(BLOCKED_KEY, "paid").traceContext(TRACE_CONTEXT));
    messages.add(createEvent(BLOCKED_KEY, "shipped"));
    messages.add(Message.builder("orders").key(MARKUP).property(MARKUP, MARKUP).body(MARKUP));
    for (int index = 0; index < TIMER_COUNT; index++) {
      messages.add(
          Message.builder("order-timeouts")
              .key("order-" + index)
              .delay(Duration.ofMinutes(30).plusSeconds(index)));
    }
    ProducerOptions options = ProducerOptions.DEFAULT.withSendTimeout(TIMEOUT);
    Producer producer = client.newProducer(options);
    messages.stream()
        .map(message -> producer.sendAsync(message.build()))
        .toList()
        .forEach(CompletableFuture::join);
    client
        .newTransactionProducer("checkout", _ -> TransactionState.UNKNOWN, options)
        .prepare(createEvent(UNDECIDED_KEY, "created").build());
    producer.send(createEvent(UNDECIDED_KEY, "paid").build());
  }

  private static Message.Builder createEvent(String key, String event) {
    return Message.builder("orders")
        .key(key)
        .body("{\"order\": \"%s\", \"event\": \"%s\"}".formatted(key, event));
  }

  private void awaitBlockedKeys() {
    ConsumerGroupAdmin groups = client.newAdminClient().getConsumerGroups();
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                groups
                    .listSubscriptions("stock")
                    .contains(new SubscriptionTotals("stock", "orders", 1, 3, 2)));
  }

  @Override
  public void close() throws IOException {
    try (cluster) {
      client.close();
    }
  }
}
