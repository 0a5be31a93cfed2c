package io.pomelo.cli.bench;

import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.PomeloDriver;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.generator.RunOptions;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.workload.Workload;
import io.pomelo.bench.workload.WorkloadFiles;
import io.pomelo.cli.common.OutputOption;
import io.pomelo.server.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs the order pipeline on a temporary cluster, through a leader failure. */
@Command(
    name = "demo",
    description =
        "Run the order pipeline on a temporary three-node group, kill its leader, and verify the four promises.")
public final class DemoCommand implements Callable<Integer> {
  private static final long MEMORY_BUDGET_BYTES = 512L << 20;
  private static final long DISK_BUDGET_BYTES = 1L << 30;

  @Mixin private final OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    return WorkDirectory.runInDirectory(
        Files.createTempDirectory("pomelo-demo-"),
        output.getErr(),
        directory -> {
          BenchReport report = runDemo(directory);
          printReport(report);
          return report.violationCount() == 0;
        },
        () -> {});
  }

  private BenchReport runDemo(Path directory) throws IOException, InterruptedException {
    PrintWriter progress = output.getErr();
    Workload workload = WorkloadFiles.loadWorkload("demo");
    RunOptions options =
        new RunOptions(workload)
            .ledgerDirectory(directory)
            .progressListener(new ProgressPrinter(progress)::printProgress);
    progress.println("Starting a group of three broker processes...");
    try (LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .memoryBudget(MEMORY_BUDGET_BYTES)
                .diskBudget(DISK_BUDGET_BYTES)
                .start();
        BrokerDriver driver = new PomeloDriver(cluster.getServers())) {
      progress.println(
          """
          The nodes listen on %s.

          Each order is one transaction (OrderCreated and a delayed cancellation) and five events.
          Some transactions roll back; others are decided only in the producer's ledger, so that the
          broker must check back. The stock and payment services consume all messages in order.
          """
              .formatted(cluster.getServers().replace(",", ", ")));
      try (BenchRun run = BenchRun.start(driver, options)) {
        Thread.sleep(workload.warmUp().plus(workload.duration().dividedBy(2)));
        killLeader(cluster);
        // The promises hold trivially on a cluster that accepts nothing.
        run.awaitAcknowledgements(workload.rate());
        return run.awaitReport();
      }
    }
  }

  private void killLeader(LocalCluster cluster) throws IOException, InterruptedException {
    int leaderId = cluster.awaitLeader(0);
    output.getErr().println("   >>>  Killing the leader, node " + leaderId + ", with SIGKILL");
    long startNanos = System.nanoTime();
    cluster.killNode(leaderId);
    int newLeaderId = cluster.awaitLeader(0);
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    output
        .getErr()
        .println("   >>>  Node " + newLeaderId + " is the leader, " + elapsedMs + " ms later");
  }

  private void printReport(BenchReport report) {
    if (output.isJson()) {
      output.printObject(report);
      return;
    }
    output
        .getOut()
        .println(
            String.join(
                "\n",
                ReportText.formatThroughput(report),
                ReportText.formatLatencies(report),
                ReportText.formatPromises(report),
                report.violationCount() == 0
                    ? "All four promises held through the leader's failure."
                    : "The demo failed: a promise was violated."));
    output.getOut().flush();
  }
}
