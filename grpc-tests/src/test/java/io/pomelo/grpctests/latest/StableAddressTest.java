package io.pomelo.grpctests.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.client.AdminClient;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.SendResult;
import io.pomelo.client.cluster.MessageId;
import io.pomelo.grpctests.GrpcTarget;
import io.pomelo.grpctests.StockClients;
import io.pomelo.protocol.HaproxyProcess;
import io.pomelo.protocol.metadata.GroupStatus;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import io.pomelo.server.layout.ClusterDirectory;
import io.pomelo.server.layout.FreePorts;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.rocketmq.client.apis.ClientException;
import org.apache.rocketmq.client.apis.ClientServiceProvider;
import org.apache.rocketmq.client.apis.consumer.ConsumeResult;
import org.apache.rocketmq.client.apis.consumer.FilterExpression;
import org.apache.rocketmq.client.apis.consumer.SimpleConsumer;
import org.apache.rocketmq.client.apis.message.MessageView;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Stock clients behind the generated HAProxy configuration. */
@Isolated
@EnabledOnOs(OS.LINUX)
@Tag("latency")
class StableAddressTest {
  /** A poll that no one ends outlasts {@link #DELIVERY_TIMEOUT}. */
  private static final Duration AWAIT_DURATION = Duration.ofSeconds(30);

  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(15);

  /** A response that is in transit when its connection closes is repeated after this time. */
  private static final Duration INVISIBLE_DURATION = Duration.ofSeconds(10);

  enum Fault {
    KILL,
    PAUSE,
    CUT_OFF
  }

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final Set<String> polledBodies = ConcurrentHashMap.newKeySet();
  private final Set<String> pushedBodies = ConcurrentHashMap.newKeySet();
  @TempDir private Path directory;
  private LocalCluster cluster;
  private HaproxyProcess haproxy;
  private GroupPartitionProxy links;
  private AdminClient admin;
  private Producer producer;
  private String topic;
  private Duration timerDelay = Duration.ZERO;
  private volatile boolean isClosing;

  @AfterEach
  void closeResources() throws Exception {
    isClosing = true;
    while (!resources.isEmpty()) {
      resources.pop().close();
    }
  }

  @ParameterizedTest
  @EnumSource
  void consumersLeaveTheirFailedNode(Fault fault) throws Exception {
    startCluster(1);
    int nodeId = cluster.awaitLeader(0);
    startConsumers(List.of(nodeId));

    AutoCloseable repair = injectFault(fault, nodeId);
    try (repair) {
      awaitTimers("during");
    }

    awaitHealthyNodes();
    awaitTimers("after");
  }

  /** Both broker groups keep their majorities and their clients, but do not reach each other. */
  @Test
  void consumersReceiveFromBothSidesOfAPartitionBetweenGroups() throws Exception {
    startCluster(2);
    startConsumers(List.of(0, 3));

    links.startPartition();
    try {
      awaitTimers("during");
    } finally {
      links.endPartition();
    }
  }

  @Test
  void consumersReceiveFromOneGroupWhileTheOtherIsDown() throws Exception {
    startCluster(2);
    startConsumers(List.of(0, 3));
    List<String> keys = listKeysOfGroup0();

    cluster.killNodes(List.of(3, 4, 5));

    awaitTimers("during", keys);
  }

  /**
   * The simple consumer changes its node after each timer, so it waits for a timer of each queue at
   * each node.
   */
  @Test
  void consumersLeaveTheRunningNodesOfARemovedGroup() throws Exception {
    startCluster(2);
    startConsumers(List.of(0, 3));
    List<String> keysOfGroup0 = listKeysOfGroup0();
    String keyOfGroup1 =
        listKeys().stream().filter(key -> !keysOfGroup0.contains(key)).findFirst().orElseThrow();

    admin.getGrowth().setGroupStatus(1, GroupStatus.DRAINING);
    StockClients.awaitAssertion(
        () -> assertThat(admin.describeCluster().getTopology().findGroup(1)).isNull());

    // A node keeps asking for another's messages for 1.5 s after the last one.
    timerDelay = Duration.ofSeconds(3);
    for (String key : List.of(keysOfGroup0.getFirst(), keyOfGroup1)) {
      awaitTimers("first after", List.of(key));
      awaitTimers("second after", List.of(key));
    }
  }

