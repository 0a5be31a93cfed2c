package io.pomelo.bench.generator;

import io.pomelo.bench.checker.OutageInterval;
import io.pomelo.bench.report.CountMetric;
import io.pomelo.bench.report.Progress;
import io.pomelo.bench.report.Timeline;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Reports a run's progress once a second, and decides when its drain is over. */
final class RunMonitor {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Allows 1 KiB of heap for each undelivered message, its key and the collector's headroom. */
  private static final long MAX_UNFINISHED_COUNT = Runtime.getRuntime().maxMemory() / 1024;

  private final RunContext context;
  private final ProducerFleet producers;
  private final LedgerDecider decider;
  private final List<ConsumerGroupRunner> consumerGroups;
  private final List<Scenario> scenarios;
  private final Set<OutageInterval> declaredOutages = new HashSet<>();

  private volatile Optional<Progress> latestProgress = Optional.empty();

  RunMonitor(
      RunContext context,
      ProducerFleet producers,
      LedgerDecider decider,
      List<ConsumerGroupRunner> consumerGroups,
      List<Scenario> scenarios) {
    this.scenarios = scenarios;
    this.context = context;
    this.producers = producers;
    this.decider = decider;
    this.consumerGroups = consumerGroups;
  }

  /** Returns when every message has been delivered, or has been reported as missing. */
  void awaitDrain() throws InterruptedException {
    Timeline timeline = context.timeline();
    while (producers.isSending()) {
      awaitProgress();
    }
    Duration timeout = context.options().drainTimeout;
    long dueByMs = System.currentTimeMillis() + timeout.toMillis();
    long lastActivityNanos = timeline.getNowNanos();
    while (context.checker().hasMissingDeliveries(dueByMs)
        || decider.hasUncheckedTransactions()
        || scenarios.stream().anyMatch(scenario -> scenario.isDraining(dueByMs))) {
      if (timeline.getNowNanos() - lastActivityNanos > timeout.toNanos()) {
        context.checker().reportMissingMessages();
        break;
      }
      // A backlog that is still shrinking is slow, not lost.
      if (awaitProgress().samples().getCount(CountMetric.DELIVERED) > 0
          || consumerGroups.stream().anyMatch(ConsumerGroupRunner::isOffline)
          || isInDeclaredOutage()) {
        lastActivityNanos = timeline.getNowNanos();
      }
    }
    scenarios.forEach(Scenario::finishChecks);
  }

  /** Any thread may call this. */
  Optional<Progress> getLatestProgress() {
    return latestProgress;
  }

  /** Declares the outage file's new intervals, and returns its errors. */
  List<String> loadOutages() {
    Path file = context.options().outageFile;
    if (file == null) {
      return List.of();
    }
    OutageFile content = OutageFile.readFile(file);
    for (OutageInterval interval : content.intervals()) {
      if (declaredOutages.add(interval)) {
        context.checker().declareOutage(interval);
      }
    }
    return content.errors();
  }

  private boolean isInDeclaredOutage() {
    long nowMs = System.currentTimeMillis();
    return declaredOutages.stream()
        .anyMatch(outage -> outage.startMs() <= nowMs && nowMs <= outage.endMs());
  }

  private Progress awaitProgress() throws InterruptedException {
    Timeline timeline = context.timeline();
    timeline.sleepUntil(
        (Math.floorDiv(timeline.getNowNanos(), INTERVAL_NANOS) + 1) * INTERVAL_NANOS);
    // A line may be partially written now, so only the errors of the last read count.
    var _ = loadOutages();
    Progress progress = context.measurements().collectSamples(context.checker().getViolations());
    context.options().progressListener.accept(progress);
    latestProgress = Optional.of(progress);
    decider.releaseConfirmedCommits();
    consumerGroups.forEach(ConsumerGroupRunner::replaceFailedMembers);
    limitMemory();
    return progress;
  }

  /**
   * A cluster that accepts sends and delivers nothing must end in a report, not in an
   * OutOfMemoryError.
   */
  private void limitMemory() {
    boolean exhausted = context.checker().getUnfinishedCount() > MAX_UNFINISHED_COUNT;
    context.sendingSuspended().set(exhausted);
    if (exhausted) {
      context
          .measurements()
          .recordSendError(
              "not sent, because more than "
                  + MAX_UNFINISHED_COUNT
                  + " messages are undelivered, which is the limit for this heap size (-Xmx)");
    }
  }
}
