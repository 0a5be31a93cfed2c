package io.pomelo.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.client.AdminClient;
import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.DeadLetter;
import io.pomelo.client.DeadLetterAdmin;
import io.pomelo.client.MessageDetails;
import io.pomelo.client.MessageQuery;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ReceivedMessage;
import io.pomelo.client.ResetTarget;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.selector.SelectMessageQueueByHash;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** RocketMQ and native clients on one topic. */
class SharedTopicTest extends Scenario {
  private PomeloClient client;

  @BeforeEach
  void openClient() {
    client = openNativeClient();
  }

  @Test
  void keyOrderHoldsAcrossBothKindsOfClient() throws Exception {
    DefaultMQProducer producer = createTopic(4);
    Producer nativeProducer = client.newProducer();
    List<String> bodies = createBodies(40);
    for (int i = 0; i < bodies.size(); i += 2) {
      producer.send(createMessage(bodies.get(i), SHARDING_KEY, "订单-1"));
      nativeProducer.send(
          io.pomelo.client.Message.builder(topic).key("订单-1").body(bodies.get(i + 1)).build());
    }

    List<MessageExt> received = consumeOrderly();
    List<ReceivedMessage> nativelyReceived = consumeNatively(bodies.size());
    awaitBodies(received, bodies);
    assertThat(getBodies(received)).isEqualTo(bodies);
    assertThat(nativelyReceived).extracting(ReceivedMessage::getBodyAsString).isEqualTo(bodies);
    assertThat(nativelyReceived).extracting(ReceivedMessage::getKey).containsOnly("订单-1");
  }

  @Test
  void selectedQueueIsTheOrderScopeOfNativeConsumers() throws Exception {
    DefaultMQProducer producer = createTopic(4);
    // These are long enough for the producer to compress them.
    List<String> bodies = createBodies(30).stream().map(body -> body.repeat(1000)).toList();
    for (String body : bodies) {
      producer.send(
          new Message(topic, "paid", "order-1", body.getBytes(UTF_8)),
          new SelectMessageQueueByHash(),
          "order-1");
    }

    List<ReceivedMessage> received = consumeNatively(bodies.size());
    assertThat(received).extracting(ReceivedMessage::getBodyAsString).isEqualTo(bodies);
    assertThat(received)
        .allMatch(
            message ->
                message.getTag().equals("paid")
                    && message.getProperties().get("KEYS").equals("order-1"));
  }

  @Test
  void searchByKeyFindsEntriesOfKeys() throws Exception {
    DefaultMQProducer producer = createTopic(2);
    producer.send(createMessage("only", "KEYS", "order-1"));
    producer.send(createMessage("other", "KEYS", "order-10"));
    Message sharded = createMessage("sharded", "KEYS", "user-7 order-1");
    sharded.putUserProperty(SHARDING_KEY, "user-7");
    producer.send(sharded);
    Message delayed = createMessage("delayed", "KEYS", "order-1");
    delayed.setDelayTimeLevel(18);
    producer.send(delayed);
    producer.send(createMessage("ordered", SHARDING_KEY, "order-1"));

    List<MessageDetails> found =
        client
            .newAdminClient()
            .getMessages()
            .findMessages(MessageQuery.ALL.withTopic(topic).withKey("order-1"))
            .readPage(10);

    assertThat(found)
        .extracting(message -> new String(message.body(), UTF_8))
        .containsExactlyInAnyOrder("only", "sharded", "delayed", "ordered");
  }

  @Test
  void nativeMessageBeyondTheRocketMqFormatIsStillDelivered() throws Exception {
    createTopic(1);
    String messageId =
        client
            .newProducer()
            .send(
                io.pomelo.client.Message.builder(topic)
                    .key("k".repeat(1024))
                    .tag("paid")
                    .property("large", "x".repeat(32_000))
                    .property("separator", "a\2b")
                    .property("small", "kept")
                    .body("body")
                    .build())
            .getMessageId();

    MessageExt received = readTopic(topic, 1).getFirst();
    assertThat(received.getMsgId()).isEqualTo(messageId);
    assertThat(received.getKeys()).isEqualTo("k".repeat(1024));
    assertThat(received.getProperties())
        .containsEntry("TAGS", "paid")
        .containsEntry("small", "kept")
        .containsEntry("pomelo.omitted_property_count", "2");
  }

  @Test
  void nativeConsumerContinuesARocketMqGroupWithTheSameFilter() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    MessageQueue queue = producer.send(createMessage("consumed", "amount", 500)).getMessageQueue();
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    awaitBodies(consumeConcurrently(consumer), List.of("consumed"));
    consumer.shutdown();
    awaitAssertion(
        () ->
            assertThat(client.newAdminClient().getConsumerGroups().listSubscriptions(group))
                .anyMatch(
                    subscription -> subscription.topic().equals(topic) && subscription.lag() == 0));
    producer.send(
        List.of(createMessage("small", "amount", 99), createMessage("large", "amount", 101)),
        queue);

