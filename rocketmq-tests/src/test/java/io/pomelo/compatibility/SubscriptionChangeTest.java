package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Consumers whose queues or filters change while messages arrive. */
@SuppressWarnings("deprecation")
class SubscriptionChangeTest extends Scenario {
  @BeforeEach
  void requirePomelo() {
    Assumptions.assumeTrue(TestCluster.isPomelo(), "RocketMQ skips these messages");
  }

  @Test
  void broadcastConsumerSkipsNothingAcrossASplitAndANewOneStartsAtTheEnd() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    DefaultMQPushConsumer running = createBroadcastConsumer();
    List<MessageExt> received = consumeConcurrently(running);
    awaitQueueCount(running, TestCluster.GROUP_COUNT);
    sendKeyed(producer, List.of("before"));
    awaitBodies(received, List.of("before"));

    openNativeClient()
        .newAdminClient()
        .getGrowth()
        .raiseQueueCount(topic, 2 * TestCluster.GROUP_COUNT);
    List<String> bodies = createBodies(100);
    sendKeyed(producer, bodies);
    awaitQueueCount(running, 2 * TestCluster.GROUP_COUNT);
    awaitBodies(received, bodies);
    assertThat(received).hasSize(bodies.size() + 1);

    DefaultMQPushConsumer added = createBroadcastConsumer();
    List<MessageExt> receivedByAdded = consumeConcurrently(added);
    awaitQueueCount(added, 2 * TestCluster.GROUP_COUNT);
    List<String> laterBodies = bodies.stream().map(body -> "later-" + body).toList();
    sendKeyed(producer, laterBodies);
    awaitBodies(receivedByAdded, laterBodies);
    assertThat(receivedByAdded).hasSameSizeAs(laterBodies);
  }

  @Test
  void memberWithMoreTagsTakesOverAllQueues() throws Exception {
    DefaultMQProducer producer = createTopic(2);
    consumeConcurrently(createTaggedConsumer("old"));
    DefaultMQPushConsumer updated = createTaggedConsumer("old || new");
    List<MessageExt> received = consumeConcurrently(updated);
    awaitQueueCount(updated, 2 * TestCluster.GROUP_COUNT);

    awaitBodies(received, sendTagged(producer, "new"));
  }

  @Test
  void memberPassesNoMessageThatOnlyAnotherSelects() throws Exception {
    DefaultMQProducer producer = createTopic(2);
    DefaultMQPushConsumer outdated = createTaggedConsumer("old");
    consumeConcurrently(outdated);
    DefaultMQPushConsumer updated = createTaggedConsumer("new");
    List<MessageExt> received = consumeConcurrently(updated);
    awaitQueueCount(outdated, TestCluster.GROUP_COUNT);
    awaitQueueCount(updated, TestCluster.GROUP_COUNT);
    List<String> bodies = sendTagged(producer, "new");
    awaitAssertion(() -> assertThat(received.size()).isGreaterThanOrEqualTo(bodies.size() / 4));

    // A pull that returned one of these would move the outdated member past the others.
    for (MessageQueue queue : producer.fetchPublishMessageQueues(topic)) {
      producer.send(createMessage("outdated", "TAGS", "old"), queue);
    }
    Thread.sleep(1000);

    outdated.shutdown();

    awaitBodies(received, bodies);
  }

  private DefaultMQPushConsumer createTaggedConsumer(String tags) throws Exception {
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    consumer.subscribe(topic, tags);
    return consumer;
  }

  /** Sends the same number of messages to each queue. */
  private List<String> sendTagged(DefaultMQProducer producer, String tag) throws Exception {
    List<String> bodies = createBodies(100);
    List<MessageQueue> queues = producer.fetchPublishMessageQueues(topic);
    for (int i = 0; i < bodies.size(); i++) {
      producer.send(createMessage(bodies.get(i), "TAGS", tag), queues.get(i % queues.size()));
    }
    return bodies;
  }

  private void sendKeyed(DefaultMQProducer producer, List<String> bodies) throws Exception {
    for (String body : bodies) {
      awaitAssertion(() -> producer.send(createMessage(body, SHARDING_KEY, body)));
    }
  }

  private void awaitQueueCount(DefaultMQPushConsumer consumer, int expectedCount) {
    awaitAssertion(
        () -> {
          consumer.getDefaultMQPushConsumerImpl().getmQClientFactory().rebalanceImmediately();
          assertThat(
                  consumer
                      .getDefaultMQPushConsumerImpl()
                      .getRebalanceImpl()
                      .getProcessQueueTable()
                      .keySet())
              .filteredOn(queue -> queue.getTopic().equals(topic))
              .hasSize(expectedCount);
        });
  }
}
