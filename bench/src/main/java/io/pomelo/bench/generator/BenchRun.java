package io.pomelo.bench.generator;

import io.pomelo.bench.checker.MessageBody;
import io.pomelo.bench.checker.Outage;
import io.pomelo.bench.checker.PromiseChecker;
import io.pomelo.bench.driver.BrokerDriver;
import io.pomelo.bench.driver.DriverProducer;
import io.pomelo.bench.ledger.Ledger;
import io.pomelo.bench.report.BenchReport;
import io.pomelo.bench.report.BenchReport.RunDescription;
import io.pomelo.bench.report.CountMetric;
import io.pomelo.bench.report.Measurements;
import io.pomelo.bench.report.Progress;
import io.pomelo.bench.report.ReportBuilder;
import io.pomelo.bench.report.RunRecord;
import io.pomelo.bench.report.Timeline;
import io.pomelo.bench.workload.ProducerRestart;
import io.pomelo.bench.workload.TimerPreload;
import io.pomelo.bench.workload.Workload;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a workload: set-up, preload, warm-up, measurement, drain and clean-up. The load runs
 * in the background, so that the caller can inject faults:
 *
 * <pre>{@code
 * try (BrokerDriver driver = new PomeloDriver(servers);
 *     BenchRun run = BenchRun.start(driver, options)) {
 *   run.awaitAcknowledgements(1_000);
 *   cluster.killNode(leaderId);
 *   run.awaitAcknowledgements(1_000);
 *   run.stopSending();
 *   BenchReport report = run.awaitReport();
 * }
 * }</pre>
 */
