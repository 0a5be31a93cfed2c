package io.pomelo.bench.generator;

import io.pomelo.bench.report.CountMetric;
import java.time.Duration;

/**
 * Holds a closed-loop pacer back while the consumers lag, so that the measured rate is one that
 * they sustain too. Used by one thread.
 */
final class LagLimiter {
  // Small enough that deliveries come from the broker's memory, and large enough that a short
  // pause of a consumer does not idle the broker.
  private static final long MAX_LAG_COUNT = 200_000;
  private static final long MAX_LAG_BYTES = 64 << 20;

  /** Slow consumers get a lower limit, or the backlog would make their timers late. */
  private static final Duration MAX_LAG_TIME = Duration.ofMillis(500);

  /** Reading the lag takes a lock of every recording thread, so it is not read for each step. */
  private static final int CHECKS_PER_LIMIT = 128;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private final RunContext context;
  private final long maxLag;
  private final long stepsPerCheck;
  private long stepCount;

  LagLimiter(RunContext context) {
    this.context = context;
    this.maxLag = Math.min(MAX_LAG_COUNT, MAX_LAG_BYTES / context.options().getMeanBodyBytes());
    this.stepsPerCheck = Math.ceilDiv(maxLag, CHECKS_PER_LIMIT);
  }

  /** Waits until another step may start. Returns false at the end of the measured period. */
  boolean awaitCapacity() throws InterruptedException {
    boolean checksLag = stepCount++ % stepsPerCheck == 0;
    while (context.timeline().getNowNanos() < context.timeline().getEndNanos()) {
      if (!checksLag
          || (context.measurements().getLag() <= computeLimit()
              && !context.sendingSuspended().get())) {
        return true;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return false;
  }

  private double computeLimit() {
    double deliveredCount =
        (double) context.measurements().getTotalCount(CountMetric.DELIVERED)
            / context.options().consumerGroups.size();
    long elapsedNanos = context.timeline().getNowNanos() - context.timeline().getStartNanos();
    return Math.min(
        (double) maxLag, deliveredCount * MAX_LAG_TIME.toNanos() / Math.max(1, elapsedNanos));
  }
}
