package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import java.util.List;
import java.util.Set;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Test;

/** Features that a client uses only with a setting, and whose failure it would merely log. */
@SuppressWarnings("deprecation")
class OptionalFeatureScenarioTest extends Scenario {
  @Test
  void brokerAssignsTheQueuesThatOtherMembersLeave() throws Exception {
    DefaultMQProducer producer = createTopic(3);
    DefaultMQPushConsumer assigned = createPushConsumer(group);
    assigned.setClientRebalance(false);
    List<MessageExt> received = consumeConcurrently(assigned);
    DefaultMQPushConsumer other = createPushConsumer(group);
    consumeConcurrently(other);

    awaitAssertion(
        () -> {
          assertThat(listQueues(other))
              .isNotEmpty()
              .doesNotContainAnyElementsOf(listQueues(assigned));
          assertThat(listQueues(assigned).size() + listQueues(other).size())
              .isEqualTo(3 * TestCluster.getBrokerCount());
        });
    producer.send(createMessage("assigned"), listQueues(assigned).getFirst());
    awaitBodies(received, List.of("assigned"));
  }

  private List<MessageQueue> listQueues(DefaultMQPushConsumer consumer) {
    Set<MessageQueue> queues =
        consumer.getDefaultMQPushConsumerImpl().getRebalanceImpl().getProcessQueueTable().keySet();
    return queues.stream().filter(queue -> queue.getTopic().equals(topic)).toList();
  }
}
