package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.PomeloDriver;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.cli.PomeloCommand;
import io.pomelo.client.Message;
import io.pomelo.client.PomeloClient;
import io.pomelo.client.Producer;
import io.pomelo.client.ProducerOptions;
import io.pomelo.client.SendRefusedException;
import io.pomelo.protocol.node.NodeRole;
import io.pomelo.server.admin.NodeState;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalClusterBuilder;
import io.pomelo.server.config.NodeConfig;
import io.pomelo.server.layout.ClusterLayout;
import io.pomelo.server.layout.FreePorts;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loses nodes of clusters with spares, and operates those through the command line. */
class SelfHealingTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int MESSAGES_PER_PHASE = 300;

  @TempDir Path directory;
  private LocalCluster cluster;

  @AfterEach
  void stopCluster() throws IOException {
    LocalCluster.stopCluster(directory.resolve("cluster"));
  }

  @Test
  @Tag("idle-machine")
  void lostNodesAreReplacedUnderLoadAndReturnAsSpares() throws Exception {
    cluster = createBuilder().groupCount(2).spareCount(1).start();
    runCommand("config set replacement-delay=4s spare-reuse=any-group");
    assertThat(getState(6).role()).isEqualTo(NodeRole.SPARE);
    try (BrokerDriver driver = new PomeloDriver(cluster.getServers());
        BenchRun run = TestClusters.startMixedLoad(driver, directory)) {
      run.awaitAcknowledgements(MESSAGES_PER_PHASE);
      int lostId = cluster.awaitLeader(0);
      cluster.killNode(lostId);
      awaitMember(6, 0);
      assertThat(runCommand("health --wait 2m")).contains("spare_down");

      // Each start must tolerate the node's two restarts on its way to a spare.
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(1))
          .until(
              () -> {
                cluster.startNodes();
                return getState(lostId).role() == NodeRole.SPARE;
              });
      assertThat(cluster.getDataDirectory(lostId).resolve("broker")).doesNotExist();
      int pausedId = cluster.awaitLeader(1);
      sendSignal("-STOP", pausedId);
      awaitMember(lostId, 1);
      sendSignal("-CONT", pausedId);
      awaitSpare(pausedId);

      // Each group's majority now needs its rebuilt replica.
      runCommand("config set replacement-delay=never");
      runCommand("health --wait 2m");
      for (int groupId = 0; groupId < 2; groupId++) {
        int nodeId =
            cluster.listGroupNodeIds(groupId).stream()
                .filter(id -> id != 6 && id != lostId)
                .findFirst()
                .orElseThrow();
        cluster.killNode(nodeId);
        run.awaitAcknowledgements(MESSAGES_PER_PHASE);
        cluster.startNode(nodeId);
      }
      assertNoFailure(run);
    }
  }

  @Test
  void securedClusterGrowsAndIsRestoredAfterAReplacement() throws Exception {
    cluster = createBuilder().secure().start();
    runCommand("config set replacement-delay=3s");
    cluster.killNode(0);
    await()
        .atMost(TIMEOUT)
        .until(() -> tryCommand("health").contains("no spare with sufficient budgets"));

    assertThat(runCommand("add-spare")).contains("\"node_id\"");
    cluster = LocalCluster.open(directory.resolve("cluster"));
    awaitMember(3, 0);
    runCommand("health --wait 2m");
    runCommand("config set replacement-delay=default");
    assertThat(tryCommand("remove-spare 3 --force"))
        .contains("node 3 is no spare, but a member of group 0");
    runCommand("remove-spare 0 --force");
    runCommand("add-spare");
    runCommand("add-group");
    runCommand("backup --to " + directory.resolve("backup"));
    cluster = LocalCluster.open(directory.resolve("cluster"));
    List<Integer> groupIds = cluster.getNodeStates().stream().map(NodeState::groupId).toList();
    assertThat(groupIds).containsExactly(0, 0, 0, null, 1, 1, 1);

    cluster.close();
    new LocalFileSystem().deleteRecursively(directory.resolve("cluster"));
    runCommand(
        "restore --memory-budget 256MiB --disk-budget 512MiB --base-port "
            + FreePorts.findBasePort(8 * ClusterLayout.PORTS_PER_NODE)
            + " --from "
            + directory.resolve("backup"));
    cluster = createBuilder().start();

    awaitSpare(4);
    assertThat(runCommand("health --wait 2m")).doesNotContain("spare_down");
    assertThat(cluster.getNodeStates().stream().map(NodeState::groupId)).isEqualTo(groupIds);
  }

  @Test
  @Tag("idle-machine")
  void fiveReplicasServeThroughTwoSimultaneousLosses() throws Exception {
    cluster = createBuilder().replicaCount(5).zoneCount(3).start();
    assertThat(cluster.getNodeStates())
        .extracting(NodeState::zone)
        .containsExactly("zone-a", "zone-b", "zone-c", "zone-a", "zone-b");
    try (BrokerDriver driver = new PomeloDriver(cluster.getServers());
        BenchRun run = TestClusters.startMixedLoad(driver, directory)) {
      run.awaitAcknowledgements(MESSAGES_PER_PHASE);
      int leaderId = cluster.awaitLeader(0);
      cluster.killNodes(List.of(leaderId, (leaderId + 1) % 5));

      run.awaitAcknowledgements(MESSAGES_PER_PHASE);
      // The controller has its majority too.
      runCommand("config set replacement-delay=1h");
      assertNoFailure(run);
    }
  }

  @Test
  void settingsApplyWithoutARestartAndOutlastOneWithoutTheController() throws Exception {
    cluster = createBuilder().spareCount(1).start();
    assertThat(tryCommand("config set log-level=debug max-connections=1"))
        .contains("max-connections: '1' must be an integer from 4");
    assertThat(tryCommand("config set log-level=debug leader-zone=zone-x"))
        .contains("leader-zone: no node has zone 'zone-x'");
    assertThat(runCommand("config get log-level")).contains("\"default\"");

    runCommand("config set log-level=info,server.transport=debug connection-idle-timeout=1s");

    for (int nodeId : List.of(0, 3)) {
      await().atMost(TIMEOUT).until(() -> isIdleConnectionClosed(nodeId));
      assertThat(Files.readString(cluster.getLogFile(nodeId))).doesNotContain(" DEBUG ");
      await()
          .atMost(TIMEOUT)
          .until(
              () -> {
                try (Socket socket = new Socket()) {
                  socket.connect(cluster.getConfigs().get(nodeId).peerAddress().resolveAddress());
                  socket.getOutputStream().write(new byte[] {0, 0, 0, 1, 99});
                }
                return Files.readString(cluster.getLogFile(nodeId)).contains(" DEBUG PeerReceiver");
              });
    }
    cluster.close();
    cluster.startNode(0);
    await().atMost(TIMEOUT).until(() -> isIdleConnectionClosed(0));
  }

  @Test
  void lowConnectionLimitStopsProducersButNotTheOperator() throws Exception {
    cluster = createBuilder().start();
    List<Socket> sockets = new ArrayList<>();
    try (PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      client.newAdminClient().createTopic("orders", 1);
    }
    runCommand("config set max-connections=4");
    try (PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      for (NodeConfig config : cluster.getConfigs()) {
        await()
            .atMost(TIMEOUT)
            .until(
                () ->
                    Files.readString(cluster.getLogFile(config.nodeId()))
                        .contains("max-connections=4"));
        for (int count = 0; count < 8; count++) {
          sockets.add(new Socket(config.clientAddress().host(), config.clientAddress().port()));
        }
      }
      Producer producer =
          client.newProducer(ProducerOptions.DEFAULT.withSendTimeout(Duration.ofSeconds(2)));
      assertThatThrownBy(() -> producer.send(Message.builder("orders").build()))
          .isInstanceOf(SendRefusedException.class);

      runCommand("health --wait 2m");
      runCommand("config set max-connections=default");

      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() -> producer.send(Message.builder("orders").build()));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private boolean isIdleConnectionClosed(int nodeId) throws IOException {
    try (Socket socket = new Socket()) {
      socket.connect(cluster.getConfigs().get(nodeId).clientAddress().resolveAddress());
      socket.setSoTimeout(5000);
      return socket.getInputStream().read() < 0;
    } catch (SocketTimeoutException _) {
      return false;
    }
  }

  private LocalClusterBuilder createBuilder() {
    return LocalCluster.builder(directory.resolve("cluster"))
        .memoryBudget(256L << 20)
        .diskBudget(512L << 20);
  }

  private static void assertNoFailure(BenchRun run) throws Exception {
    run.stopSending();
    BenchReport report = run.awaitReport();
    assertThat(report.violationExamples()).isEmpty();
    assertThat(report.failedSendCount()).as("%s %s", report.sendErrors(), report.counts()).isZero();
  }

  private void awaitMember(int nodeId, int groupId) {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> getState(nodeId),
            state ->
                Objects.equals(state.groupId(), groupId)
                    && (state.role() == NodeRole.FOLLOWER || state.role() == NodeRole.LEADER));
  }

  private void awaitSpare(int nodeId) {
    await().atMost(TIMEOUT).until(() -> getState(nodeId), state -> state.role() == NodeRole.SPARE);
  }

  private NodeState getState(int nodeId) {
    return cluster.getNodeStates().stream()
        .filter(state -> state.nodeId() == nodeId)
        .findAny()
        .orElseThrow();
  }

  private void sendSignal(String signal, int nodeId) throws Exception {
    assertThat(
            new ProcessBuilder("kill", signal, cluster.findPid(nodeId).orElseThrow().toString())
                .start()
                .waitFor())
        .isZero();
  }

  /** Runs a subcommand of {@code cluster} that must succeed, and returns its output and errors. */
  private String runCommand(String arguments) {
    StringWriter output = new StringWriter();
    assertThat(executeCommand(arguments, output)).as("%s: %s", arguments, output).isZero();
    return output.toString();
  }

  private String tryCommand(String arguments) {
    StringWriter output = new StringWriter();
    executeCommand(arguments, output);
    return output.toString();
  }

  private int executeCommand(String arguments, StringWriter output) {
    PrintWriter writer = new PrintWriter(output, true);
    return PomeloCommand.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute(
            ("cluster " + arguments + " --output json --directory " + directory.resolve("cluster"))
                .split(" ", -1));
  }
}
