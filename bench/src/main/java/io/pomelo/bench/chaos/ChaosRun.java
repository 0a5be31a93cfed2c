package io.pomelo.bench.chaos;

import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.generator.RunOptions;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.workload.TimerPreload;
import io.pomelo.bench.workload.Workload;
import io.pomelo.protocol.PomeloException;
import io.pomelo.server.cluster.LocalCluster;
import io.pomelo.server.cluster.LocalClusterBuilder;
import io.pomelo.server.support.Failures;
import io.pomelo.server.verify.StorageVerifier;
import io.pomelo.server.verify.VerificationReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Starts a local cluster, runs a workload with its fault schedule, stops the cluster and verifies
 * its storage.
 */
public final class ChaosRun {
  /** Leaves the nodes, the relays and the generator enough CPU to catch up after a fault. */
  private static final long DEFAULT_RATE_PER_CORE = 500;

  private static final long MEMORY_BUDGET_BYTES = 1L << 30;
  private static final long MIN_DISK_BUDGET_BYTES = 1L << 30;

  /**
   * The disk budget holds this much traffic: enough for any backlog, and little enough to be
   * recycled.
   */
  private static final long RETAINED_SECONDS = 90;

  /** A timer's key, record header and schedule entries, generously. */
  private static final long TIMER_OVERHEAD_BYTES = 128;

  /** The injector ends the load, after the recovery from its last fault. */
  private static final Duration MAX_LOAD_DURATION = Duration.ofDays(366);

  private final RunOptions options;
  private final Duration faultPeriod;
  private final int groupCount;
  private final Consumer<String> eventListener;
  private final DisruptionMeter meter = new DisruptionMeter();
  private final List<String> failures = new ArrayList<>();
  private final List<ChaosReport.FaultReport> faults = new ArrayList<>();

  /**
   * Takes ownership of {@code options}, whose duration is the period in which faults start.
   *
   * @param eventListener receives a line for the start of each fault and for each recovery
   */
  public ChaosRun(RunOptions options, int groupCount, Consumer<String> eventListener) {
    if (options.getWorkload().consumerGroups().stream()
        .anyMatch(group -> !group.offlinePeriods().isEmpty())) {
      throw new IllegalArgumentException(
          "a chaos workload must have no offline periods, because its faults start and stop the consumers");
    }
    this.faultPeriod = options.getDuration();
    this.options = options.duration(MAX_LOAD_DURATION).callListener(meter);
    this.groupCount = groupCount;
    this.eventListener = eventListener;
  }

  /**
   * Returns the workload's rate over all groups, or less if this machine has too few cores for it.
   */
  public static long computeDefaultRate(Workload workload, int groupCount) {
    return Math.min(
        workload.rate() * groupCount,
        DEFAULT_RATE_PER_CORE * Runtime.getRuntime().availableProcessors());
  }

  /** Returns a builder for a cluster in {@code directory} whose budgets suit the workload. */
  public LocalClusterBuilder createClusterBuilder(Path directory) {
    long trafficBytes = options.getRate(groupCount) * options.getMeanBodyBytes() * RETAINED_SECONDS;
    TimerPreload preload = options.getTimerPreload(groupCount);
    long timerBytes =
        preload == null ? 0 : preload.count() * (preload.bodyBytes() + TIMER_OVERHEAD_BYTES);
    return LocalCluster.builder(directory)
        .groupCount(groupCount)
        .memoryBudget(MEMORY_BUDGET_BYTES)
        .diskBudget(
            Math.max(MIN_DISK_BUDGET_BYTES, trafficBytes / groupCount) + timerBytes / groupCount);
  }

  /**
   * Runs once, on a new cluster from {@code builder}. No node is running when it returns or throws.
   */
  public ChaosReport runFaults(LocalClusterBuilder builder)
      throws IOException, InterruptedException {
    ChaosCluster cluster = new ChaosCluster(builder, options.getWorkload().faults());
    BenchReport load;
    try (cluster) {
      cluster.startCluster();
      load = runLoad(cluster);
    }
    int verifiedNodeCount = verifyStorage(cluster.nodes);
    return new ChaosReport(List.copyOf(failures), List.copyOf(faults), verifiedNodeCount, load);
  }

  private BenchReport runLoad(ChaosCluster cluster) throws IOException, InterruptedException {
    try (ChaosDriver driver = new ChaosDriver(cluster.nodes.getServers());
        BenchRun run = BenchRun.start(driver, options);
        FaultInjector injector = new FaultInjector(cluster, driver, run, meter, eventListener)) {
      try {
        return injectAndDrain(run, injector);
      } finally {
        run.abortRun("the fault injector has ended");
        driver.crashClients();
      }
    }
  }

  private BenchReport injectAndDrain(BenchRun run, FaultInjector injector)
      throws InterruptedException {
    run.awaitMeasurement();
    try {
      injector.injectFaults(options.getWorkload().faults(), options.getSeed(), faultPeriod);
    } catch (IOException | IllegalStateException | PomeloException e) {
      failures.add(Failures.describeFailure(e));
      eventListener.accept("FAILED: " + failures.getLast());
    }
    run.stopSending();
    BenchReport load = run.awaitReportWithErrors();
    faults.addAll(injector.measureFaults());
    if (injector.hasFailedSendAfterFaults()) {
      failures.add("a send that started after the recovery from the last fault failed");
    }
    return load;
  }

  private int verifyStorage(LocalCluster nodes) throws InterruptedException {
    int validCount = 0;
    for (int nodeId = 0; nodeId < nodes.getNodeCount(); nodeId++) {
      eventListener.accept("verifying the storage of node " + nodeId);
      try {
        VerificationReport report = StorageVerifier.verifyDirectory(nodes.getDataDirectory(nodeId));
        if (report.isValid()) {
          validCount++;
        } else {
          List<?> findings = report.findings();
          failures.add(
              "storage verify has "
                  + findings.size()
                  + " findings on node "
                  + nodeId
                  + "; the first is "
                  + findings.getFirst());
        }
      } catch (IOException e) {
        failures.add(
            "cannot verify the storage of node " + nodeId + ": " + Failures.describeFailure(e));
      }
      if (Thread.interrupted()) {
        throw new InterruptedException("interrupted during the storage verification");
      }
    }
    return validCount;
  }
}
