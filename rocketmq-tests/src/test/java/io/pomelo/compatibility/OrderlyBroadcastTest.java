package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TopicSettings;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.common.consumer.ConsumeFromWhere;
import org.apache.rocketmq.common.message.MessageExt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Orderly broadcast consumers of a topic that was split twice. */
class OrderlyBroadcastTest extends Scenario {
  private final List<String> bodies = createBodies(60);
  private Producer producer;

  @BeforeEach
  void fillSplitTopic() throws Exception {
    PomeloClient client = openNativeClient();
    client.newAdminClient().createTopic(topic, 1, TopicSettings.NONE);
    producer = addResource(client.newProducer());
    bodies.subList(0, 40).forEach(this::sendBody);
    client.newAdminClient().getGrowth().raiseQueueCount(topic, 2);
    bodies.subList(40, 50).forEach(this::sendBody);
    // The first split starts a move, which can delay another.
    awaitAssertion(() -> client.newAdminClient().getGrowth().raiseQueueCount(topic, 4));
    bodies.subList(50, 60).forEach(this::sendBody);
    readTopic(topic, bodies.size());
  }

  @Test
  void consumerOfTheBacklogGetsEachKeyInOrder() throws Exception {
    DefaultMQPushConsumer consumer = createBroadcastConsumer();
    consumer.setConsumeFromWhere(ConsumeFromWhere.CONSUME_FROM_FIRST_OFFSET);
    consumer.setPullBatchSize(1);

    List<MessageExt> received = consumeOrderly(consumer, new CopyOnWriteArrayList<>());

    awaitBodies(received, bodies);
    assertOrderPerKey(received, SHARDING_KEY, bodies);
  }

  @Test
  void consumerThatStartsAtTheEndGetsNewMessages() throws Exception {
    List<MessageExt> received =
        consumeOrderly(createBroadcastConsumer(), new CopyOnWriteArrayList<>());

    awaitAssertion(
        () -> {
          sendBody("new");
          assertThat(getBodies(received)).contains("new");
        });
  }

  private void sendBody(String body) {
    producer.send(Message.builder(topic).key("key" + body.hashCode() % 5).body(body).build());
  }
}
