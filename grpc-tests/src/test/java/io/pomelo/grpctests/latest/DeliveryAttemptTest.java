package io.pomelo.grpctests.latest;

import static io.pomelo.grpctests.StockClients.awaitAssertion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import apache.rocketmq.v2.Code;
import apache.rocketmq.v2.HeartbeatRequest;
import apache.rocketmq.v2.Message;
import apache.rocketmq.v2.NotifyClientTerminationRequest;
import apache.rocketmq.v2.SystemProperties;
import io.pomelo.client.AdminClient;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.ResetTarget;
import io.pomelo.connector.settings.GroupSettings;
import io.pomelo.grpctests.StockClients;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.TopicNames;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.rocketmq.client.apis.consumer.ConsumeResult;
import org.apache.rocketmq.client.apis.consumer.SimpleConsumer;
import org.apache.rocketmq.client.apis.message.MessageView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryAttemptTest extends RawConsumerScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeInvisibleMessageDelaysNoOtherAndIsRetriedWhole(boolean isFifo) {
    createGroup(clients.group, isFifo, 16);
    sendMessage(buildMessage(clients.topic).key("large").body(new byte[2 << 20]));
    RawConsumer consumer = startConsumer(0);
    Message large = consumer.receiveMessage();

    // Some of the keys share the large message's broker group.
    for (int index = 0; index < 8; index++) {
      sendMessage("key-" + index, "small");
      assertThat(consumer.receiveBody()).isEqualTo("small");
    }

    consumer.failMessage(large);
    assertThat(consumer.receiveMessage().getBody().size()).isEqualTo(2 << 20);
  }

  /** Otherwise a key whose producers send two messages in a round trip has a growing backlog. */
  @Test
  @ExpectedFailure(bug = "grpc-fifo-slow-on-one-key", message = "round trips for the backlog")
  void backlogOfOneFifoKeyTakesFewerRoundTripsThanMessages() {
    createGroup(clients.group, true, 16);
    int messageCount = 8;
    for (int index = 0; index < messageCount; index++) {
      sendMessage("key", "event");
    }
    RawConsumer consumer = startConsumer(0);
    consumer.request.setBatchSize(messageCount);

    int roundTripCount = 0;
    for (int handledCount = 0; handledCount < messageCount; roundTripCount++) {
      for (Message message : consumer.receiveMessages()) {
        awaitAssertion(() -> assertThat(consumer.acknowledgeMessage(message)).isEqualTo(Code.OK));
        handledCount++;
      }
    }

    assertThat(roundTripCount).as("round trips for the backlog").isLessThan(messageCount);
  }

  @Test
  void failingFifoMessageBlocksOnlyItsKeyAndEndsWithItsDeadLetter() throws Exception {
    createGroup(clients.group, true, 16);
    AdminClient admin = nativeClient.newAdminClient();
    admin.changeTopicAttributes(
        TopicNames.getRetryTopic(clients.group),
        new GroupSettings(true, GroupSettings.UNLIMITED_ATTEMPTS, List.of(200L)).toAttributes());
    int keyCount = 40;
    String blockingId = sendMessage("key-0", "paid");
    sendMessage("key-0", "refunded");
    for (int index = 1; index < keyCount; index++) {
      sendMessage("key-" + index, "other");
    }
    Set<String> keys = ConcurrentHashMap.newKeySet();
    List<String> bodies = new CopyOnWriteArrayList<>();
    clients.startPushConsumer(
        List.of(clients.topic),
        message -> {
          keys.add(message.getMessageGroup().orElseThrow());
          String body = StockClients.getBody(message);
          if (!body.equals("other")) {
            bodies.add(body);
          }
          return body.equals("refunded") ? ConsumeResult.SUCCESS : ConsumeResult.FAILURE;
        });
    awaitAssertion(() -> assertThat(keys).hasSize(keyCount));

    admin.getDeadLetters().addDeadLetter(clients.group, blockingId);
    awaitAssertion(() -> assertThat(bodies).contains("refunded"));
    Thread.sleep(1500);

    // One delivery may have been in progress when the operator acted.
    List<String> laterBodies =
        List.copyOf(bodies).stream().dropWhile("paid"::equals).filter("paid"::equals).toList();
    assertThat(laterBodies).hasSizeLessThanOrEqualTo(1);
  }

  /** A poll loads the body again, since the first one does not fit the member's buffer. */
  @Test
  void redeliveredDeadLetterPrecedesItsKeysNextMessageInItsQueue() {
    createGroup(clients.group, true, 16);
    DeadLetterAdmin deadLetters = nativeClient.newAdminClient().getDeadLetters();
    String id =
        sendMessage(buildMessage(clients.topic).key("key").tag("paid").body(new byte[2 << 20]));
    RawConsumer consumer = startConsumer(0);
    SystemProperties original = consumer.receiveMessage().getSystemProperties();
    String letterId = deadLetters.addDeadLetter(clients.group, id);

    deadLetters.resolveDeadLetters(
        clients.group, List.of(letterId), DeadLetterAdmin.Resolution.REDELIVER);
    sendMessage("key", "shipped");

    Message copy = consumer.receiveMessage();
    SystemProperties properties = copy.getSystemProperties();
    assertThat(
            List.of(
                properties.getMessageId(),
                properties.getTag(),
                properties.getQueueId(),
                properties.getQueueOffset()))
        .isEqualTo(List.of(id, "paid", original.getQueueId(), original.getQueueOffset() + 1));
    assertThat(copy.getBody().size()).isEqualTo(2 << 20);
    assertThat(consumer.pollMessages()).as("messages beside the outstanding copy").isEmpty();
    awaitAssertion(() -> assertThat(consumer.acknowledgeMessage(copy)).isEqualTo(Code.OK));
    assertThat(consumer.receiveBody()).isEqualTo("shipped");
  }

  @Test
  void fifoAttemptsOutliveTheirConsumer() throws Exception {
    assertCrashCountsAsAttempt(0);
  }

  @Test
  void fifoAttemptsOutliveAChangeOfNode() throws Exception {
    assertCrashCountsAsAttempt(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashOfAPushConsumerDeadLettersNoMessageThatItMayOnlyHaveCached(boolean isFifo) {
    createGroup(clients.group, isFifo, 0);
    RawConsumer crashing = startConsumer(0);
    crashing.request.setAutoRenew(true);
    sendMessage("a", "started");
    crashing.receiveMessage();
    sendMessage("b", "cached");
    crashing.receiveMessage();

    crashing.client.close();

    RawConsumer successor = startConsumer(0);
    assertThat(successor.receiveBody()).isEqualTo("cached");
    assertThat(successor.pollMessages()).isEmpty();
  }

  @Test
  void terminationOfAPushConsumerIsNoAttempt() {
    createGroup(clients.group, true, 16);
    RawConsumer closing = startConsumer(0);
    closing.request.setAutoRenew(true);
    sendMessage("a", "cached");
    closing.receiveMessage();

    var _ =
        closing
            .client
            .createBlockingStub()
            .notifyClientTermination(NotifyClientTerminationRequest.getDefaultInstance());

    assertThat(startConsumer(0).receiveMessage().getSystemProperties().getDeliveryAttempt())
        .isOne();
  }

  private void assertCrashCountsAsAttempt(int nextNodeId) throws Exception {
    createGroup(clients.group, true, 16);
    sendMessage("a", "paid");
    RawConsumer crashing = startConsumer(0);
    crashing.request.getInvisibleDurationBuilder().setSeconds(1);
    crashing.receiveMessage();
    crashing.client.close();
    // The node's member leaves once the invisibility has ended.
    Thread.sleep(2000);

    assertThat(
            startConsumer(nextNodeId).receiveMessage().getSystemProperties().getDeliveryAttempt())
        .as("attempt after the crash")
        .isEqualTo(2);
  }

  @Test
  void acknowledgementUnderAReplacedAssignmentIsRefused() {
    RawConsumer consumer = startConsumer(0);
    sendMessage("a", "created");
    consumer.acknowledgeMessage(consumer.receiveMessage());
    sendMessage("a", "paid");
    Message held = consumer.receiveMessage();
    var groups = nativeClient.newAdminClient().getConsumerGroups();

    // The reset has no effect until the first acknowledgement is committed.
    awaitAssertion(
        () -> {
          groups.applyReset(
              groups.planReset(clients.group, clients.topic, ResetTarget.toEarliest()));
          assertThat(consumer.pollMessages()).isNotEmpty();
        });

    assertThat(consumer.acknowledgeMessage(held)).isEqualTo(Code.INVALID_RECEIPT_HANDLE);
  }

  @Test
  void refusedChangeKeepsTheReceiptHandle() throws Exception {
    sendMessage("a", "paid");
    SimpleConsumer consumer = clients.startSimpleConsumer();
    MessageView message = StockClients.receiveMessages(consumer, 1, Duration.ofHours(1)).getFirst();

    assertThatThrownBy(() -> consumer.changeInvisibleDuration(message, Duration.ofHours(13)))
        .hasMessageContaining("40011");

    consumer.ack(message);
  }

  @Test
  void pushConsumerGetsTheRetryDelayOfItsGroup() {
    sendMessage("a", "paid");
    RawConsumer consumer = startConsumer(0);
    consumer.request.setAutoRenew(true);
    Message first = consumer.receiveMessage();
    long startMs = System.currentTimeMillis();

    consumer.failMessage(first);
    consumer.receiveMessage();

    assertThat(System.currentTimeMillis() - startMs).isGreaterThanOrEqualTo(1000);
  }

  @Test
  void messageAboveTheLimitOfTheNodeJsClientIsDeadLettered() {
    createGroup(clients.group, false, 0);
    String deadLetterTopic = TopicNames.getDeadLetterTopic(clients.group);
    createTopic(deadLetterTopic, 2, null);
    List<String> deadKeys = new CopyOnWriteArrayList<>();
    nativeClient
        .newReader()
        .topics(deadLetterTopic)
        .start(message -> deadKeys.add(message.getKey()));
    sendMessage(buildMessage(clients.topic).key("large").body(new byte[4 << 20]));
    RawConsumer consumer = startConsumer(0);
    consumer.client.useNewClientId("HTTP");

    awaitAssertion(
        () -> {
          assertThat(consumer.pollMessages()).isEmpty();
          assertThat(deadKeys).contains("large");
        });
  }

  /** Heartbeats keep the connection open, so only the poll's deadline shows the loss. */
  @Test
  void messageOfALostResponseWithoutAnAttemptIdReturns() throws Exception {
    try (ResponseDropper relay = startRelay()) {
      RawConsumer relayed = startConsumer(relay.getAddress(), clients.topic);
      sendMessage("a", "created");
      relayed.acknowledgeMessage(relayed.receiveMessage());
      sendMessage("a", "paid");
      relay.dropResponses();
      assertThatThrownBy(
              () ->
                  relayed
                      .client
                      .createBlockingStub()
                      .withDeadlineAfter(2, TimeUnit.SECONDS)
                      .receiveMessage(relayed.request.setAutoRenew(true).build())
                      .hasNext())
          .hasMessageContaining("DEADLINE_EXCEEDED");

      RawConsumer consumer = startConsumer(0);
      awaitAssertion(
          () -> {
            assertThatThrownBy(
                    () ->
                        relayed
                            .client
                            .createBlockingStub()
                            .withDeadlineAfter(200, TimeUnit.MILLISECONDS)
                            .heartbeat(HeartbeatRequest.getDefaultInstance()))
                .hasMessageContaining("DEADLINE_EXCEEDED");
            assertThat(consumer.pollMessages()).isNotEmpty();
          });
    }
  }

  /** A consumer on another node also needs the queue to move. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void messageOfASilentPushConsumerReturns(int nextNodeId) throws Exception {
    try (ResponseDropper relay = startRelay()) {
      RawConsumer silent = startConsumer(relay.getAddress(), clients.topic);
      silent.request.setAutoRenew(true).setAttemptId("attempt");
      sendMessage("a", "paid");
      silent.receiveMessage();

      relay.dropResponses();
      startConsumer(nextNodeId).receiveMessage();

      assertThat(relay.hasServerClosed()).as("the keep-alive has closed the connection").isFalse();
    }
  }

  @Test
  void firstPollOfAMemberReturnsSeveralMessages() {
    int messageCount = 32;
    for (int index = 0; index < messageCount; index++) {
      sendMessage("a", "paid");
    }
    RawConsumer consumer = startConsumer(0);
    consumer.request.setBatchSize(messageCount);

    // A busy machine can exceed the node's wait for a full batch. Each group has a new member.
    awaitAssertion(
        () -> {
          consumer.request.getGroupBuilder().setName("group-" + UUID.randomUUID());
          assertThat(consumer.pollMessages()).hasSize(messageCount);
        });
  }

  /** The operator's action stands for any end of a receipt, such as a node's failure. */
  @Test
  @ExpectedFailure(bug = "grpc-stale-fifo-copies", message = "handled bodies")
  void fifoPushConsumerDiscardsTheCachedCopyOfADeadLetter() throws Exception {
    createGroup(clients.group, true, 16);
    int listenerThreadCount = 20;
    CompletableFuture<ConsumeResult> result = new CompletableFuture<>();
    List<String> bodies = new CopyOnWriteArrayList<>();
    clients.configuration.setEndpoints(target.getEndpoint(0));
    clients.startPushConsumer(
        List.of(clients.topic),
        message -> {
          bodies.add(StockClients.getBody(message));
          return result.join();
        });
    try {
      for (int index = 0; index < listenerThreadCount; index++) {
        sendMessage("key-" + index, "slow");
        int sentCount = index + 1;
        awaitAssertion(() -> assertThat(bodies).hasSize(sentCount));
      }
      String cachedId = sendMessage("a", "paid");
      sendMessage("a", "refunded");
      AdminClient admin = nativeClient.newAdminClient();
      // The node reports a message 5 s after it has offered it.
      awaitAssertion(
          () ->
              assertThat(admin.getMessages().getMessage(cachedId).deliveries())
                  .anyMatch(delivery -> delivery.failure() != null));
      admin.getDeadLetters().addDeadLetter(clients.group, cachedId);
    } finally {
      result.complete(ConsumeResult.SUCCESS);
    }

    awaitAssertion(() -> assertThat(bodies).contains("refunded"));
    assertThat(bodies).as("handled bodies").doesNotContain("paid");
  }

  @Test
  void invisibleMessageDoesNotKeepItsQueueFromAnotherNode() {
    sendMessage("a", "held");
    startConsumer(0).receiveMessage();
    sendMessage("a", "later");
    RawConsumer polling = startConsumer(1);
    polling.request.getLongPollingTimeoutBuilder().setSeconds(5);

    assertThat(polling.pollMessages().stream().map(message -> message.getBody().toStringUtf8()))
        .as("bodies on the other node")
        .containsExactly("later");
  }

  @Test
  void hungFifoListenerBlocksOnlyItsKey() throws Exception {
    createGroup(clients.group, true, 16);
    sendMessage("held", "held");
    startConsumer(0).receiveMessage();
    int pairCount = 12;
    for (int index = 0; index < pairCount; index++) {
      sendMessage("hung-" + index, "hung");
      sendMessage("other-" + index, "other");
    }
    CountDownLatch otherKeys = new CountDownLatch(pairCount);
    CompletableFuture<ConsumeResult> result = new CompletableFuture<>();

    // The node's member is already running, so the messages share a response.
    clients.configuration.setEndpoints(target.getEndpoint(0));
    clients.startPushConsumer(
        List.of(clients.topic),
        message -> {
          if (StockClients.getBody(message).equals("hung")) {
            return result.join();
          }
          otherKeys.countDown();
          return ConsumeResult.SUCCESS;
        });
    try {
      assertThat(otherKeys.await(8, TimeUnit.SECONDS)).as("other keys were handled").isTrue();
    } finally {
      result.complete(ConsumeResult.SUCCESS);
    }
  }

  private ResponseDropper startRelay() throws IOException {
    return new ResponseDropper(
        target.getCluster().getConfigs().getFirst().rocketMqAddress().port());
  }
}