public final class BenchRun implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BenchRun.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Deque<AutoCloseable> resources;
  private final RunContext context;
  private final RunTopics topics;
  private final ProducerFleet producers;
  private final List<ConsumerGroupRunner> consumerGroups = new ArrayList<>();
  private final RunMonitor monitor;
  private final CompletableFuture<RunRecord> runRecord = new CompletableFuture<>();
  private final CompletableFuture<BenchReport> report =
      runRecord.thenApply(ReportBuilder::buildReport);

  /** Completes with the reason for ending the run before its drain is over. */
  private final CompletableFuture<String> abortReason = new CompletableFuture<>();

  private BenchRun(BrokerDriver driver, RunOptions options, Deque<AutoCloseable> resources)
      throws IOException, InterruptedException {
    this.resources = resources;
    int groupCount = driver.getGroupCount();
    // Independent of the seed, so that runs with one seed can follow or overlap each other.
    int runId = ThreadLocalRandom.current().nextInt();
    String namePrefix = "bench-" + HexFormat.of().toHexDigits(runId) + "-";
    context = createContext(options, groupCount, runId, this::handleThreadFailure);
    context.checker().getViolations().setToleratedTypes(driver.getToleratedViolations());
    LedgerDecider decider =
        new LedgerDecider(context, openLedger(options.ledgerDirectory, namePrefix, resources));
    MessageBody.initializeKind(options.bodyKind);
    topics = new RunTopics(driver, options, namePrefix, groupCount);
    resources.push(topics);
    topics.createTopics();
    for (int index = 0; index < options.consumerGroups.size(); index++) {
      consumerGroups.add(new ConsumerGroupRunner(context, driver, topics, namePrefix, index));
      resources.push(consumerGroups.getLast());
    }
    ParallelTasks.runForEach(consumerGroups, ConsumerGroupRunner::startMembers);
    String producerGroup = namePrefix + "producers";
    List<Scenario> scenarios = createScenarios(context, driver, namePrefix, groupCount);
    ProducerRestart restart = options.workload.producerRestart();
    RestartScenario restartScenario = null;
    if (restart != null) {
      restartScenario = new RestartScenario(context, driver, restart, producerGroup, decider);
      scenarios.add(restartScenario);
    }
    for (Scenario scenario : scenarios) {
      resources.push(scenario);
      scenario.setUp();
    }
    producers = new ProducerFleet(context, driver, producerGroup, topics, decider, restartScenario);
    resources.push(producers);
    producers.openClients();
    for (ConsumerGroupRunner consumerGroup : consumerGroups) {
      consumerGroup.awaitAssignment();
    }

    awaitStart(context);
    resources.push(new ScenarioThreads(context, scenarios));
    producers.startSending(groupCount);
    consumerGroups.forEach(ConsumerGroupRunner::startOfflinePeriods);
    monitor = new RunMonitor(context, producers, decider, consumerGroups, scenarios);
    RunDescription description =
        new RunDescription(
            options.workload.name(),
            options.saturate ? 0 : options.getShardRate(groupCount),
            options.warmUp.toMillis() / 1e3,
            options.seed,
            groupCount,
            topics.getQueueCount(),
            options.bodySize.meanBytes(),
            options.clientCount,
            options.consumerGroups.size(),
            options.workload.thresholds().sendAckP99().toNanos() / 1e6,
            options.workload.thresholds().deliveryP99().toNanos() / 1e6);
    Thread monitorThread =
        Thread.ofPlatform()
            .name("bench-monitor")
            .daemon()
            .uncaughtExceptionHandler((_, failure) -> runRecord.completeExceptionally(failure))
            .start(() -> produceReport(description));
    var _ = abortReason.thenRun(monitorThread::interrupt);
  }

  /** Creates the run's topics and clients, and returns when its first phase starts. */
  public static BenchRun start(BrokerDriver driver, RunOptions options)
      throws IOException, InterruptedException {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      return new BenchRun(driver, options, resources);
    } catch (IOException | InterruptedException | RuntimeException e) {
      closeResources(resources);
      throw e;
    }
  }

  /** Runs the workload to its end and cleans up. */
  public static BenchReport runWorkload(BrokerDriver driver, RunOptions options)
      throws IOException, InterruptedException {
    try (BenchRun run = start(driver, options)) {
      return run.awaitReport();
    }
  }

  /**
   * Waits until {@code count} more messages have been acknowledged.
   *
   * @throws IllegalStateException if the run ends first
   */
  public void awaitAcknowledgements(long count) throws InterruptedException {
    awaitCount(CountMetric.ACKNOWLEDGED, count);
  }

  /** Waits for {@code count} more events; see {@link #awaitAcknowledgements}. */
  public void awaitCount(CountMetric metric, long count) throws InterruptedException {
    long expectedTotal = context.measurements().getTotalCount(metric) + count;
    while (context.measurements().getTotalCount(metric) < expectedTotal) {
      if (report.isDone()) {
        throw new IllegalStateException(
            "the run ended before "
                + count
                + " more "
                + metric
                + " events, with "
                + awaitReport().counts());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Declares that a broker group lacks a majority, which excuses late timers. Call it before the
   * fault, and close the result once the group has a leader again.
   */
  public Outage beginMajorityOutage() {
    return context.checker().beginMajorityOutage();
  }

  /** Waits for the end of the warm-up. */
  public void awaitMeasurement() throws InterruptedException {
    context.timeline().sleepUntil(0);
  }

  /** Marks the current time in the report and its plots. */
  public void recordEvent(String name) {
    context.recordEvent(name);
  }

  /** Returns what the report was built from. Call it once there is a report. */
  public RunRecord getRecord() {
    return runRecord.resultNow();
  }

  /**
   * Declares that queues may be split or moved; {@code queueCount} returns their current number.
   */
  public void expectLayoutChanges(LongSupplier queueCount) {
    context.checker().expectSplits();
    topics.setQueueCount(queueCount);
  }

  /** Returns the topics of the flows, without that of preloaded timers. */
  public List<String> listTopicNames() {
    return topics.getNames();
  }

  /** Returns the refused, unknown and unsent messages so far. */
  public long getFailedSendCount() {
    return CountMetric.FAILED_SENDS.stream().mapToLong(context.measurements()::getTotalCount).sum();
  }

  /** Returns the measurements of the last completed second. */
  public Optional<Progress> getLatestProgress() {
    return monitor.getLatestProgress();
  }

  public List<DriverProducer> listProducers() {
    return producers.listClients();
  }

  /** Moves the load to new producer clients, and closes the old ones. */
  public void replaceProducers() {
    producers.replaceClients();
  }

  public List<ConsumerGroupRunner> listConsumerGroups() {
    return List.copyOf(consumerGroups);
  }

  /** Ends the measured period now, and starts the drain. */
  public void stopSending() {
    context.timeline().endMeasurement();
  }

  /** Ends the run without a drain. Its report then has {@code reason} as an error. */
  public void abortRun(String reason) {
    abortReason.complete(reason);
  }

  /**
   * Waits for the end of the drain.
   *
   * @throws IllegalStateException if the report has errors
   */
  public BenchReport awaitReport() throws InterruptedException {
    BenchReport result = awaitReportWithErrors();
    if (!result.errors().isEmpty()) {
      throw new IllegalStateException("the run failed: " + String.join("; ", result.errors()));
    }
    return result;
  }

  /**
   * Waits for the report, even one with errors. An interrupt aborts the run, and becomes an error.
   */
  public BenchReport awaitReportOrAbort() throws InterruptedException {
    try {
      return awaitReportWithErrors();
    } catch (InterruptedException e) {
      abortRun("interrupted before the end of the drain, so missing messages are not reported");
      return awaitReportWithErrors();
    }
  }

  /** Waits for the report, even one with errors. */
  public BenchReport awaitReportWithErrors() throws InterruptedException {
    try {
      return report.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("the run's monitor failed: " + e.getCause(), e);
    }
  }

  /** Stops the clients, and deletes the run's topics, subscriptions and ledger. */
  @Override
  public synchronized void close() {
    abortRun("the run was closed before the end of its drain");
    closeResources(resources);
  }

  private void handleThreadFailure(Thread thread, Throwable failure) {
    if (abortReason.complete("a generator thread failed: " + failure)) {
      LOG.error("thread {} failed", thread, failure);
    }
  }

  private void produceReport(RunDescription description) {
    Measurements measurements = context.measurements();
    try {
      monitor.awaitDrain();
    } catch (InterruptedException e) {
      stopSending();
      measurements.recordRunError(abortReason.join());
    }
    monitor.loadOutages().forEach(measurements::recordRunError);
    RunOptions options = context.options();
    runRecord.complete(
        measurements.createRecord(
            description, options.shard, options.workload.thresholds(), context.checker()));
  }

  private static List<Scenario> createScenarios(
      RunContext context, BrokerDriver driver, String namePrefix, int groupCount) {
    RunOptions options = context.options();
    List<Scenario> scenarios = new ArrayList<>();
    TimerPreload preload = options.getTimerPreload(groupCount);
    if (preload != null) {
      scenarios.add(new PreloadScenario(context, driver, preload, namePrefix, groupCount));
    }
    Duration leadTime = options.workload.evictionLeadTime();
    if (leadTime != null) {
      List<Path> directories =
          options.evictionDirectories.isEmpty()
              ? driver.listLocalDataDirectories()
              : options.evictionDirectories;
      scenarios.add(new EvictionScenario(context, directories, leadTime));
    }
    if (driver.measureClockLeadMs().isPresent()) {
      scenarios.add(new ClockScenario(context.checker(), driver));
    }
    List<InetSocketAddress> remoteAddresses = driver.listRemoteAddresses();
    if (!remoteAddresses.isEmpty()) {
      scenarios.add(new RoundTripScenario(context, remoteAddresses));
    }
    return scenarios;
  }

  private static void awaitStart(RunContext context) throws InterruptedException, IOException {
    long nowMs = System.currentTimeMillis();
    long startAtMs = context.options().startAtMs.orElse(nowMs);
    if (startAtMs < nowMs) {
      throw new IOException(
          "the set-up ended "
              + (nowMs - startAtMs)
              + " ms after the start time "
              + Instant.ofEpochMilli(startAtMs));
    }
    context.timeline().scheduleStart(startAtMs);
    context.timeline().sleepUntil(context.timeline().getPreloadStartNanos());
  }

  private static RunContext createContext(
      RunOptions options,
      int groupCount,
      int runId,
      Thread.UncaughtExceptionHandler failureHandler) {
    List<String> groups =
        options.consumerGroups.stream().map(Workload.ConsumerGroupSpec::name).toList();
    BitSet replayingGroups = new BitSet();
    for (int index = 0; index < groups.size(); index++) {
      replayingGroups.set(index, !options.consumerGroups.get(index).offlinePeriods().isEmpty());
    }
    Timeline timeline =
        new Timeline(options.getPreloadTime(groupCount), options.warmUp, options.duration);
    return new RunContext(
        options,
        timeline,
        new Measurements(timeline, groups.size(), replayingGroups),
        new PromiseChecker(runId, groups),
        new AtomicBoolean(),
        failureHandler);
  }

  private static Ledger openLedger(
      Path directory, String namePrefix, Deque<AutoCloseable> resources) throws IOException {
    Path file = Files.createDirectories(directory).resolve(namePrefix + "ledger");
    resources.push(() -> Files.deleteIfExists(file));
    Ledger ledger = Ledger.open(file);
    resources.push(ledger);
    return ledger;
  }

  /** A failed clean-up must not hide the run's result, and an interrupted run still cleans up. */
  private static void closeResources(Deque<AutoCloseable> resources) {
    boolean interrupted = Thread.interrupted();
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        interrupted |= e instanceof InterruptedException;
        LOG.warn("clean-up failed, so topics named bench-* may remain: {}", e.toString());
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
