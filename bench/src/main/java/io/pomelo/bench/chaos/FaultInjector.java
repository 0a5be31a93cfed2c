package io.pomelo.bench.chaos;

import io.pomelo.bench.chaos.BackgroundTasks.Task;
import io.pomelo.bench.chaos.FaultSequence.PlannedFault;
import io.pomelo.bench.generator.BenchRun;
import io.pomelo.bench.generator.ConsumerGroupRunner;
import io.pomelo.bench.report.LatencyMetric;
import io.pomelo.bench.report.Progress;
import io.pomelo.bench.workload.FaultSchedule;
import io.pomelo.bench.workload.FaultSchedule.FaultStep;
import io.pomelo.protocol.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Injects one fault after another into a running workload, and requires a full recovery after each.
 */
final class FaultInjector implements AutoCloseable {
  /** No send that starts in this period after the last recovery may fail. */
  private static final Duration FINAL_PERIOD = Duration.ofSeconds(2);

  /** A higher median latency means that the generator or the consumers still have a backlog. */
  private static final long CAUGHT_UP_LATENCY_MS = 1_000;

  private final ChaosCluster cluster;
  private final ClusterProbe probe;
  private final BenchRun run;
  private final DisruptionMeter meter;
  private final Consumer<String> eventListener;
  private final BackgroundTasks tasks = new BackgroundTasks();
  private final NodeFaults nodeFaults;
  private final ClientFaults clientFaults;
  private final List<InjectedFault> faults = new ArrayList<>();

  private OptionalLong finalPeriodStartNanos = OptionalLong.empty();

  /** Created for the first growth operation, since it makes the checker expect splits. */
  private @Nullable GrowthSteps growthSteps;

  FaultInjector(
      ChaosCluster cluster,
      ChaosDriver driver,
      BenchRun run,
      DisruptionMeter meter,
      Consumer<String> eventListener) {
    this.cluster = cluster;
    this.probe = cluster.probe;
    this.run = run;
    this.meter = meter;
    this.eventListener = eventListener;
    this.nodeFaults = new NodeFaults(cluster, run, tasks);
    this.clientFaults = new ClientFaults(driver, run, tasks);
  }

  /**
   * Starts faults until {@code duration} has passed, and returns after the final period.
   *
   * @throws IllegalStateException if the system does not recover
   */
  void injectFaults(FaultSchedule schedule, long seed, Duration duration)
      throws IOException, InterruptedException {
    FaultSequence sequence = new FaultSequence(schedule, seed);
    awaitRecovery();
    long startNanos = System.nanoTime();
    do {
      faults.add(injectFault(sequence.drawFault(), schedule.gap()));
    } while (System.nanoTime() - startNanos < duration.toNanos() && !sequence.isExhausted());
    finalPeriodStartNanos = OptionalLong.of(System.nanoTime());
    Thread.sleep(FINAL_PERIOD);
    awaitRecovery();
  }

  /** Call it after the drain. */
  List<ChaosReport.FaultReport> measureFaults() {
    return faults.stream().map(meter::measureFault).toList();
  }

  /**
   * Returns whether a send that started after the last recovery has failed. Call it after the
   * drain.
   */
  boolean hasFailedSendAfterFaults() {
    return finalPeriodStartNanos.isPresent()
        && meter.failedSends.findCompletionAfter(finalPeriodStartNanos.getAsLong()).isPresent();
  }

  @Override
  public void close() {
    tasks.close();
    if (growthSteps != null) {
      growthSteps.close();
    }
  }

  private InjectedFault injectFault(PlannedFault planned, Duration gap)
      throws IOException, InterruptedException {
    String name = planned.step().formatName();
    List<PreparedFault> parts = prepareParts(planned.step(), new SplittableRandom(planned.seed()));
    String targets =
        parts.stream().map(PreparedFault::targets).collect(Collectors.joining(" and "));
    long initialTerms = probe.sumTerms();
    long initialFailedSends = run.getFailedSendCount();
    eventListener.accept(
        "fault "
            + (faults.size() + 1)
            + ": "
            + name
            + " ("
            + targets
            + ") for "
            + Units.formatDuration(planned.duration()));

    run.recordEvent(name);
    long startedAtMs = System.currentTimeMillis();
    long startNanos = System.nanoTime();
    List<Task> endTasks = new ArrayList<>();
    for (PreparedFault part : parts) {
      endTasks.add(part.starter().startFault());
    }
    long effectiveNanos = System.nanoTime();
    Thread.sleep(planned.duration());

    long endNanos = System.nanoTime();
    // The parts end concurrently, because any of them may wait for another.
    endTasks.stream().skip(1).forEach(tasks::startTask);
    endTasks.getFirst().run();
    awaitRecovery();
    long recoveredNanos = System.nanoTime();
    run.recordEvent("recovered");
    eventListener.accept(
        "recovered from "
            + name
            + ", "
            + TimeUnit.NANOSECONDS.toMillis(recoveredNanos - endNanos)
            + " ms after its end");
    Optional<Progress> progressAtRecovery = run.getLatestProgress();
    Thread.sleep(gap);
    Waiting.waitUntil(
        () -> !run.getLatestProgress().equals(progressAtRecovery) && hasCaughtUp(),
        () ->
            "the median send and delivery latencies to fall below "
                + CAUGHT_UP_LATENCY_MS
                + " ms; the rate may be too high for this machine");
    // Calls at the very end of the gap may be interrupted by the next fault.
    long observedUntilNanos = System.nanoTime() - gap.toNanos() / 4;
    return new InjectedFault(
        name,
        targets,
        startedAtMs,
        startNanos,
        effectiveNanos,
        endNanos,
        recoveredNanos,
        observedUntilNanos,
        probe.sumTerms() - initialTerms,
        run.getFailedSendCount() - initialFailedSends);
  }

  private List<PreparedFault> prepareParts(FaultStep step, RandomGenerator random)
      throws IOException, InterruptedException {
    List<PreparedFault> parts = new ArrayList<>();
    if (step.growth() != null) {
      if (growthSteps == null) {
        growthSteps = new GrowthSteps(cluster, run);
      }
      parts.add(growthSteps.prepareOperation(step.growth(), random));
    }
    parts.add(
        step.kind().isClientFault()
            ? clientFaults.prepareFault(step.kind(), random)
            : nodeFaults.prepareFault(step, random));
    if (step.concurrentKind() != null) {
      parts.add(clientFaults.prepareFault(step.concurrentKind(), random));
    }
    return parts;
  }

  private boolean hasCaughtUp() {
    return run.getLatestProgress().stream()
        .flatMap(
            progress ->
                Stream.of(LatencyMetric.SEND_ACK, LatencyMetric.DELIVERY)
                    .map(progress.samples()::getPercentiles))
        .allMatch(latency -> latency.p50() < CAUGHT_UP_LATENCY_MS);
  }

  private void awaitRecovery() throws InterruptedException {
    tasks.awaitTasks();
    probe.awaitRecovery();
    for (ConsumerGroupRunner group : run.listConsumerGroups()) {
      group.awaitAssignment();
    }
    long startNanos = System.nanoTime();
    Waiting.waitUntil(
        () -> meter.acknowledgedSends.findCompletionAfter(startNanos).isPresent(),
        () -> "the acknowledgement of a new send");
  }
}
