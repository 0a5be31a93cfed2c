package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.PomeloDriver;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.cli.PomeloCommand;
import io.pomelo.client.PomeloClient;
import io.pomelo.protocol.metadata.ClusterMetadata;
import io.pomelo.protocol.metadata.ClusterSetting;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("latency")
class RollingRestartTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final ClusterSetting PAUSE = ClusterSetting.REPLACEMENT_PAUSED_UNTIL;

  private final StringWriter errors = new StringWriter();
  @TempDir Path directory;
  private LocalCluster cluster;
  private List<Long> firstPids;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TestClusters.startCluster(directory, 2);
    firstPids = listPids();
    assertThat(runCommand("health", "--server", cluster.getServers(), "--wait", "2m")).isZero();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void localNodesRestartWithoutAFailedSend() throws Exception {
    try (BrokerDriver driver = new PomeloDriver(cluster.getServers());
        BenchRun run = TestClusters.startMixedLoad(driver, directory)) {
      run.awaitAcknowledgements(500);

      assertThat(runCommand("restart", "--directory", directory.resolve("cluster").toString()))
          .as("%s", errors)
          .isZero();

      run.awaitAcknowledgements(500);
      run.stopSending();
      BenchReport report = run.awaitReport();
      assertThat(report.violationExamples()).isEmpty();
      assertThat(report.failedSendCount()).isZero();
    }
    assertThat(listPids()).hasSize(6).doesNotContainAnyElementsOf(firstPids);
  }

  @Test
  void supervisedNodesExitAndAreAwaited() {
    changeSettings(Map.of(PAUSE.getKey(), "2020-01-01T00:00:00Z"));
    CompletableFuture<Integer> exitCode =
        CompletableFuture.supplyAsync(
            () -> runCommand("restart", "--server", cluster.getServers(), "--force"));

    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              cluster.restartNodes(
                  cluster.listNodeIds().stream()
                      .filter(nodeId -> cluster.findPid(nodeId).isEmpty())
                      .toList());
              return exitCode.isDone();
            });

    assertThat(exitCode.join()).as("%s", errors).isZero();
    assertThat(fetchMetadata().getSettings().getValue(PAUSE)).isEqualTo("2020-01-01T00:00:00Z");
    assertThat(listPids()).hasSize(6).doesNotContainAnyElementsOf(firstPids);
  }

  @Test
  void missingSupervisorStopsOneNodeAndNoMore() {
    changeSettings(Map.of(ClusterSetting.REPLACEMENT_DELAY.getKey(), "3s"));
    List<Integer> controllerIds = fetchMetadata().getTopology().controllerNodeIds();
    String[] arguments = {
      "restart", "--server", cluster.getServers(), "--force", "--wait-timeout", "15s"
    };

    assertThat(runCommand(arguments)).isOne();
    assertThat(errors.toString()).contains("only nodes [0] were stopped");
    // Without the pause, another node would have taken over the controller's replica.
    assertThat(fetchMetadata().getTopology().controllerNodeIds())
        .contains(0)
        .isEqualTo(controllerIds);
    assertThat(runCommand(arguments)).isOne();
    assertThat(errors.toString()).contains("does not answer; no node was restarted");

    assertThat(listPids()).isEqualTo(firstPids.subList(1, 6));
  }

  private void changeSettings(Map<String, String> valuesByKey) {
    try (PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      client.newAdminClient().getCluster().changeSettings(valuesByKey);
    }
  }

  private ClusterMetadata fetchMetadata() {
    try (PomeloClient client = PomeloClient.builder().servers(cluster.getServers()).build()) {
      return client.newAdminClient().describeCluster();
    }
  }

  private List<Long> listPids() {
    return cluster.listNodeIds().stream().flatMap(id -> cluster.findPid(id).stream()).toList();
  }

  private int runCommand(String... arguments) {
    return PomeloCommand.createCommandLine()
        .setErr(new PrintWriter(errors, true))
        .execute(Stream.concat(Stream.of("cluster"), Stream.of(arguments)).toArray(String[]::new));
  }
}
