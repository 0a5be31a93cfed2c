package io.pomelo.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.broker.Broker;
import io.pomelo.client.Message;
import io.pomelo.client.SendResult;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.QueueRange;
import io.pomelo.protocol.metadata.TopicMetadata;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A topic outside the checked workload, with a producer. */
final class ScriptedTopic {
  private static final String DEFAULT_KEY = "order";

  final TopicMetadata metadata;
  final ScriptedClient sender;
  private final Scenario scenario;

  ScriptedTopic(Scenario scenario, String name, int queueCount) {
    this.scenario = scenario;
    sender = new ScriptedClient(scenario);
    metadata =
        scenario.awaitResult(
            sender.client.newAdminClient().createTopicAsync(name, queueCount, TopicSettings.NONE));
  }

  /** Returns the bodies of the messages numbered from {@code start} up to {@code end}. */
  static List<String> listBodies(int start, int end) {
    return IntStream.range(start, end).mapToObj(number -> "message-" + number).toList();
  }

  Message.Builder buildMessage(String body) {
    return Message.builder(metadata.name()).key(DEFAULT_KEY).body(body);
  }

  Message createTimer(String body, long dueMs) {
    return buildMessage(body).key(body).deliverAt(Instant.ofEpochMilli(dueMs)).build();
  }

  CompletableFuture<SendResult> startSend(String body) {
    return sender.producer.sendAsync(buildMessage(body).build());
  }

  void sendBodies(List<String> bodies) {
    sendBodies(DEFAULT_KEY, bodies);
  }

  void sendBodies(String key, List<String> bodies) {
    sendMessages(bodies.stream().map(body -> buildMessage(body).key(key).build()).toList());
  }

  /** Sends timers whose due times are spread evenly over {@code spanMs} from {@code firstDueMs}. */
  List<SendResult> sendTimers(List<String> bodies, long firstDueMs, int spanMs) {
    return sendMessages(
        IntStream.range(0, bodies.size())
            .mapToObj(
                index ->
                    createTimer(
                        bodies.get(index), firstDueMs + (long) index * spanMs / bodies.size()))
            .toList());
  }

  /** Pipelines the sends, and waits for their acknowledgements. */
  List<SendResult> sendMessages(List<Message> messages) {
    List<CompletableFuture<SendResult>> sends =
        messages.stream().map(sender.producer::sendAsync).toList();
    scenario.awaitResult(CompletableFuture.allOf(sends.toArray(CompletableFuture<?>[]::new)));
    return sends.stream().map(CompletableFuture::join).toList();
  }

  /** Returns one key for each queue, by group and then queue id. */
  List<String> listKeys() {
    Map<Long, String> keysByQueue = new TreeMap<>();
    for (int number = 0; keysByQueue.size() < metadata.getQueueCount(); number++) {
      String key = "order-" + number;
      long keyHash = KeyHash.hashKey(key.getBytes(UTF_8));
      QueueRange range = metadata.routeKey(keyHash);
      keysByQueue.putIfAbsent(
          ((long) range.groupId() << Integer.SIZE) + range.getQueueId(keyHash), key);
    }
    return List.copyOf(keysByQueue.values());
  }

  int getFirstQueueId() {
    return metadata.queueRanges().getFirst().firstQueueId();
  }

  /** Returns the number of visible messages in the topic's first queue. */
  long getEndOffset(Broker broker) {
    return broker.getQueues().getIndexStore().getEndOffset(getFirstQueueId());
  }

  RecordingConsumer startConsumer() {
    return new RecordingConsumer(scenario, metadata.name());
  }
}