  private void startCluster(int groupCount) throws Exception {
    cluster =
        GrpcTarget.buildCluster(directory)
            .groupCount(groupCount)
            .listenHost(GroupPartitionProxy.LISTEN_HOST)
            .budgets(
                new Settings()
                    .set(Setting.ROCKETMQ_PROXY, "127.0.0.1:" + FreePorts.findBasePort(6)))
            .build();
    links = addResource(new GroupPartitionProxy(cluster));
    haproxy = addResource(new HaproxyProcess(new ClusterDirectory(directory).getProxyFile()));
    addResource(cluster).startNodes();
    awaitHealthyNodes();
  }

  private void startConsumers(List<Integer> nodeIds) throws Exception {
    StockClients clients =
        addResource(
            new StockClients(
                nodeIds.stream()
                    .map(nodeId -> cluster.getConfigs().get(nodeId).findStableAddress().toString())
                    .collect(Collectors.joining(";"))));
    topic = clients.topic;
    PomeloClient client = addResource(PomeloClient.builder().servers(cluster.getServers()).build());
    admin = client.newAdminClient();
    admin.createTopic(topic, 2);
    producer = addResource(client.newProducer());
    clients.startPushConsumer(
        List.of(topic),
        message -> {
          pushedBodies.add(StockClients.getBody(message));
          return ConsumeResult.SUCCESS;
        });
    SimpleConsumer consumer =
        addResource(
            ClientServiceProvider.loadService()
                .newSimpleConsumerBuilder()
                .setClientConfiguration(clients.configuration.build())
                .setConsumerGroup(clients.group + "-simple")
                .setAwaitDuration(AWAIT_DURATION)
                .setSubscriptionExpressions(Map.of(topic, FilterExpression.SUB_ALL))
                .build());
    Thread.ofPlatform().daemon().start(() -> pollMessages(consumer));
    awaitTimers("before");
  }

  private void pollMessages(SimpleConsumer consumer) {
    while (!isClosing) {
      try {
        List<MessageView> messages = consumer.receive(32, INVISIBLE_DURATION);
        messages.forEach(message -> polledBodies.add(StockClients.getBody(message)));
        for (MessageView message : messages) {
          consumer.ack(message);
        }
      } catch (ClientException | RuntimeException e) {
        // An application pauses and polls again.
        LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
      }
    }
  }

  private void awaitHealthyNodes() {
    for (int nodeId : cluster.listNodeIds()) {
      StockClients.awaitAssertion(() -> assertThat(haproxy.hasNodeRecovered(nodeId)).isTrue());
    }
  }

  private AutoCloseable injectFault(Fault fault, int nodeId) throws Exception {
    long pid = cluster.findPid(nodeId).orElseThrow();
    return switch (fault) {
      case KILL -> {
        cluster.killNode(nodeId);
        yield () -> cluster.startNode(nodeId);
      }
      case PAUSE -> {
        GrpcFailoverTest.sendSignal("-STOP", pid);
        yield () -> GrpcFailoverTest.sendSignal("-CONT", pid);
      }
      case CUT_OFF -> {
        links.isolateNode(nodeId);
        yield links::endPartition;
      }
    };
  }

  private List<String> listKeysOfGroup0() {
    return listKeys().stream()
        .filter(key -> MessageId.tryParse(sendTimer("probe", key).getMessageId()).groupId() == 0)
        .toList();
  }

  private static List<String> listKeys() {
    return IntStream.range(0, 16).mapToObj(index -> "key-" + index).toList();
  }

  private SendResult sendTimer(String phase, String key) {
    return producer.send(
        Message.builder(topic)
            .key(key)
            .body(phase + key)
            .deliverAt(Instant.now().plus(timerDelay))
            .build());
  }

  private void awaitTimers(String phase) {
    awaitTimers(phase, listKeys());
  }

  private void awaitTimers(String phase, List<String> keys) {
    assertThat(keys).isNotEmpty().allSatisfy(key -> sendTimer(phase, key));
    List<String> bodies = keys.stream().map(key -> phase + key).toList();
    for (Set<String> received : List.of(polledBodies, pushedBodies)) {
      Awaitility.await("timers " + phase + " the fault")
          .atMost(DELIVERY_TIMEOUT)
          .pollInterval(Duration.ofMillis(10))
          .dontCatchUncaughtExceptions()
          .untilAsserted(() -> assertThat(received).containsAll(bodies));
    }
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }
}
