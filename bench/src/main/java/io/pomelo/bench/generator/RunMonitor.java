package io.pomelo.bench.generator;

import io.pomelo.bench.report.CountMetric;
import io.pomelo.bench.report.Progress;
import io.pomelo.bench.report.Timeline;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Reports a run's progress once a second, and decides when its drain is over. */
final class RunMonitor {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RunContext context;
  private final ProducerFleet producers;
  private final TransactionDecider decider;
  private final List<ConsumerGroupRunner> consumerGroups;

  RunMonitor(
      RunContext context,
      ProducerFleet producers,
      TransactionDecider decider,
      List<ConsumerGroupRunner> consumerGroups) {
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
    while (context.checker().hasMissingDeliveries(dueByMs) || decider.hasUncheckedTransactions()) {
      if (timeline.getNowNanos() - lastActivityNanos > timeout.toNanos()) {
        context.checker().reportMissingMessages();
        return;
      }
      // A backlog that is still shrinking is slow, not lost.
      if (awaitProgress().samples().getCount(CountMetric.DELIVERED) > 0
          || consumerGroups.stream().anyMatch(ConsumerGroupRunner::isOffline)) {
        lastActivityNanos = timeline.getNowNanos();
      }
    }
  }

  private Progress awaitProgress() throws InterruptedException {
    Timeline timeline = context.timeline();
    timeline.sleepUntil(
        (Math.floorDiv(timeline.getNowNanos(), INTERVAL_NANOS) + 1) * INTERVAL_NANOS);
    Progress progress =
        context.measurements().collectSamples(context.checker().getViolations().getTotalCount());
    context.options().progressListener.accept(progress);
    decider.releaseConfirmedCommits();
    consumerGroups.forEach(ConsumerGroupRunner::throwIfMemberFailed);
    return progress;
  }
}
