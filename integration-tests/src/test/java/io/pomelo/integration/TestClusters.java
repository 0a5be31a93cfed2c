package io.pomelo.integration;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.generator.RunOptions;
import io.pomelo.bench.workload.WorkloadFiles;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;

/** Starts small clusters of real processes, and checked load on them. */
final class TestClusters {
  private TestClusters() {}

  static LocalCluster startCluster(Path directory, int groupCount)
      throws IOException, InterruptedException {
    return LocalCluster.builder(directory.resolve("cluster"))
        .groupCount(groupCount)
        .memoryBudget(256L << 20)
        .diskBudget(512L << 20)
        .start();
  }

  /** Starts the workload in {@code mixed.yaml}, with its ledger under {@code directory}. */
  static BenchRun startMixedLoad(BrokerDriver driver, Path directory)
      throws IOException, InterruptedException {
    try (java.io.InputStream workload = TestClusters.class.getResourceAsStream("/mixed.yaml")) {
      RunOptions options =
          new RunOptions(
              WorkloadFiles.parseWorkload("mixed", new String(workload.readAllBytes(), UTF_8)));
      return BenchRun.start(driver, options.rate(options.getRate(1)).ledgerDirectory(directory));
    }
  }
}
