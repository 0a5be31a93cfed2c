package io.pomelo.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.PomeloClient;
import io.pomelo.client.ReceivedMessage;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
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
    io.pomelo.client.Producer nativeProducer = client.newProducer();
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

  private List<ReceivedMessage> consumeNatively(int count) {
    List<ReceivedMessage> received = new CopyOnWriteArrayList<>();
    client.newConsumer(createName("native")).topics(topic).ordered().start(received::add);
    awaitAssertion(() -> assertThat(received).hasSize(count));
    return received;
  }
}
