package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.server.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.rocketmq.client.exception.MQBrokerException;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.Message;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** A send whose call has failed must not be stored later, behind the key's next messages. */
@Isolated
class AbandonedSendTest extends Scenario {
  @Test
  void sendsThatFailedInAnOutageAreNotStoredAfterIt() throws Exception {
    LocalCluster cluster = TestCluster.getCluster();
    DefaultMQProducer producer = createTopic(1);
    List<MessageQueue> queues = producer.fetchPublishMessageQueues(topic);
    List<Long> followerPids = new ArrayList<>();
    for (int groupId = 0; groupId < TestCluster.GROUP_COUNT; groupId++) {
      int leaderId = cluster.awaitLeader(groupId);
      awaitMaster(producer, groupId, leaderId);
      IntStream.range(3 * groupId, 3 * groupId + 3)
          .filter(nodeId -> nodeId != leaderId)
          .forEach(nodeId -> followerPids.add(cluster.findPid(nodeId).orElseThrow()));
    }
    producer.send(createKeyedMessage("before"));

    sendSignal("-STOP", followerPids);
    try {
      // These outlast the leaders' terms, so that no later send reaches a log during the outage.
      for (MessageQueue queue : queues) {
        assertThatThrownBy(() -> producer.send(createKeyedMessage("uncertain"), queue))
            .isInstanceOf(MQBrokerException.class);
      }
      // With the default timeout, a second attempt of the client would have 0.5 s left.
      assertThatThrownBy(() -> producer.send(createKeyedMessage("default timeout"), 3000));
      assertThatThrownBy(() -> producer.send(createKeyedMessage("short timeout"), 200));
    } finally {
      sendSignal("-CONT", followerPids);
    }

    // A node stores its sends in order, so these follow whatever either node has retained.
    for (MessageQueue queue : queues) {
      awaitAssertion(() -> producer.send(createKeyedMessage("after"), queue));
    }
    producer.send(createKeyedMessage("last"));
    var received = consumeOrderly();
    awaitBodies(received, List.of("last"));
    assertThat(getBodies(received)).doesNotContain("default timeout", "short timeout");
  }

  private Message createKeyedMessage(String body) {
    return createMessage(body, SHARDING_KEY, "order-1");
  }
}
