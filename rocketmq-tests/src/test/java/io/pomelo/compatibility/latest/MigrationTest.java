package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.Outage;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.generator.RunOptions;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.workload.WorkloadFiles;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.config.Setting;
import io.pomelo.server.config.Settings;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.Isolated;

/** Follows docs/operators/migration.md from a real RocketMQ to a cluster of two broker groups. */
@Isolated
@EnabledIfSystemProperty(
    named = "rocketmq.real",
    matches = ".+",
    disabledReason = "needs bin/test-on-rocketmq")
@Execution(ExecutionMode.SAME_THREAD)
class MigrationTest extends Scenario {
  /**
   * Each key has one kind of message, for which RocketMQ keeps order too. No violation is
   * tolerated.
   */
  private static final String WORKLOAD =
      """
      rate: 3000
      warm-up: 0s
      duration: 10m
      topics: [{name: orders, count: 4, queues: 8}]
      body: {size: 256B}
      producers: {clients: 4, callers: 2000}
      transactions: {commit: 80, rollback: 10, unreported: 10}
      flows:
        - {share: 6, steps: [{type: transaction}]}
        - {share: 6, steps: [{type: delayed, delay: 20s}]}
        - {share: 70, steps: [{type: event, gap: 200ms, count: 12}]}
        - {share: 18, sku-keys: {count: 1000}, steps: [{type: event}]}
      consumer-groups:
        - {name: stock}
        - {name: payment}
        # This one has a backlog at the switch.
        - {name: reports, offline: [{at: 10s, duration: 45s}]}
      """;

  private String targetAddress;

  @BeforeEach
  void startTarget(@TempDir Path directory) throws Exception {
    LocalCluster cluster =
        addResource(
            LocalCluster.builder(directory)
                .groupCount(2)
                .memoryBudget(512L << 20)
                .diskBudget(1L << 30)
                .budgets(new Settings().set(Setting.ROCKETMQ_DRAIN_TIME, "0s"))
                .start());
    targetAddress = cluster.getConfigs().getFirst().rocketMqAddress().toString();
  }

  @Test
  void keepsEveryPromiseUnderLoad(@TempDir Path ledgerDirectory) throws Exception {
    RunOptions options =
        new RunOptions(WorkloadFiles.parseWorkload("migration", WORKLOAD))
            .ledgerDirectory(ledgerDirectory)
            .drainTimeout(TIMEOUT);
    try (MovingApplications applications =
            new MovingApplications(TestCluster.getNameServers(), targetAddress);
        BenchRun run = BenchRun.start(applications, options)) {
      run.awaitAcknowledgements(70_000);
      MigrationOperator operator =
          addResource(
              new MigrationOperator(
                  TestCluster.getNameServers(), targetAddress, applications.getTopics(), TIMEOUT));
      operator.awaitPrompt("Stop the producers");
      run.awaitAcknowledgements(20_000);

      try (Outage _ = run.beginMajorityOutage()) {
        applications.stopApplications();
        try {
          operator.confirmStep("Start the applications");
        } finally {
          applications.startOnTarget();
        }
      }
      run.awaitAcknowledgements(80_000);
      run.stopSending();
      BenchReport report = run.awaitReport();
      operator.confirmStep("complete");

      System.out.println(
          operator.getOutput()
              + " "
              + report.counts()
              + " "
              + report.outages()
              + " "
              + report.timerLatenessMs());
      assertThat(report.violationExamples()).isEmpty();
      assertThat(report.violationCount()).isZero();
      assertThat(report.counts().pendingTimers()).isZero();
      assertThat(operator.awaitExitCode()).isZero();
    }
  }
}
