package io.pomelo.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.MessageSelector;
import org.apache.rocketmq.client.consumer.listener.ConsumeConcurrentlyStatus;
import org.apache.rocketmq.client.consumer.listener.ConsumeOrderlyStatus;
import org.apache.rocketmq.client.consumer.listener.MessageListenerConcurrently;
import org.apache.rocketmq.client.consumer.listener.MessageListenerOrderly;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.client.producer.SendResult;
import org.apache.rocketmq.client.producer.selector.SelectMessageQueueByHash;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Test;

@SuppressWarnings("deprecation")
class PushConsumerScenarioTest extends Scenario {
  @Test
  void restartedConsumerContinuesAtItsOffsets() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    MessageQueue queue = producer.fetchPublishMessageQueues(topic).getFirst();
    producer.send(createMessage("before"), queue);
    DefaultMQPushConsumer first = createPushConsumer(group);
    awaitBodies(consumeConcurrently(first), List.of("before"));
    first.shutdown();
    producer.send(createMessage("after"), queue);

    List<MessageExt> received = consumeConcurrently(createPushConsumer(group));
    awaitBodies(received, List.of("after"));
    assertThat(getBodies(received)).containsExactly("after");
  }

  @Test
  void orderlyConsumersKeepSelectorOrderThroughRebalances() throws Exception {
    DefaultMQProducer producer = createTopic(4);
    List<MessageExt> received = new CopyOnWriteArrayList<>();
    List<String> bodies = createBodies(300);
    DefaultMQPushConsumer first = createPushConsumer(group);
    DefaultMQPushConsumer second = createPushConsumer(group);
    consumeOrderly(first, received);
    for (int i = 0; i < bodies.size(); i++) {
      producer.send(
          createMessage(bodies.get(i), "KEYS", i % 10), new SelectMessageQueueByHash(), i % 10);
      if (i == 100) {
        awaitBodies(received, bodies.subList(0, i + 1));
        consumeOrderly(second, received);
        awaitAssertion(
            () ->
                assertThat(
                        second
                            .getDefaultMQPushConsumerImpl()
                            .getRebalanceImpl()
                            .getProcessQueueTable()
                            .keySet())
                    .filteredOn(queue -> queue.getTopic().equals(topic))
                    .hasSize(2 * TestCluster.getBrokerCount()));
      } else if (i == 200) {
        first.shutdown();
      }
    }

    awaitBodies(received, bodies);
    assertOrderPerKey(received, "KEYS", bodies);
  }

  @Test
  void everyBroadcastConsumerReceivesEveryMessage() throws Exception {
    DefaultMQProducer producer = createTopic(2);
    List<String> bodies = createBodies(20);
    for (String body : bodies) {
      producer.send(createMessage(body));
    }
    for (int i = 0; i < 2; i++) {
      DefaultMQPushConsumer consumer = createBroadcastConsumer();
      consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
      List<MessageExt> received = consumeConcurrently(consumer);
      awaitBodies(received, bodies);
      assertThat(received).hasSameSizeAs(bodies);
    }
  }

  @Test
  void failingMessageIsRetriedAndThenDeadLettered() throws Exception {
    SendResult result =
        createTopic(1).send(new Message(topic, "标签", "键", "failing".getBytes(UTF_8)));
    List<String> attempts = new CopyOnWriteArrayList<>();
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.setMaxReconsumeTimes(2);
    consumer.registerMessageListener(
        (MessageListenerConcurrently)
            (messages, context) -> {
              MessageExt message = messages.getFirst();
              attempts.add(
                  message.getReconsumeTimes()
                      + message.getTopic()
                      + message.getTags()
                      + message.getMsgId());
              context.setDelayLevelWhenNextConsume(1);
              return ConsumeConcurrentlyStatus.RECONSUME_LATER;
            });
    consumer.start();

    awaitAssertion(
        () -> {
          // Otherwise the consumer notices its new retry topic only at the next periodic rebalance.
          consumer.getDefaultMQPushConsumerImpl().getmQClientFactory().rebalanceImmediately();
          assertThat(attempts).hasSize(3);
        });
    MessageExt deadLetter = readTopic("%DLQ%" + group, 1).getFirst();
    assertThat(attempts)
        .isEqualTo(
            IntStream.range(0, 3)
                .mapToObj(count -> count + topic + "标签" + result.getMsgId())
                .toList());
    assertThat(getBody(deadLetter)).isEqualTo("failing");
    assertThat(deadLetter.getKeys()).isEqualTo("键");
    assertThat(deadLetter.getProperty("RETRY_TOPIC")).isEqualTo(topic);
    assertThat(deadLetter.getReconsumeTimes()).isEqualTo(3);
  }

  @Test
  void orderlyConsumerDeadLettersAfterItsLastAttempt() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    producer.send(List.of(createMessage("failing"), createMessage("next")));
    List<String> attempts = new CopyOnWriteArrayList<>();
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.setMaxReconsumeTimes(2);
    consumer.setSuspendCurrentQueueTimeMillis(10);
    consumer.registerMessageListener(
        (MessageListenerOrderly)
            (messages, _) -> {
              attempts.add(getBody(messages.getFirst()));
              return attempts.getLast().equals("failing")
                  ? ConsumeOrderlyStatus.SUSPEND_CURRENT_QUEUE_A_MOMENT
                  : ConsumeOrderlyStatus.SUCCESS;
            });
    consumer.start();

    assertThat(getBodies(readTopic("%DLQ%" + group, 1))).containsExactly("failing");
    awaitAssertion(
        () -> assertThat(attempts).startsWith("failing", "failing", "failing").endsWith("next"));
  }

  @Test
  void tagFilterSelectsMessages() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.subscribe(topic, "paid || 已发货");
    List<MessageExt> received = consumeOrderly(consumer, new CopyOnWriteArrayList<>());
    producer.send(
        List.of(
            createMessage("untagged"),
            createMessage("paid", "TAGS", "paid"),
            createMessage("created", "TAGS", "created"),
            createMessage("shipped", "TAGS", "已发货")));

    awaitBodies(received, List.of("shipped"));
    assertThat(getBodies(received)).containsExactly("paid", "shipped");
  }

  @Test
  void sqlFilterSelectsStoredAndNewMessages() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    MessageQueue queue = producer.fetchPublishMessageQueues(topic).getFirst();
    producer.send(
        IntStream.range(0, 2000)
            .mapToObj(amount -> createMessage("old-" + amount, "amount", amount))
            .toList(),
        queue);
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.subscribe(
        topic,
        MessageSelector.bySql(
            "amount BETWEEN 1500 AND 1501 OR (TAGS = 'paid' AND city STARTSWITH '杭')"));
    List<MessageExt> received = consumeOrderly(consumer, new CopyOnWriteArrayList<>());
    awaitBodies(received, List.of("old-1501"));
    Message match = createMessage("new", "city", "杭州");
    match.setTags("paid");
    producer.send(createMessage("untagged", "city", "杭州"), queue);
    producer.send(match, queue);

    awaitBodies(received, List.of("new"));
    assertThat(getBodies(received)).containsExactly("old-1500", "old-1501", "new");
  }

  @Test
  void invalidSqlFilterFailsTheStart() throws Exception {
    createTopic(1);
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.subscribe(topic, MessageSelector.bySql("amount >"));
    assertThatThrownBy(() -> consumeConcurrently(consumer)).hasMessageContaining("CODE: 23");
  }
}
