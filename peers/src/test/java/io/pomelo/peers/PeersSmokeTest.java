package io.pomelo.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@EnabledIfSystemProperty(
    named = "peers.script",
    matches = ".+",
    disabledReason = "needs the profile peer-servers")
class PeersSmokeTest {
  private static final String ORDERS =
      """
      rate: 300
      topics: [{name: orders, count: 3, queues: 2}]
      producers: {clients: 2}
      transactions: {commit: 60, rollback: 20, unreported: 20}
      flows:
        - steps: [{type: transaction}, {type: delayed, delay: 1s}, {type: event}]
        - {mode: pipelined, steps: [{type: event}]}
      consumer-groups: [{name: stock, members: 2, failure-rate: 0.05}]
      """;

  @TempDir Path directory;

  @Test
  void runsTransactionsTimersAndCheckBacksOnRocketMq() throws Exception {
    Path workload = Files.writeString(directory.resolve("orders.yaml"), ORDERS);

    JsonNode counts = runWorkload("rocketmq", workload.toString()).required("counts");

    assertThat(counts.required("committed_transactions").asLong()).isPositive();
    assertThat(counts.required("answered_checks").asLong()).isPositive();
    assertThat(counts.required("delivered_timers").asLong()).isPositive();
  }

  @Test
  void runsPlainWorkloadOnKafka() throws Exception {
    JsonNode counts = runWorkload("kafka", "plain").required("counts");

    assertThat(counts.required("delivered").asLong())
        .isPositive()
        .isEqualTo(counts.required("acknowledged").asLong());
  }

  /**
   * Returns the report of a run without a violation or a failed send, after which no data remains.
   */
  private JsonNode runWorkload(String peer, String workload) throws Exception {
    String script = System.getProperty("peers.script");
    Path dataDirectory = directory.resolve("data");
    Path reportFile = directory.resolve("report.json");
    Path outputFile = directory.resolve("output.txt");
    List<String> command = new ArrayList<>();
    Collections.addAll(command, script, "cluster", peer, "--directory=" + dataDirectory);
    Collections.addAll(command, "--pin-cpus=0", "--jvm-option=-Xmx1g", "--");
    Collections.addAll(command, script, peer, workload, "--report=" + reportFile);
    Collections.addAll(command, "--rate=300", "--warm-up=0s", "--duration=2s");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
    builder.environment().put("POMELO_JVM_OPTIONS", "-Xms128m -Xmx1g");
    Process process = builder.start();
    try {
      int exitCode = process.waitFor();
      assertThat(exitCode).as("%s", Files.readString(outputFile)).isZero();
    } finally {
      process.destroy();
    }
    assertThat(dataDirectory).isEmptyDirectory();
    JsonNode report = JsonMapper.shared().readTree(reportFile);
    assertThat(report.required("failed_send_count").asLong()).isZero();
    return report;
  }
}
