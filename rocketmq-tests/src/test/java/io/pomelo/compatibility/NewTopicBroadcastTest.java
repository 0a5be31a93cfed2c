package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TopicSettings;
import java.util.List;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.common.message.MessageExt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Broadcast consumers whose topic is created, or created again, while they run. */
@Timeout(300)
@SuppressWarnings("deprecation")
class NewTopicBroadcastTest extends Scenario {
  private PomeloClient client;
  private AdminClient admin;

  @BeforeEach
  void openClient() {
    client = openNativeClient();
    admin = client.newAdminClient();
  }

  @Test
  void consumerThatPrecedesItsTopicReceivesAllMessages() throws Exception {
    DefaultMQPushConsumer consumer = createBroadcastConsumer();
    consumer.setPollNameServerInterval(600_000);
    List<MessageExt> received = consumeConcurrently(consumer);
    // The client's first route query follows its start.
    Thread.sleep(2000);
    admin.createTopic(topic, 1, TopicSettings.NONE);
    List<String> bodies = sendBodies("first", 5);

    var instance = consumer.getDefaultMQPushConsumerImpl().getmQClientFactory();
    awaitAssertion(
        () -> {
          instance.updateTopicRouteInfoFromNameServer(topic);
          instance.rebalanceImmediately();
          assertThat(getBodies(received)).containsExactlyInAnyOrderElementsOf(bodies);
        });
  }

  @Test
  void reconnectedConsumerStartsAgainOnlyInAReplacedTopic() throws Exception {
    admin.createTopic(topic, 1, TopicSettings.NONE);
    DefaultMQPushConsumer consumer = createBroadcastConsumer();
    List<MessageExt> received = consumeConcurrently(consumer);
    awaitBodies(received, sendBodies("old", 2));
    pausePulls(consumer, "second");
    abandonConnections(consumer);
    consumer.resume();
    awaitBodies(received, sendBodies("third", 1));
    assertThat(getBodies(received)).doesNotHaveDuplicates();

    pausePulls(consumer, "fourth");
    admin.deleteTopic(topic);
    // Nodes refresh their metadata every second.
    Thread.sleep(2000);
    admin.createTopic(topic, 1, TopicSettings.NONE);
    List<String> bodies = sendBodies("new", 100);
    Thread.sleep(2000);
    abandonConnections(consumer);
    consumer.resume();

    awaitAssertion(
        () -> {
          consumer.getDefaultMQPushConsumerImpl().getmQClientFactory().rebalanceImmediately();
          assertThat(getBodies(received)).containsAll(bodies);
        });
  }

  /** A waiting pull ends only with a message. */
  private void pausePulls(DefaultMQPushConsumer consumer, String prefix) throws Exception {
    consumer.suspend();
    sendBodies(prefix, 1);
    Thread.sleep(1000);
  }

  private List<String> sendBodies(String prefix, int count) {
    List<String> bodies = createBodies(count).stream().map(body -> prefix + body).toList();
    try (Producer producer = client.newProducer()) {
      bodies.forEach(body -> producer.send(Message.builder(topic).key("key").body(body).build()));
    }
    return bodies;
  }
}
