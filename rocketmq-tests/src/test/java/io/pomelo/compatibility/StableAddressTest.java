package io.pomelo.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.TopicSettings;
import io.pomelo.protocol.ExpectedFailure;
import io.pomelo.protocol.HaproxyProcess;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.FreePorts;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.rocketmq.client.ClientConfig;
import org.apache.rocketmq.client.consumer.DefaultMQPushConsumer;
import org.apache.rocketmq.client.producer.DefaultMQProducer;
import org.apache.rocketmq.common.MQVersion;
import org.apache.rocketmq.common.message.MessageExt;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Stock clients with default settings behind the generated HAProxy configuration. */
@Isolated
@SuppressWarnings("deprecation") // Client 4.9.8 has only the deprecated getters.
@Tag("latency")
class StableAddressTest extends Scenario {
  /** Below the 30 s after which a client repeats a pull that a silent node has not answered. */
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(15);

  private static final boolean IS_CLIENT_4 =
      MQVersion.getVersionDesc(MQVersion.CURRENT_VERSION).startsWith("V4");

  enum Fault {
    KILL,
    PAUSE,
    CUT_OFF
  }

  private final List<PortProxy> peerPorts = new ArrayList<>();
  @TempDir private Path directory;
  private LocalCluster cluster;
  private HaproxyProcess haproxy;
  private List<String> addresses;
  private Producer nativeProducer;

  @ParameterizedTest
  @EnumSource
  void clientsContinueWithoutARouteQuery(Fault fault) throws Exception {
    assumeFalse(IS_CLIENT_4);
    checkClientsThrough(fault);
  }

  @Test
  @ExpectedFailure(
      bug = "remoting-timers-wait-for-route-query",
      message = "timers during the fault")
  void client4RepeatsItsPullsWhenTheProxyClosesItsConnection() throws Exception {
    assumeTrue(IS_CLIENT_4);
    checkClientsThrough(Fault.KILL);
  }

  private void checkClientsThrough(Fault fault) throws Exception {
    startCluster();
    DefaultMQProducer producer = new DefaultMQProducer(createName("producers"));
    configureDefaults(producer);
    producer.start();
    addResource(producer::shutdown);
    awaitAssertion(() -> producer.send(createMessage("before")));
    DefaultMQPushConsumer consumer = createDefaultConsumer();
    List<List<MessageExt>> receivedByGroup =
        List.of(
            consumeConcurrently(consumer),
            consumeOrderly(createDefaultConsumer(), new CopyOnWriteArrayList<>()));
    receivedByGroup.forEach(received -> awaitBodies(received, List.of("before")));
    int masterId =
        addresses.indexOf(
            consumer
                .getDefaultMQPushConsumerImpl()
                .getmQClientFactory()
                .findBrokerAddressInPublish("group-0"));
    assertThat(masterId).isNotNegative();

    AutoCloseable repair = injectFault(fault, masterId);
    try (repair) {
      awaitTimers("during", receivedByGroup);
      awaitAssertion(() -> producer.send(createMessage("sent")));
      receivedByGroup.forEach(received -> awaitBodies(received, List.of("sent")));
    }

    awaitHealthyNodes();
    awaitTimers("after", receivedByGroup);
  }

  private void startCluster() throws Exception {
    var _ = TestCluster.getCluster();
    cluster =
        LocalCluster.builder(directory)
            .memoryBudget(256L << 20)
            .diskBudget(256L << 20)
            .listenHost(PortProxy.LISTEN_HOST)
            .budgets(
                new Settings()
                    .set(Setting.ROCKETMQ_DRAIN_TIME, "0s")
                    .set(Setting.ROCKETMQ_PROXY, "127.0.0.1:" + FreePorts.findBasePort(3)))
            .build();
    for (NodeConfig config : cluster.getConfigs()) {
      addResource(new PortProxy(config.clientAddress().resolveAddress()));
      addResource(new PortProxy(config.rocketMqAddress().resolveAddress()));
      addResource(new PortProxy(config.httpAddress().resolveAddress()));
      peerPorts.add(addResource(new PortProxy(config.peerAddress().resolveAddress())));
    }
    haproxy = addResource(new HaproxyProcess(new ClusterDirectory(directory).getProxyFile()));
    addResource(cluster).startNodes();
    awaitHealthyNodes();
    addresses =
        cluster.getConfigs().stream().map(config -> config.findStableAddress().toString()).toList();
    PomeloClient client = addResource(PomeloClient.builder().servers(cluster.getServers()).build());
    client.newAdminClient().createTopic(topic, 2, TopicSettings.NONE);
    nativeProducer = addResource(client.newProducer());
  }

  private void awaitHealthyNodes() {
    for (int nodeId : cluster.listNodeIds()) {
      awaitAssertion(() -> assertThat(haproxy.hasNodeRecovered(nodeId)).isTrue());
    }
  }

  private AutoCloseable injectFault(Fault fault, int nodeId) throws Exception {
    List<Long> pids = List.of(cluster.findPid(nodeId).orElseThrow());
    return switch (fault) {
      case KILL -> {
        cluster.killNode(nodeId);
        yield () -> cluster.startNode(nodeId);
      }
      case PAUSE -> {
        sendSignal("-STOP", pids);
        yield () -> sendSignal("-CONT", pids);
      }
      case CUT_OFF -> {
        peerPorts.get(nodeId).startPartition();
        yield peerPorts.get(nodeId)::endPartition;
      }
    };
  }

  private void awaitTimers(String prefix, List<List<MessageExt>> receivedByGroup) {
    List<String> bodies = createBodies(8).stream().map(body -> prefix + body).toList();
    for (String body : bodies) {
      nativeProducer.send(
          Message.builder(topic).key(body).body(body).deliverAt(Instant.now()).build());
    }
    for (List<MessageExt> received : receivedByGroup) {
      Awaitility.await("timers " + prefix + " the fault")
          .atMost(DELIVERY_TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .until(() -> getBodies(received).containsAll(bodies));
    }
  }

  private DefaultMQPushConsumer createDefaultConsumer() throws Exception {
    DefaultMQPushConsumer consumer = new DefaultMQPushConsumer(createName("group"));
    configureDefaults(consumer);
    consumer.subscribe(topic, "*");
    addResource(consumer::shutdown);
    return consumer;
  }

  private void configureDefaults(ClientConfig client) {
    client.setNamesrvAddr(String.join(";", addresses));
    client.setInstanceName(createName("instance"));
    // Stands for the remainder of the default interval, however long the start has taken.
    client.setPollNameServerInterval(600_000);
  }
}
