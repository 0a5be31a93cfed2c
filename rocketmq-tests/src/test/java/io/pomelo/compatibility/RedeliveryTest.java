package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.ReceivedMessage;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.rocketmq.client.consumer.DefaultLitePullConsumer;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.ConsumeOrderlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.client.consumer.listener.MessageListenerOrderly;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A redelivered dead letter reaches a Remoting consumer through the queue of its original. */
@Timeout(300)
@SuppressWarnings("deprecation")
class RedeliveryTest extends Scenario {
  private final List<MessageExt> received = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isFailing = new AtomicBoolean(true);
  private PomeloClient client;
  private DeadLetterAdmin deadLetters;
  private DefaultMQProducer producer;
  private MessageQueue selectedQueue;

  @BeforeEach
  void openClients() throws Exception {
    client = openNativeClient();
    deadLetters = client.newAdminClient().getDeadLetters();
    producer = createTopic(8);
    selectedQueue = producer.fetchPublishMessageQueues(topic).getLast();
  }

  /** A message without a key is ordered by the queue that its producer has selected. */
  @ParameterizedTest
  @ValueSource(strings = {"order-1", ""})
  void orderlyConsumerGetsItsDeadLetterInTheOriginalsQueue(String key) throws Exception {
    sendMessage("failing", key, "paid");
    startOrderlyConsumer("*");
    String letterId = awaitDeadLetter();
    MessageExt original = received.getFirst();
    isFailing.set(false);
    received.clear();

    redeliver(letterId);
    sendMessage("later", key, "paid");

    awaitBodies(received, List.of("failing", "later"));
    assertThat(getBodies(received)).containsExactly("failing", "later");
    MessageExt copy = received.getFirst();
    assertThat(
            List.of(
                copy.getBrokerName(),
                copy.getQueueId(),
                copy.getMsgId(),
                copy.getTags(),
                copy.getReconsumeTimes()))
        .isEqualTo(
            List.of(
                original.getBrokerName(), original.getQueueId(), original.getMsgId(), "paid", 0));
    assertThat(copy.getQueueOffset()).isEqualTo(original.getQueueOffset() + 1);
    assertThat(getBodies(readTopic(topic, 2)))
        .as("another group's messages")
        .containsExactly("failing", "later");
  }

  @Test
  void nativeConsumerSeesTheOriginalsIdInALetterThatFailedTwice() throws Exception {
    sendMessage("failing", "order-1", "paid");
    List<String> originalIds = new CopyOnWriteArrayList<>();
    addResource(
        client
            .newConsumer(createName("other"))
            .topics(topic)
            .start(message -> originalIds.add(message.getMessageId())));
    DefaultMQPushConsumer consumer = startOrderlyConsumer("*");
    redeliver(awaitDeadLetter());
    String letterId = awaitDeadLetter();
    consumer.shutdown();

    redeliver(letterId);
    List<ReceivedMessage> copies = new CopyOnWriteArrayList<>();
    // The node releases the stopped consumer's locks after a delay.
    awaitAssertion(() -> addResource(client.newConsumer(group).topics(topic).start(copies::add)));

    awaitAssertion(() -> assertThat(copies).anyMatch(copy -> copy.getOffset() == 2));
    awaitAssertion(() -> assertThat(originalIds).hasSize(1));
    assertThat(copies).map(ReceivedMessage::getMessageId).containsOnly(originalIds.getFirst());
  }

  @Test
  void consumerThatReplacesNativeMembersGetsAPendingCopy() throws Exception {
    String originalId = storePendingCopy();

    startOrderlyConsumer("paid");

    awaitBodies(received, List.of("failing"));
    assertThat(received.getLast().getMsgId()).isEqualTo(originalId);
  }

  @Test
  void pushConsumerGetsACopyWhoseTagItNoLongerSelects() throws Exception {
    String originalId = storePendingCopy();
    sendMessage("later", "order-1", "shipped");

    DefaultMQPushConsumer consumer = startOrderlyConsumer("shipped");

    awaitAssertion(
        () -> {
          consumer.getDefaultMQPushConsumerImpl().getmQClientFactory().rebalanceImmediately();
          assertThat(getBodies(received)).contains("failing", "later");
        });
    assertThat(received)
        .anyMatch(
            message -> message.getMsgId().equals(originalId) && message.getTopic().equals(topic));
  }

  @Test
  void copyThatAPullConsumerWouldDiscardBecomesADeadLetterAgain() throws Exception {
    storePendingCopy();
    MessageExt original = readTopic(topic, 1).getFirst();
    MessageQueue queue = new MessageQueue(topic, original.getBrokerName(), original.getQueueId());
    var consumer = startPullConsumer(group);

    awaitAssertion(
        () -> assertThat(consumer.pull(queue, "shipped", 1, 32).getNextBeginOffset()).isEqualTo(2));

    assertThat(deadLetters.listDeadLetters(group, MessageQuery.ALL, 10)).hasSize(1);
  }

