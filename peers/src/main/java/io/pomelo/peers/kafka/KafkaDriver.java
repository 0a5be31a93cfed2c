package io.pomelo.peers.kafka;

import static org.awaitility.Awaitility.await;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.DriverProducer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Drives a Kafka cluster, which counts as one broker group. A queue is a partition. */
final class KafkaDriver implements BrokerDriver {
  private static final Duration TOPIC_CREATION_TIMEOUT = Duration.ofMinutes(2);

  private final String servers;
  private final Map<String, String> producerOverrides;
  private final Map<String, String> consumerOverrides;
  private final Admin admin;
  private final Set<String> topicNames = ConcurrentHashMap.newKeySet();

  KafkaDriver(
      String servers,
      Map<String, String> producerOverrides,
      Map<String, String> consumerOverrides) {
    this.servers = servers;
    this.producerOverrides = producerOverrides;
    this.consumerOverrides = consumerOverrides;
    this.admin = Admin.create(Map.of("bootstrap.servers", servers));
  }

  @Override
  public int getGroupCount() {
    return 1;
  }

  @Override
  public void createTopic(TopicSpec topic) {
    NewTopic request =
        new NewTopic(topic.name(), Optional.of(topic.queueCount()), Optional.empty());
    if (topic.retention() != null) {
      request.configs(Map.of("retention.ms", Long.toString(topic.retention().toMillis())));
    }
    awaitResult(admin.createTopics(List.of(request)).all());
    topicNames.add(topic.name());
    // The brokers create the partitions after the controller's response.
    Map<TopicPartition, OffsetSpec> partitions =
        IntStream.range(0, topic.queueCount())
            .boxed()
            .collect(
                Collectors.toMap(
                    index -> new TopicPartition(topic.name(), index), _ -> OffsetSpec.latest()));
    await("the leaders of topic " + topic.name())
        .atMost(TOPIC_CREATION_TIMEOUT)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .ignoreExceptions()
        .untilAsserted(() -> awaitResult(admin.listOffsets(partitions).all()));
  }

  @Override
  public void deleteTopic(String name) {
    topicNames.remove(name);
    try {
      awaitResult(admin.deleteTopics(List.of(name)).all());
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof UnknownTopicOrPartitionException)) {
        throw e;
      }
    }
  }

  @Override
  public DriverProducer openProducer(
      String producerGroup, Duration sendTimeout, @Nullable Predicate<String> checkHandler) {
    if (checkHandler != null) {
      throw new UnsupportedOperationException(
          "Kafka has no check-backs, so the workload cannot have transaction steps");
    }
    int timeoutMs = Math.toIntExact(sendTimeout.toMillis());
    Map<String, Object> defaults =
        Map.of(
            "acks",
            "all",
            "enable.idempotence",
            true,
            "batch.size",
            128 << 10,
            "buffer.memory",
            128L << 20,
            "send.buffer.bytes",
            -1,
            "max.block.ms",
            timeoutMs,
            "delivery.timeout.ms",
            timeoutMs,
            // The client requires room for linger.ms and one request within the delivery timeout.
            "request.timeout.ms",
            timeoutMs * 9 / 10);
    return new KafkaDriverProducer(mergeProperties(defaults, producerOverrides), topicNames);
  }

  @Override
  public GroupMember startMember(
      String consumerGroup, List<String> topics, DeliveryHandler handler) {
    Map<String, Object> defaults =
        Map.of(
            "group.id",
            consumerGroup,
            "auto.offset.reset",
            "earliest",
            "receive.buffer.bytes",
            -1,
            "max.poll.records",
            5000);
    return new KafkaMember(mergeProperties(defaults, consumerOverrides), topics, handler);
  }

  @Override
  public void close() {
    admin.close();
  }

  private static void awaitResult(KafkaFuture<?> result) {
    result.toCompletionStage().toCompletableFuture().join();
  }

  private Map<String, Object> mergeProperties(
      Map<String, Object> defaults, Map<String, String> overrides) {
    Map<String, Object> properties = new HashMap<>(defaults);
    properties.put("bootstrap.servers", servers);
    properties.putAll(overrides);
    return properties;
  }
}
