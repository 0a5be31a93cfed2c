package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.ConsumerGroupAdmin;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import java.util.List;
import java.util.stream.Stream;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.consumer.rebalance.AllocateMessageQueueAveragely;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** It runs alone, because it saturates the cluster. */
@Isolated
class LateQueueTest extends Scenario {
  @Test
  void queueThatAGroupReachesLateStartsAtTheTimeOfItsSubscription() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    // A group starts shorter queues at their beginning.
    try (Producer bulk =
        openNativeClient().newProducer(ProducerOptions.DEFAULT.withSendTimeout(TIMEOUT))) {
      for (int i = 0; i < 110_000 * TestCluster.GROUP_COUNT; i++) {
        var _ =
            bulk.sendAsync(
                io.pomelo.client.Message.builder(topic).key("k" + i).body("old").build());
      }
    }
    DefaultMQPushConsumer partial = createPushConsumer(group);
    partial.setAllocateMessageQueueStrategy(
        new AllocateMessageQueueAveragely() {
          @Override
          public List<MessageQueue> allocate(
              String name, String member, List<MessageQueue> queues, List<String> members) {
            return queues.subList(0, 1);
          }
        });
    List<MessageExt> first = consumeConcurrently(partial);
    ConsumerGroupAdmin groups = openNativeClient().newAdminClient().getConsumerGroups();
    awaitAssertion(
        () ->
            assertThat(groups.listSubscriptions(group))
                .anyMatch(subscription -> subscription.lag() > 100_000));
    List<String> bodies = createBodies(50);
    for (String body : bodies) {
      producer.send(createMessage(body, SHARDING_KEY, body));
    }
    partial.shutdown();

    List<MessageExt> received = consumeConcurrently(createPushConsumer(group));

    awaitAssertion(
        () ->
            assertThat(getBodies(Stream.concat(first.stream(), received.stream()).toList()))
                .containsAll(bodies));
    assertThat(received.size()).isLessThan(100_000);
  }
}
