package io.pomelo.compatibility.latest;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.generator.RunOptions;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.workload.WorkloadFiles;
import io.pomelo.compatibility.Scenario;
import io.pomelo.compatibility.TestCluster;
import io.pomelo.peers.rocketmq.RocketMqDriver;
import io.pomelo.peers.rocketmq.RocketMqOptions;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/**
 * Kills leaders under the load of stock clients, while the checker verifies P1 to P4 for every
 * message.
 */
@Isolated
@Tag("latency")
class LeaderFailureTest extends Scenario {
  private static final int MESSAGES_PER_PHASE = 1000;

  private static final String WORKLOAD =
      """
      rate: 500
      warm-up: 0s
      duration: 4m
      topics: [{name: orders, count: 2, queues: 4}]
      body: {size: 512B}
      producers: {clients: 2, callers: 100}
      transactions: {commit: 80, rollback: 10, unreported: 10}
      flows:
        - steps: [{type: transaction}, {type: event, gap: 10ms, count: 3}]
        - steps: [{type: delayed, delay: 500ms}]
        - {sku-keys: {count: 50, skew: 1.1}, steps: [{type: event}]}
      consumer-groups: [{name: stock, members: 2}]
      """;

  @Test
  void killedLeadersBreakNoPromise(@TempDir Path directory) throws Exception {
    LocalCluster cluster = TestCluster.getCluster();
    RunOptions options = new RunOptions(WorkloadFiles.parseWorkload("stock-clients", WORKLOAD));
    RocketMqOptions clientOptions =
        new RocketMqOptions().enableStrictChecks().setRouteRefreshInterval(Duration.ofMillis(500));
    try (BrokerDriver driver =
            new RocketMqDriver(TestCluster.getNameServers().replace(';', ','), clientOptions);
        BenchRun run =
            BenchRun.start(driver, options.rate(options.getRate(1)).ledgerDirectory(directory))) {
      for (int groupId = 0; groupId < TestCluster.GROUP_COUNT; groupId++) {
        run.awaitAcknowledgements(MESSAGES_PER_PHASE);
        int leaderId = cluster.awaitLeader(groupId);
        cluster.killNode(leaderId);
        run.awaitAcknowledgements(MESSAGES_PER_PHASE);
        cluster.startNode(leaderId);
      }
      run.stopSending();
      BenchReport report = run.awaitReport();

      assertThat(report.violationExamples()).isEmpty();
      assertThat(report.violationCount()).isZero();
      assertThat(report.counts().answeredChecks()).isPositive();
      assertThat(report.counts().delivered()).isGreaterThan(3L * MESSAGES_PER_PHASE);
    } finally {
      cluster.startNodes();
    }
  }
}
