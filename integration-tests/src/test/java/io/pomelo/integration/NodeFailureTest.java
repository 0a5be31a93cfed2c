package io.pomelo.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.pomelo.bench.checker.Outage;
import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.PomeloDriver;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.server.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills real processes under load, while the checker verifies P1 to P4 for every message. */
@Tag("latency")
class NodeFailureTest {
  private static final int MESSAGES_PER_PHASE = 4000;

  @FunctionalInterface
  private interface Fault {
    void inject(LocalCluster cluster, BenchRun run) throws Exception;
  }

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void killedLeadersBreakNoPromiseAndFailNoSend(int groupCount) throws Exception {
    BenchReport report =
        runUnderLoad(
            groupCount,
            (cluster, run) -> {
              for (int round = 0; round < 3; round++) {
                int leaderId = cluster.awaitLeader(round % groupCount);
                cluster.killNode(leaderId);
                run.awaitAcknowledgements(MESSAGES_PER_PHASE);
                cluster.startNode(leaderId);
                run.awaitAcknowledgements(MESSAGES_PER_PHASE);
              }
            });

    assertThat(report.sendErrors()).isEmpty();
    assertThat(report.failedSendCount()).isZero();
  }

  @Test
  void killingAllNodesBreaksNoPromise() throws Exception {
    runUnderLoad(
        1,
        (cluster, run) -> {
          for (int round = 0; round < 2; round++) {
            try (Outage _ = run.beginMajorityOutage()) {
              for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
                cluster.killNode(nodeId);
              }
              cluster.startNodes();
            }
            run.awaitAcknowledgements(MESSAGES_PER_PHASE);
          }
        });
  }

  private BenchReport runUnderLoad(int groupCount, Fault fault) throws Exception {
    try (LocalCluster cluster = TestClusters.startCluster(directory, groupCount);
        BrokerDriver driver = new PomeloDriver(cluster.getServers());
        BenchRun run = TestClusters.startMixedLoad(driver, directory)) {
      run.awaitAcknowledgements(MESSAGES_PER_PHASE);
      fault.inject(cluster, run);
      run.stopSending();
      BenchReport report = run.awaitReport();

      assertThat(report.violationExamples()).isEmpty();
      assertThat(report.violationCount()).isZero();
      assertThat(report.counts().answeredChecks()).isPositive();
      assertThat(report.counts().delivered()).isGreaterThan(report.counts().acknowledged());
      return report;
    }
  }
}
