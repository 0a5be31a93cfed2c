package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.Message;
import io.pomelo.client.MessageHandler;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.SendResult;
import io.pomelo.protocol.ErrorCode;
import io.pomelo.protocol.Limits;
import io.pomelo.protocol.PomeloException;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java consumer against two broker groups of real processes. */
class ConsumerTest {
  private static final Duration RETRY_DELAY = Duration.ofMillis(20);

  private static LocalCluster cluster;
  private final PomeloClient client =
      PomeloClient.builder()
          .servers(cluster.getServers())
          .requestTimeout(Duration.ofSeconds(30))
          .build();
  private final AdminClient admin = client.newAdminClient();
  private final Producer producer =
      client.newProducer(ProducerOptions.DEFAULT.withSendTimeout(Duration.ofSeconds(30)));
  private final Queue<ReceivedMessage> received = new ConcurrentLinkedQueue<>();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = TestClusters.startCluster(directory, 2);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void exchangesMessagesBetweenCompressingAndPlainClients() {
    admin.createTopic("compressed");
    byte[] randomBody = new byte[100_000];
    new Random(1).nextBytes(randomBody);
    List<byte[]> bodies =
        List.of(new byte[Limits.MAX_BODY_BYTES], randomBody, new byte[1000], new byte[1]);
    Queue<ReceivedMessage> receivedPlain = new ConcurrentLinkedQueue<>();

    try (PomeloClient compressing =
        PomeloClient.builder().servers(cluster.getServers()).compression(true).build()) {
      Producer sender = compressing.newProducer();
      bodies.forEach(
          body -> sender.send(Message.builder("compressed").key("order-1").body(body).build()));
      compressing
          .newConsumer("compressing")
          .topics("compressed")
          .readFromLeader()
          .start(received::add);
      client.newConsumer("plain").topics("compressed").start(receivedPlain::add);
      waitUntil(() -> received.size() + receivedPlain.size() >= 2 * bodies.size());
    }

    assertThat(received).map(ReceivedMessage::getBody).containsExactlyElementsOf(bodies);
    assertThat(receivedPlain).map(ReceivedMessage::getBody).containsExactlyElementsOf(bodies);
  }

  @Test
  void deliversAllFieldsAndTheLargestBody() {
    admin.createTopic("fields");
    byte[] body = new byte[Limits.MAX_BODY_BYTES];
    new Random(1).nextBytes(body);
    producer.send(Message.builder("fields").key("order-1").tag("created").body("filtered").build());
    SendResult result =
        producer.send(
            Message.builder("fields")
                .key("order-1")
                .tag("paid")
                .property("region", "eu")
                .delay(Duration.ofMillis(50))
                .body(body)
                .build());

    client
        .newConsumer("fields")
        .topic("fields", "paid")
        .prefetchBytes(16 << 10)
        .start(received::add);
    waitUntil(() -> !received.isEmpty());

    ReceivedMessage message = received.remove();
    assertThat(message.getMessageId()).isEqualTo(result.getMessageId());
    assertThat(message.getDeliverAtMs()).isEqualTo(result.getDeliverAtMs());
    assertThat(List.of(message.getTopic(), message.getKey(), message.getTag()))
        .containsExactly("fields", "order-1", "paid");
    assertThat(message.getProperties()).isEqualTo(Map.of("region", "eu"));
    assertThat(message.getBodyBuffer()).isEqualTo(ByteBuffer.wrap(body));
  }

  @Test
  void keepsOrderThroughRebalancesAndLeaderKill() throws Exception {
    int keyCount = 50;
    int roundSize = 40;
    int roundCount = 6;
    admin.createTopic("rebalance");
    Map<String, Integer> lastSequences = new ConcurrentHashMap<>();
    Queue<ReceivedMessage> prematureMessages = new ConcurrentLinkedQueue<>();
    MessageHandler handler =
        message -> {
          int sequence = Integer.parseInt(message.getBodyAsString());
          if (sequence % 37 == 0 && message.getAttempt() == 1) {
            throw new IOException("injected failure");
          }
          if (sequence
              > Objects.requireNonNullElse(lastSequences.put(message.getKey(), sequence), 0) + 1) {
            prematureMessages.add(message);
          }
        };
    ArrayDeque<Consumer> members = new ArrayDeque<>();

    for (int round = 0; round < roundCount; round++) {
      List<CompletableFuture<SendResult>> sends = new ArrayList<>();
      for (int i = 0; i < keyCount * roundSize; i++) {
        sends.add(
            producer.sendAsync(
                newMessage(
                    "rebalance",
                    "key-" + i % keyCount,
                    Integer.toString(round * roundSize + i / keyCount + 1))));
      }
      members.add(client.newConsumer("rebalance").topics("rebalance").start(handler));
      if (round == 3) {
        int leaderId = cluster.awaitLeader(0);
        cluster.killNode(leaderId);
        cluster.startNode(leaderId);
      }
      if (members.size() == 3) {
        members.remove().close();
      }
      sends.forEach(CompletableFuture::join);
    }

    waitUntil(
        () -> Collections.frequency(lastSequences.values(), roundCount * roundSize) == keyCount);
    waitUntil(() -> members.stream().allMatch(member -> member.getAssignedQueueCount() == 8));
    assertThat(prematureMessages).isEmpty();
  }

