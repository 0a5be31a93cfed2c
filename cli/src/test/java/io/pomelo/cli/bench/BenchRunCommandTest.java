package io.pomelo.cli.bench;

import static io.pomelo.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.cli.CommandResult;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class BenchRunCommandTest {
  /** Uses every kind of step, key and consumer behavior. No real run meets its threshold. */
  private static final String WORKLOAD =
      """
      rate: 300
      warm-up: 1s
      duration: 3s
      topics: [{name: orders, count: 3, queues: 4, skew: 1}, {name: timeouts}]
      producers: {clients: 3}
      transactions: {commit: 70, rollback: 15, unreported: 15}
      flows:
        - steps:
            - {type: transaction, delay: 1s, delay-topics: timeouts}
            - {type: event, gap: 50ms, count: 3}
        - steps: [{type: delayed, delay: 1h}, {type: cancel}]
        - {sku-keys: {count: 5, skew: 1.1}, steps: [{type: event}]}
        - {mode: pipelined, sku-keys: {count: 5}, steps: [{type: event, count: 4}]}
      consumer-groups:
        - {name: stock, members: 2, order-handler-time: 2ms, failure-rate: 0.01}
        - {name: reports, offline: [{at: 500ms, duration: 1s}]}
      thresholds: {send-ack-p99: 1ns}
      """;

  @TempDir Path directory;

  @Test
  void runsTwiceOnOneClusterAndLeavesNoTopic() throws Exception {
    Path workload = Files.writeString(directory.resolve("workload.yaml"), WORKLOAD);
    Path reportFile = directory.resolve("report.json");
    try (LocalCluster cluster =
        LocalCluster.builder(directory.resolve("cluster"))
            .memoryBudget(512L << 20)
            .diskBudget(1L << 30)
            .start()) {
      String server = "--server=" + cluster.getServers();
      CommandResult first =
          runCommand("bench", "run", workload, server, "--output=json", "--report", reportFile);
      JsonNode report = first.parseJson();

      assertThat(reportFile).hasContent(first.output());
      assertThat(first.errorOutput()).contains("warm-up", "measure", "drain");
      for (JsonNode period : List.of(report, report.get("windows").get(0))) {
        assertThat(period.get("acknowledged_per_s").asDouble()).isPositive();
        assertThat(period.get("failed_send_count").asLong()).isZero();
        assertThat(period.get("violation_count").asLong()).isZero();
        for (String latency : List.of("send_ack_ms", "delivery_ms", "timer_lateness_ms")) {
          assertThat(period.get(latency).propertyNames()).contains("p50", "p99", "p999", "max");
        }
      }
      assertThat(List.of("answered_checks", "cancelled_timers", "delivered_timers"))
          .allMatch(name -> report.get("counts").get(name).asLong() > 0);

      CommandResult second = runCommand("bench", "run", workload, server, "--require-limits");
      assertThat(second.exitCode()).isEqualTo(1);
      assertThat(second.output())
          .contains("orders/s", "send_ack_ms p99 is above 1ns")
          .doesNotContain("VIOLATED");
      assertThat(runCommand("topic", "list", server, "--output=json").parseJson().get("topics"))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "flashsale,--seed=1,neither a file nor one of flash-sale",
    "plain,--timers=5,needs the key",
    "plain,--shard=0/2,--shard needs --start-at",
    "plain,--start-at=1800000000,is in the past",
    "timer-burst,--duration=30s,must be above 30s",
    "plain,--rate=0,rate 0 must be from 1",
    "plain,--duration=0s,duration 0s must be above 0",
    "plain,--duration=30,followed by one of the units",
    "plain,--body-size=5MiB,must be from 16B to 4MiB",
    "plain,--queues=-1,queue count -1 must be from 1"
  })
  void rejectsInvalidUsageBeforeConnecting(String workload, String option, String expectedMessage) {
    runCommand("bench", "run", workload, option, "--server=").assertError(2, expectedMessage);
  }

  @Test
  void rejectsUnwritableReportFileBeforeConnecting() {
    runCommand(
            "bench",
            "run",
            "plain",
            "--server=",
            "--report",
            directory.resolve("missing/report.json"))
        .assertError(1, "missing/report.json: no such file");
  }
}
