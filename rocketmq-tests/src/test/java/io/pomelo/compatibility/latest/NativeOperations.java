package io.pomelo.compatibility.latest;

import static io.pomelo.compatibility.latest.ExtremeOperationsTest.selectValue;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.TopicSettings;
import io.pomelo.client.TransactionProducer;
import io.pomelo.client.TransactionState;
import io.pomelo.compatibility.latest.ExtremeOperationsTest.Operation;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.protocol.metadata.TransactionOrder;
import io.pomelo.server.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** One worker's operations of the native protocol, at the documented limits. */
final class NativeOperations implements AutoCloseable {
  private static final ProducerOptions PRODUCER_OPTIONS =
      ProducerOptions.DEFAULT.withSendTimeout(Duration.ofSeconds(3));

  private static final int BLOCKED_KEY_COUNT = 8;

  private final String name;
  private final Random random;
  private final PomeloClient client;
  private final AdminClient admin;
  private final Producer producer;
  private int nameCount;

  NativeOperations(LocalCluster cluster, String name, Random random) {
    this.name = name;
    this.random = random;
    client = PomeloClient.builder().servers(cluster.getServers()).build();
    admin = client.newAdminClient();
    producer = client.newProducer(PRODUCER_OPTIONS);
  }

  List<Operation> listOperations() {
    return List.of(
        this::recreateTopic,
        _ -> createManyTopics(),
        topic ->
            admin
                .getGrowth()
                .raiseQueueCount(
                    topic,
                    Math.max(admin.describeTopic(topic).getQueueCount(), selectQueueCount())),
        this::alterTopic,
        this::sendLargestMessages,
        topic -> sendMessages(100_000, index -> Message.builder(topic).key("key-" + index % 5000)),
        this::scheduleTimers,
        this::abandonLargeTransactions,
        this::fillKeyBacklogs,
        this::subscribeManyGroups,
        this::consumeWithFailingKeys,
        this::openManySessions);
  }

  /** Creates a shared topic, which another worker may delete at any time. */
  void ensureTopic(String topic) {
    if (admin.describeCluster().findTopic(topic) == null) {
      admin.createTopic(topic, 8);
    }
  }

  void deleteTopicIfPresent(String topic) {
    awaitOutcomes(List.of(admin.deleteTopicAsync(topic)));
  }

  @Override
  public void close() {
    client.close();
  }

  private void recreateTopic(String topic) {
    admin.deleteTopic(topic);
    admin.createTopic(topic, selectQueueCount());
  }

  private void createManyTopics() {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int count = 0; count < 200; count++) {
      calls.add(
          admin.createTopicAsync(
              createLongestName(), selectValue(random, 1, 100), TopicSettings.NONE));
    }
    awaitOutcomes(calls);
  }

  private void alterTopic(String topic) {
    admin.alterTopic(
        topic,
        TopicSettings.NONE
            .withRetention(Duration.ofMillis(selectValue(random, 1, Integer.MAX_VALUE)))
            .withTransactionOrder(
                random.nextBoolean() ? TransactionOrder.COMMIT : TransactionOrder.PREPARE)
            .withBacklogPolicy(random.nextBoolean() ? BacklogPolicy.DROP : BacklogPolicy.REFUSE));
  }

  private void sendLargestMessages(String topic) {
    byte[] body = new byte[Limits.MAX_BODY_BYTES];
    random.nextBytes(body);
    sendMessages(
        selectValue(random, 1, 12),
        _ ->
            Message.builder(topic)
                .key("k".repeat(Limits.MAX_KEY_BYTES))
                .tag("t".repeat(Limits.MAX_TAG_BYTES))
                .property("p", "v".repeat(Limits.MAX_PROPERTIES_BYTES - 16))
                .body(body));
  }

  private void scheduleTimers(String topic) {
    int count = 20_000;
    long spacingMs = selectValue(random, 0, 1000, (int) (Limits.MAX_DELAY_MS / count));
    sendMessages(
        count, index -> Message.builder(topic).delay(Duration.ofMillis(1 + index * spacingMs)));
  }

  private void abandonLargeTransactions(String topic) {
    try (TransactionProducer transactions = newUndecidingProducer()) {
      for (int count = 0; count < 40; count++) {
        String prefix = createLongestName();
        transactions.prepare(
            IntStream.range(0, Limits.MAX_TRANSACTION_MESSAGES)
                .mapToObj(index -> Message.builder(topic).key(prefix + index).build())
                .toList());
      }
    }
  }

  private void fillKeyBacklogs(String topic) {
    IntFunction<Message.Builder> factory =
        index -> Message.builder(topic).key("blocked-" + index % BLOCKED_KEY_COUNT);
    try (TransactionProducer transactions = newUndecidingProducer()) {
      for (int index = 0; index < BLOCKED_KEY_COUNT; index++) {
        transactions.prepare(factory.apply(index).build());
      }
    }
    sendMessages(150_000, factory);
  }

  private void subscribeManyGroups(String topic) {
    String[] tags =
        IntStream.range(100, 164)
            .mapToObj(index -> index + "t".repeat(Limits.MAX_TAG_BYTES - 3))
            .toArray(String[]::new);
    for (int count = 0; count < 30; count++) {
      client.newConsumer(createLongestName()).topic(topic, tags).start(_ -> {}).close();
    }
  }

  /** The consumer runs until the worker ends. */
  private void consumeWithFailingKeys(String topic) {
    RuntimeException failure = new IllegalStateException("injected handler failure");
    client
        .newConsumer(createLongestName())
        .topics(topic)
        .prefetchBytes(8 << 20)
        .retryBackoff(Duration.ofMinutes(1), Duration.ofMinutes(1))
        .start(
            message -> {
              if (message.getKey().hashCode() % 2 == 0) {
                throw failure;
              }
            });
  }

  private void openManySessions(String topic) {
    List<CompletableFuture<?>> sends = new ArrayList<>();
    for (int count = 0; count < 300; count++) {
      sends.add(client.newProducer(PRODUCER_OPTIONS).sendAsync(Message.builder(topic).build()));
    }
    awaitOutcomes(sends);
  }

  private TransactionProducer newUndecidingProducer() {
    return client.newTransactionProducer(
        createLongestName(), _ -> TransactionState.UNKNOWN, PRODUCER_OPTIONS);
  }

  /** Stops at the first refusal, and throws it. */
  private void sendMessages(int count, IntFunction<Message.Builder> factory) {
    AtomicReference<Throwable> failure = new AtomicReference<>();
    for (int index = 0; index < count && failure.get() == null; index++) {
      var _ =
          producer
              .sendAsync(factory.apply(index).build())
              .whenComplete((_, cause) -> failure.compareAndSet(null, cause));
    }
    producer.flush();
    if (failure.get() instanceof PomeloException refusal) {
      throw refusal;
    }
  }

  private int selectQueueCount() {
    return selectValue(random, 64, 2000, 30_000, 100_000);
  }

  private String createLongestName() {
    String prefix = name + "-" + nameCount++ + "-";
    return prefix + "n".repeat(Limits.MAX_NAME_LENGTH - prefix.length());
  }

  private static void awaitOutcomes(List<CompletableFuture<?>> calls) {
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .join();
  }
}