  @Test
  void litePullConsumerGetsTheDeadLetterOfAFormerPushConsumer() throws Exception {
    sendMessage("failing", "order-1", "paid");
    DefaultMQPushConsumer pushConsumer = startOrderlyConsumer("*");
    String letterId = awaitDeadLetter();
    pushConsumer.shutdown();
    DefaultLitePullConsumer consumer = startLitePullConsumer();
    sendMessage("later", "order-1", "paid");
    pollUntilReceived(consumer, "later");

    redeliver(letterId);

    pollUntilReceived(consumer, "failing");
  }

  /** The stock lite-pull client does not subscribe to its group's retry topic. */
  @Test
  void pendingRetryOutlastsALitePullConsumer() throws Exception {
    String retryTopic = "%RETRY%" + group;
    sendMessage("failing", "", "paid");
    DefaultMQPushConsumer pushConsumer = createPushConsumer(group);
    CountDownLatch failure = new CountDownLatch(1);
    pushConsumer.registerMessageListener(
        (MessageListenerConcurrently)
            (_, _) -> {
              failure.countDown();
              return ConsumeConcurrentlyStatus.RECONSUME_LATER;
            });
    pushConsumer.start();
    assertThat(failure.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    pushConsumer.shutdown();
    DefaultLitePullConsumer consumer = startLitePullConsumer();
    sendMessage("later", "", "paid");
    pollUntilReceived(consumer, "later");

    awaitAssertion(
        () ->
            assertThat(client.newAdminClient().getConsumerGroups().listSubscriptions(group))
                .anyMatch(
                    subscription ->
                        subscription.topic().equals(retryTopic) && subscription.lag() > 0));
    consumer.shutdown();

    List<MessageExt> retries = consumeConcurrently(createPushConsumer(group));
    awaitAssertion(() -> assertThat(retries).anyMatch(message -> message.getReconsumeTimes() > 0));
  }

  private DefaultLitePullConsumer startLitePullConsumer() throws Exception {
    DefaultLitePullConsumer consumer = new DefaultLitePullConsumer(group);
    configureClient(consumer);
    consumer.subscribe(topic, "*");
    consumer.start();
    addResource(consumer::shutdown);
    return consumer;
  }

  private static void pollUntilReceived(DefaultLitePullConsumer consumer, String body) {
    awaitAssertion(() -> assertThat(getBodies(consumer.poll(100))).contains(body));
  }

  /** Leaves a copy that a native member has received but not handled. Returns the original's id. */
  private String storePendingCopy() throws Exception {
    client.newAdminClient().createTopic("%RETRY%" + group, 1);
    String originalId =
        addResource(client.newProducer())
            .send(
                io.pomelo.client.Message.builder(topic)
                    .key("order-1")
                    .tag("paid")
                    .body("failing")
                    .build())
            .getMessageId();
    try (var _ =
        client
            .newConsumer(group)
            .topics(topic)
            .deadLetterAfter(1)
            .start(
                _ -> {
                  throw new IllegalStateException("expected failure");
                })) {
      awaitDeadLetter();
    }
    CountDownLatch copyArrival = new CountDownLatch(1);
    try (var _ =
        client
            .newConsumer(group)
            .topics(topic)
            .start(
                _ -> {
                  copyArrival.countDown();
                  throw new IllegalStateException("expected failure");
                })) {
      awaitAssertion(
          () ->
              assertThat(client.newAdminClient().getConsumerGroups().listSubscriptions(group))
                  .anyMatch(
                      subscription ->
                          subscription.topic().equals(topic) && subscription.memberCount() > 0));
      redeliver(awaitDeadLetter());
      assertThat(copyArrival.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    }
    isFailing.set(false);
    return originalId;
  }

  private void sendMessage(String body, String key, String tag) throws Exception {
    Message message = key.isEmpty() ? createMessage(body) : createMessage(body, SHARDING_KEY, key);
    message.setTags(tag);
    producer.send(message, selectedQueue);
  }

  private DefaultMQPushConsumer startOrderlyConsumer(String tags) throws Exception {
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.subscribe(topic, tags);
    consumer.setMaxReconsumeTimes(0);
    consumer.registerMessageListener(
        (MessageListenerOrderly)
            (messages, _) -> {
              boolean fails = isFailing.get();
              received.addAll(messages);
              return fails
                  ? ConsumeOrderlyStatus.SUSPEND_CURRENT_QUEUE_A_MOMENT
                  : ConsumeOrderlyStatus.SUCCESS;
            });
    consumer.start();
    return consumer;
  }

  private String awaitDeadLetter() {
    awaitAssertion(
        () -> assertThat(deadLetters.listDeadLetters(group, MessageQuery.ALL, 1)).hasSize(1));
    return deadLetters.listDeadLetters(group, MessageQuery.ALL, 1).getFirst().copy().messageId();
  }

  private void redeliver(String letterId) {
    deadLetters.resolveDeadLetters(group, List.of(letterId), DeadLetterAdmin.Resolution.REDELIVER);
  }
}
