package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.protocol.node.NodeRole;
import io.pomelo.server.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.MessageExt;
import org.apache.rocketmq.common.message.MessageQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * A synchronous producer with a selector, which retries nothing itself, while nodes pause or
 * restart.
 */
@Isolated
class NodeMaintenanceTest extends Scenario {
  private final LocalCluster cluster = TestCluster.getCluster();

  @Test
  void sendsThatTimedOutInAPausedNodeAreNotStoredLater() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    MessageQueue queue = Collections.min(producer.fetchPublishMessageQueues(topic));
    producer.send(createMessage("1"), queue);
    int leaderId = cluster.awaitLeader(0);
    DefaultMQProducer staleProducer = new DefaultMQProducer(createName("stale"));
    configureClient(staleProducer);
    staleProducer.setPollNameServerInterval(600_000);
    staleProducer.setNamesrvAddr(TestCluster.getAddress(leaderId));
    staleProducer.start();
    addResource(staleProducer::shutdown);
    staleProducer.send(createMessage("2"), queue, 20_000);
    long pid = cluster.findPid(leaderId).orElseThrow();

    sendSignal("-STOP", List.of(pid));
    try {
      // The first attempt uses the open connection, and the second a new one.
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> staleProducer.send(createMessage("3"), queue, 3000)).isNotNull();
      }
      DefaultMQProducer movedProducer = new DefaultMQProducer(createName("moved"));
      movedProducer.setNamesrvAddr(TestCluster.getAddress((leaderId + 1) % 3));
      movedProducer.setInstanceName(createName("instance"));
      movedProducer.start();
      addResource(movedProducer::shutdown);
      awaitAssertion(() -> movedProducer.send(createMessage("3"), queue, 20_000));
      movedProducer.send(createMessage("4"), queue, 20_000);
    } finally {
      sendSignal("-CONT", List.of(pid));
    }
    // This one passes through the resumed node, behind whatever that still forwards.
    awaitAssertion(() -> staleProducer.send(createMessage("5"), queue, 20_000));

    List<MessageExt> received = consumeOrderly();
    awaitBodies(received, List.of("1", "2", "3", "4", "5"));
    assertThat(getBodies(received)).isSorted();
  }

  @Test
  void rollingRestartFailsNoSend() throws Exception {
    DefaultMQProducer producer = createTopic(1);
    MessageQueue queue = Collections.min(producer.fetchPublishMessageQueues(topic));
    List<String> bodies = new ArrayList<>(List.of("first"));
    producer.send(createMessage("first"), queue);
    int firstNodeId = cluster.awaitLeader(0);
    FutureTask<Void> restarts =
        new FutureTask<>(
            () -> {
              for (int i = 0; i < 3; i++) {
                int nodeId = (firstNodeId + i) % 3;
                cluster.stopNode(nodeId);
                cluster.startNode(nodeId);
                awaitAssertion(
                    () ->
                        assertThat(cluster.getNodeStates())
                            .allMatch(
                                node ->
                                    node.role() == NodeRole.LEADER
                                        || node.role() == NodeRole.FOLLOWER));
              }
              return null;
            });

    Thread.ofPlatform().start(restarts);
    try {
      while (!restarts.isDone()) {
        bodies.add("body-" + bodies.size());
        producer.send(createMessage(bodies.getLast()), queue);
        Thread.sleep(10);
      }
    } finally {
      restarts.get();
    }

    assertThat(getBodies(readTopic(topic, bodies.size()))).isEqualTo(bodies);
  }
}
