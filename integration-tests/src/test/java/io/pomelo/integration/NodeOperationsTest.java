package io.pomelo.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.PomeloDriver;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendRefusedException;
import io.pomelo.client.SendResult;
import io.pomelo.protocol.KeyHash;
import io.pomelo.protocol.metadata.HashRange;
import io.pomelo.protocol.node.HealthCause;
import io.pomelo.server.admin.ClusterHealth;
import io.pomelo.server.admin.ClusterView;
import io.pomelo.server.admin.NodeConnector;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.HostPort;
import io.pomelo.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts nodes of three groups under checked load. Nodes 0, 3 and 6 host the controller. */
@Tag("latency")
class NodeOperationsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int MESSAGES_PER_PHASE = 500;

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestClusters.startCluster(directory, 3);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void startStoppedNodes() throws Exception {
    cluster.startNodes();
    awaitCauses();
  }

  @Test
  void rollingRestartAndControllerOutageFailNoSend() throws Exception {
    try (BrokerDriver driver = new PomeloDriver(cluster.getServers());
        BenchRun run = TestClusters.startMixedLoad(driver, directory)) {
      createTopic("payments");
      try (PomeloClient client = createClient()) {
        // Only an existing subscription works without the controller.
        client.newConsumer("stock").topics("payments").start(_ -> {}).close();
      }
      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        cluster.stopNode(nodeId);
        cluster.startNode(nodeId);
        awaitCauses();
      }

      cluster.killNodes(List.of(0, 3));
      awaitCauses(
          HealthCause.NO_CONTROLLER_LEADER, HealthCause.NODE_DOWN, HealthCause.REPLICA_LAGGING);
      int leaderId = cluster.awaitLeader(2);
      cluster.killNode(leaderId);
      run.awaitAcknowledgements(MESSAGES_PER_PHASE);
      cluster.startNode(leaderId);
      // The group's majority now includes the node that restarted without a controller.
      cluster.killNode(cluster.awaitLeader(2));
      run.awaitAcknowledgements(MESSAGES_PER_PHASE);
      try (PomeloClient newClient = createClient()) {
        assertMessagesArrive(newClient, newClient.newProducer(), "payments", 3);
      }
      cluster.startNodes();

      run.stopSending();
      BenchReport report = run.awaitReport();
      assertThat(report.violationExamples()).isEmpty();
      assertThat(report.sendErrors()).isEmpty();
      assertThat(report.failedSendCount()).isZero();
    }
  }

  @Test
  void deadGroupWithAFullSendBufferDoesNotBlockTheOthers() throws Exception {
    createTopic("orders");
    try (PomeloClient client = createClient()) {
      Producer producer =
          client.newProducer(
              ProducerOptions.DEFAULT
                  .withBufferBytes(3 << 20)
                  .withBlockWhenFull(false)
                  .withSendTimeout(Duration.ofMinutes(3)));
      // Until a send has loaded the topic, sends wait outside their group's share of the buffer.
      producer.send(Message.builder("orders").body("first").build());
      cluster.killNodes(List.of(6, 7, 8));
      Message largeMessage =
          Message.builder("orders").key(findKey(2)).body(new byte[1 << 20]).build();
      CompletableFuture<SendResult> blockedSend = producer.sendAsync(largeMessage);
      assertThatThrownBy(() -> producer.send(largeMessage))
          .isInstanceOf(SendRefusedException.class);

      assertMessagesArrive(client, producer, "orders", 2);

      assertThat(blockedSend).isNotDone();
      cluster.startNodes();
      assertThat(blockedSend).succeedsWithin(TIMEOUT);
    }
  }

  /** Sends one message to each of the first {@code groupCount} groups, and reads them. */
  private static void assertMessagesArrive(
      PomeloClient client, Producer producer, String topic, int groupCount) {
    Set<String> receivedBodies = ConcurrentHashMap.newKeySet();
    client
        .newConsumer("stock")
        .topics(topic)
        .start(message -> receivedBodies.add(message.getBodyAsString()));
    List<String> keys =
        IntStream.range(0, groupCount).mapToObj(NodeOperationsTest::findKey).toList();
    keys.forEach(key -> producer.send(Message.builder(topic).key(key).body(key).build()));
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(receivedBodies).containsAll(keys));
  }

  private static String findKey(int groupId) {
    return IntStream.range(0, 1000)
        .mapToObj(number -> "order-" + number)
        .filter(
            key ->
                HashRange.ALL.getPartIndex(
                        KeyHash.getRoutingHash(KeyHash.hashKey(key.getBytes(UTF_8))), 3)
                    == groupId)
        .findFirst()
        .orElseThrow();
  }

  private static void awaitCauses(HealthCause... expectedCauses) {
    List<HostPort> servers = cluster.getConfigs().stream().map(NodeConfig::clientAddress).toList();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        ClusterHealth.evaluateView(
                                ClusterView.fetchView(NodeConnector.UNSECURED, servers))
                            .causes())
                    .extracting(ClusterHealth.Cause::cause)
                    .containsOnly(expectedCauses));
  }

  private static void createTopic(String name) {
    try (PomeloClient client = createClient()) {
      client.newAdminClient().createTopic(name);
    }
  }

  private static PomeloClient createClient() {
    return PomeloClient.builder().servers(cluster.getServers()).build();
  }
}
