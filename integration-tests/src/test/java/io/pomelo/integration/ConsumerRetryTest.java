package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Consumer;
import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.ResetTarget;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.metadata.BacklogPolicy;
import io.pomelo.server.embedded.InProcessBroker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Retries that outlive their consumer, its settings or their messages. */
class ConsumerRetryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @AutoClose
  static final InProcessBroker broker =
      InProcessBroker.start("emails", "orders", "payments", "refunds");

  private final PomeloClient client = broker.getClient();
  private final List<ReceivedMessage> handledMessages = new CopyOnWriteArrayList<>();

  @Test
  void orderedConsumerHandlesTheRetriesOfItsUnorderedPredecessor() {
    leaveRetryPending("mailer", "emails");

    try (Consumer _ = client.newConsumer("mailer").topics("emails").start(handledMessages::add)) {
      await().atMost(TIMEOUT).until(() -> !handledMessages.isEmpty());
    }

    assertRetryOf("emails");
  }

  @Test
  void retryReachesAMemberThatReadsItsTopic() {
    List<ReceivedMessage> misroutedMessages = new CopyOnWriteArrayList<>();
    // This member starts before the retry topic exists, and then owns all of its queues.
    try (Consumer _ = client.newConsumer("shop").topics("orders").start(misroutedMessages::add)) {
      leaveRetryPending("shop", "payments");
      AtomicInteger copyCount = new AtomicInteger();
      try (Consumer _ =
          client.newReader().topics("%RETRY%shop").start(_ -> copyCount.incrementAndGet())) {
        await().atMost(TIMEOUT).until(() -> copyCount.get() > 1);
      }
    }
    try (Consumer _ = client.newConsumer("shop").topics("payments").start(handledMessages::add)) {
      await().atMost(TIMEOUT).until(() -> !handledMessages.isEmpty());
    }

    assertThat(misroutedMessages).isEmpty();
    assertRetryOf("payments");
  }

  @Test
  void unorderedConsumerOutlastsSixteenFailuresByDefault() {
    sendMessage("refunds");

    try (Consumer _ =
        client
            .newConsumer("bank")
            .topics("refunds")
            .unordered()
            .retryBackoff(Duration.ofMillis(1), Duration.ofMillis(1))
            .start(
                message -> {
                  if (message.getAttempt() <= 20) {
                    throw new IOException("the database is down");
                  }
                  handledMessages.add(message);
                })) {
      await().atMost(TIMEOUT).until(() -> !handledMessages.isEmpty());
    }

    assertRetryOf("refunds");
  }

  @Test
  void lagReachesZeroAfterTheMessagesBehindAFailureExpire() {
    AdminClient admin = client.newAdminClient();
    admin.createTopic("metrics", 1, TopicSettings.NONE.withBacklogPolicy(BacklogPolicy.DROP));
    AtomicBoolean isFailing = new AtomicBoolean(true);
    try (Consumer _ =
        client
            .newConsumer("charts")
            .topics("metrics")
            .retryBackoff(Duration.ofMillis(10), Duration.ofMillis(10))
            .start(
                message -> {
                  if (isFailing.get()) {
                    throw new IOException("the database is down");
                  }
                  handledMessages.add(message);
                })) {
      IntStream.range(0, 5).forEach(_ -> sendMessage("metrics"));
      ConsumerGroupAdmin groups = admin.getConsumerGroups();
      await().atMost(TIMEOUT).until(() -> !groups.describeGroup("charts").blockedKeys().isEmpty());
      admin.alterTopic("metrics", TopicSettings.NONE.withRetention(Duration.ofSeconds(1)));
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  groups
                          .planReset("charts", "metrics", ResetTarget.toEarliest())
                          .queues()
                          .getFirst()
                          .newOffset()
                      == 5);
      admin.alterTopic("metrics", TopicSettings.NONE.withRetention(Duration.ofHours(1)));
      sendMessage("metrics");

      isFailing.set(false);
      await()
          .atMost(TIMEOUT)
          .until(() -> groups.describeGroup("charts").queues().getFirst().committedOffset() == 6);
    }

    assertThat(handledMessages).map(ReceivedMessage::getOffset).containsExactly(0L, 5L);
  }

  private void sendMessage(String topic) {
    try (Producer producer = client.newProducer()) {
      producer.send(Message.builder(topic).key("order-1").property("amount", "5").build());
    }
  }

  /** Fails every attempt until a retry has been delivered, and then closes. */
  private void leaveRetryPending(String group, String topic) {
    AtomicInteger attempt = new AtomicInteger();
    try (Consumer _ =
        client
            .newConsumer(group)
            .topics(topic)
            .unordered()
            .start(
                message -> {
                  attempt.set(message.getAttempt());
                  throw new IOException("the database is down");
                })) {
      sendMessage(topic);
      await().atMost(TIMEOUT).until(() -> attempt.get() > 1);
    }
  }

  private void assertRetryOf(String topic) {
    ReceivedMessage message = handledMessages.getFirst();
    assertThat(message.getTopic()).isEqualTo(topic);
    assertThat(message.getKey()).isEqualTo("order-1");
    assertThat(message.getProperties()).isEqualTo(Map.of("amount", "5"));
    assertThat(message.getAttempt()).isGreaterThan(1);
  }
}