  @Test
  void blockedKeyIsRefetchedAfterOtherKeysHavePassedIt() {
    admin.createTopic("blocked", 1);
    for (int i = 0; i < 200; i++) {
      producer.send(newMessage("blocked", i % 2 == 0 ? "failing" : "healthy", "x".repeat(1000)));
    }

    client
        .newConsumer("blocked")
        .topics("blocked")
        .prefetchBytes(16 << 10)
        .retryBackoff(RETRY_DELAY, RETRY_DELAY)
        .start(
            message -> {
              if (message.getKey().equals("failing") && received.size() < 100) {
                throw new IOException("injected failure");
              }
              received.add(message);
            });
    waitUntil(() -> received.size() == 200);

    assertThat(received.stream().skip(100).map(ReceivedMessage::getOffset))
        .isEqualTo(LongStream.range(0, 100).mapToObj(i -> 2 * i).toList());
  }

  @Test
  void unorderedFailurePassesThroughRetryTopicToDeadLetterTopic() {
    admin.createTopic("emails");
    producer.send(newMessage("emails", "order-0", "before the subscription"));
    client
        .newConsumer("mailer")
        .topics("emails")
        .unordered()
        .startAtLatest()
        .retryBackoff(RETRY_DELAY, RETRY_DELAY)
        .deadLetterAfter(3)
        .start(
            message -> {
              received.add(message);
              throw new IOException("mailbox is full");
            });

    SendResult result = producer.send(newMessage("emails", "order-1", "receipt"));
    ReceivedMessage deadLetter = readFirstMessage("%DLQ%mailer");

    assertThat(received).map(ReceivedMessage::getAttempt).containsExactly(1, 2, 3);
    assertThat(received)
        .allMatch(
            message ->
                message.getMessageId().equals(result.getMessageId())
                    && message.getTopic().equals("emails")
                    && message.getProperties().isEmpty());
    assertThat(readFirstMessage("%RETRY%mailer").getBodyAsString()).isEqualTo("receipt");
    assertThat(deadLetter.getProperties())
        .containsEntry("pomelo.origin.message_id", result.getMessageId())
        .containsEntry("pomelo.origin.failure", "java.io.IOException: mailbox is full");
  }

  @Test
  void orderedKeyContinuesAfterOptInDeadLettering() {
    admin.createTopic("invoices");
    List.of("first", "invalid", "last")
        .forEach(body -> producer.send(newMessage("invoices", "order-1", body)));

    client
        .newConsumer("billing")
        .topics("invoices")
        .retryBackoff(RETRY_DELAY, RETRY_DELAY)
        .deadLetterAfter(2)
        .start(
            message -> {
              if (message.getBodyAsString().equals("invalid")) {
                throw new IOException("invalid invoice");
              }
              received.add(message);
            });
    waitUntil(() -> received.size() == 2);

    assertThat(received).map(ReceivedMessage::getBodyAsString).containsExactly("first", "last");
    assertThat(readFirstMessage("%DLQ%billing").getBodyAsString()).isEqualTo("invalid");
  }

  @Test
  void conflictingTagFilterIsRefused() {
    admin.createTopic("conflict");
    client.newConsumer("conflict").topic("conflict", "paid").start(received::add);

    assertThatThrownBy(
            () -> client.newConsumer("conflict").topic("conflict", "created").start(received::add))
        .isInstanceOfSatisfying(
            PomeloException.class,
            e -> assertThat(e.getErrorCode()).isEqualTo(ErrorCode.SUBSCRIPTION_CONFLICT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void terminatesOnlyWhenItsLastTopicIsDeleted(boolean isReader) {
    admin.createTopic("deleted-first", 2);
    admin.createTopic("deleted-last", 2);
    Consumer consumer =
        (isReader ? client.newReader() : client.newConsumer("deletion"))
            .topics("deleted-first", "deleted-last")
            .start(received::add);

    admin.deleteTopic("deleted-first");
    waitUntil(() -> consumer.getAssignedQueueCount() == 2);
    producer.send(newMessage("deleted-last", "order-1", "body"));
    waitUntil(() -> !received.isEmpty());
    admin.deleteTopic("deleted-last");

    assertThatThrownBy(() -> consumer.getTermination().get(1, TimeUnit.MINUTES))
        .hasMessageContaining("were deleted");
  }

  private ReceivedMessage readFirstMessage(String topic) {
    waitUntil(() -> admin.describeCluster().findTopic(topic) != null);
    CompletableFuture<ReceivedMessage> first = new CompletableFuture<>();
    client.newReader().topics(topic).start(first::complete);
    waitUntil(first::isDone);
    return first.join();
  }

  private static Message newMessage(String topic, String key, String body) {
    return Message.builder(topic).key(key).body(body).build();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).until(condition);
  }
}
