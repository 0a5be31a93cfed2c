package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.client.ClientConfig;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.impl.MQClientManager;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.message.MessageExt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Stock clients that cannot reach the RocketMQ port of a leader which its peers still reach. */
@Isolated
class UnreachableLeaderTest extends Scenario {
  private final List<PortProxy> proxies = new ArrayList<>();
  private final List<String> addresses = new ArrayList<>();

  @Test
  void sendsAndTimersContinueThroughAFollower(@TempDir Path directory) throws Exception {
    LocalCluster cluster = startCluster(directory);
    int leaderId = cluster.awaitLeader(0);
    startAdapters();
    DefaultMQProducer producer = startProducer();
    awaitAssertion(
        () ->
            producer
                .getDefaultMQProducerImpl()
                .createTopic(TestCluster.getClusterName(), topic, 1));
    DefaultMQPushConsumer consumer = createPushConsumer(group);
    configureFailover(consumer);
    consumer.setPullTimeDelayMillsWhenException(200);
    List<MessageExt> received = consumeOrderly(consumer, new CopyOnWriteArrayList<>());
    awaitAssertion(() -> producer.send(createMessage("before")));
    awaitBodies(received, List.of("before"));
    awaitMaster(producer, leaderId);

    proxies.get(leaderId).startPartition();
    awaitAssertion(() -> producer.send(createMessage("timer", "TIMER_DELAY_MS", 1)));
    awaitBodies(received, List.of("timer"));

    assertThat(cluster.awaitLeader(0)).isEqualTo(leaderId);
    proxies.get(leaderId).endPartition();
    awaitMaster(producer, leaderId);
    producer.send(createMessage("after"), 20_000);
    awaitBodies(received, List.of("after"));
  }

  private LocalCluster startCluster(Path directory) throws Exception {
    var _ = TestCluster.getCluster();
    LocalCluster cluster =
        LocalCluster.builder(directory.resolve("cluster"))
            .memoryBudget(256L << 20)
            .diskBudget(512L << 20)
            .listenHost(PortProxy.LISTEN_HOST)
            .build();
    for (NodeConfig config : cluster.getConfigs()) {
      addResource(new PortProxy(config.clientAddress().resolveAddress()));
      addResource(new PortProxy(config.peerAddress().resolveAddress()));
      proxies.add(addResource(new PortProxy(config.rocketMqAddress().resolveAddress())));
      addresses.add(config.rocketMqAddress().toString());
    }
    addResource(cluster).startNodes();
    return cluster;
  }

  /** A node starts its adapter at the first connection, which can outlast the clients' timeout. */
  private void startAdapters() throws Exception {
    DefaultMQProducer producer = startProducer();
    var api =
        MQClientManager.getInstance().getOrCreateMQClientInstance(producer).getMQClientAPIImpl();
    for (String address : addresses) {
      awaitAssertion(() -> api.getBrokerRuntimeInfo(address, 3000));
    }
    producer.shutdown();
  }

  private DefaultMQProducer startProducer() throws Exception {
    DefaultMQProducer producer = new DefaultMQProducer(createName("producers"));
    configureFailover(producer);
    producer.start();
    addResource(producer::shutdown);
    return producer;
  }

  private void configureFailover(ClientConfig client) {
    configureClient(client);
    client.setNamesrvAddr(String.join(";", addresses));
    client.setHeartbeatBrokerInterval(1000);
    client.setMqClientApiTimeout(1000);
  }

  @SuppressWarnings("deprecation") // Client 4.9.8 has only this spelling of the getter.
  private void awaitMaster(DefaultMQProducer producer, int nodeId) {
    awaitAssertion(
        () ->
            assertThat(
                    producer
                        .getDefaultMQProducerImpl()
                        .getmQClientFactory()
                        .findBrokerAddressInPublish("group-0"))
                .isEqualTo(addresses.get(nodeId)));
  }
}