    List<String> received = new CopyOnWriteArrayList<>();
    client
        .newConsumer(group)
        .filteredTopic(topic, "amount > 100")
        .start(message -> received.add(message.getBodyAsString()));
    awaitAssertion(() -> assertThat(received).containsExactly("large"));
  }

  @Test
  void runningRocketMqConsumersCountAsMembers() throws Exception {
    createTopic(1);
    List<DefaultMQPushConsumer> consumers =
        List.of(createPushConsumer(group), createPushConsumer(group));
    ConsumerGroupAdmin groups = client.newAdminClient().getConsumerGroups();

    for (DefaultMQPushConsumer consumer : consumers) {
      consumeConcurrently(consumer);
    }
    awaitMemberCount(groups, 2);
    assertThatThrownBy(() -> groups.deleteSubscription(group, topic))
        .hasMessageContaining("2 members");

    consumers.forEach(DefaultMQPushConsumer::shutdown);
    awaitMemberCount(groups, 0);
  }

  @Test
  void deadLetterIsRedeliveredToARocketMqConsumer() throws Exception {
    createTopic(1).send(createMessage("failing once"));
    List<String> attemptedTopics = new CopyOnWriteArrayList<>();
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.setMaxReconsumeTimes(0);
    consumer.registerMessageListener(
        (MessageListenerConcurrently)
            (messages, _) -> {
              attemptedTopics.add(messages.getFirst().getTopic());
              return attemptedTopics.size() == 1
                  ? ConsumeConcurrentlyStatus.RECONSUME_LATER
                  : ConsumeConcurrentlyStatus.CONSUME_SUCCESS;
            });
    consumer.start();
    DeadLetterAdmin deadLetters = client.newAdminClient().getDeadLetters();

    awaitAssertion(
        () -> {
          consumer.getDefaultMQPushConsumerImpl().getmQClientFactory().rebalanceImmediately();
          String id =
              deadLetters.listDeadLetters(group, MessageQuery.ALL, 1).getFirst().copy().messageId();
          deadLetters.resolveDeadLetters(group, List.of(id), DeadLetterAdmin.Resolution.REDELIVER);
        });

    awaitAssertion(() -> assertThat(attemptedTopics).containsExactly(topic, topic));
  }

  @Test
  void deadLetterOfARocketMqConsumerIsListedByTopicAndRepublishedWithAllItsAttempts()
      throws Exception {
    createTopic(1).send(createMessage("failing once"));
    List<Integer> reconsumeCounts = new CopyOnWriteArrayList<>();
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.setMaxReconsumeTimes(0);
    consumer.registerMessageListener(
        (MessageListenerConcurrently)
            (messages, _) -> {
              reconsumeCounts.add(messages.getFirst().getReconsumeTimes());
              return reconsumeCounts.size() == 1
                  ? ConsumeConcurrentlyStatus.RECONSUME_LATER
                  : ConsumeConcurrentlyStatus.CONSUME_SUCCESS;
            });
    consumer.start();
    DeadLetterAdmin deadLetters = client.newAdminClient().getDeadLetters();
    awaitAssertion(
        () -> assertThat(deadLetters.listDeadLetters(group, MessageQuery.ALL, 1)).hasSize(1));

    List<DeadLetter> letters =
        deadLetters.listDeadLetters(group, MessageQuery.ALL.withTopic(topic), 1);
    assertThat(letters).extracting(DeadLetter::attemptCount).containsExactly(1);
    deadLetters.resolveDeadLetters(
        group,
        List.of(letters.getFirst().copy().messageId()),
        DeadLetterAdmin.Resolution.REPUBLISH);

    awaitAssertion(() -> assertThat(reconsumeCounts).containsExactly(0, 0));
  }

  @Test
  void nativeResetMovesARunningRocketMqConsumer() throws Exception {
    List<String> bodies = createBodies(3);
    createTopic(1).send(bodies.stream().map(this::createMessage).toList());
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.setPersistConsumerOffsetInterval(500);
    List<MessageExt> received = consumeOrderly(consumer, new CopyOnWriteArrayList<>());
    awaitBodies(received, bodies);

    ConsumerGroupAdmin groups = client.newAdminClient().getConsumerGroups();
    groups.applyReset(groups.planReset(group, topic, ResetTarget.toEarliest()));
    awaitAssertion(() -> assertThat(received).hasSize(6));
    assertThat(getBodies(received).subList(3, 6)).isEqualTo(bodies);
  }

  @Test
  void shardingKeyOrderHoldsThroughAQueueSplit() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    AdminClient admin = client.newAdminClient();
    List<String> bodies = createBodies(2000);
    for (int start = 0; start < bodies.size(); start += 500) {
      if (start == 1500) {
        admin.getGrowth().raiseQueueCount(topic, 2 * TestCluster.GROUP_COUNT);
      }
      producer.send(
          bodies.subList(start, start + 500).stream()
              .map(body -> createMessage(body, SHARDING_KEY, body.charAt(body.length() - 1)))
              .toList());
    }
    awaitAssertion(
        () ->
            assertThat(producer.fetchPublishMessageQueues(topic))
                .hasSizeGreaterThan(TestCluster.GROUP_COUNT));

    List<MessageExt> received = consumeOrderly();
    awaitAssertion(() -> assertThat(received.size()).isEqualTo(bodies.size()));
    assertOrderPerKey(received, SHARDING_KEY, bodies);

    List<MessageQueue> queues = producer.fetchPublishMessageQueues(topic);
    for (MessageQueue queue : queues) {
      producer.send(createMessage(queue.toString()), queue);
    }
    awaitBodies(received, queues.stream().map(MessageQueue::toString).toList());
  }

  private void awaitMemberCount(ConsumerGroupAdmin groups, int expectedCount) {
    awaitAssertion(
        () ->
            assertThat(groups.listSubscriptions(group))
                .anyMatch(
                    subscription ->
                        subscription.topic().equals(topic)
                            && subscription.memberCount() == expectedCount));
  }

  private List<ReceivedMessage> consumeNatively(int count) {
    List<ReceivedMessage> received = new CopyOnWriteArrayList<>();
    client.newConsumer(createName("native")).topics(topic).ordered().start(received::add);
    awaitAssertion(() -> assertThat(received).hasSize(count));
    return received;
  }
}
