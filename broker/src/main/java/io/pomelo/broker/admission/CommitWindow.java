package io.pomelo.broker.admission;

/**
 * Limits the work that is admitted and not yet acknowledged. The log is a FIFO, so whatever queues
 * in it delays every client's sends, decisions and leases.
 *
 * <p>The limit is the recent throughput times a target latency. The target follows the <i>base
 * latency</i>, that of a batch with little ahead of it, so that slow disks or distant replicas do
 * not reduce the throughput. Under overload no such batch occurs by itself, and a periodic
 * <i>probe</i> drains the window to measure one.
 */
final class CommitWindow {
  private static final long QUEUEING_MS = 25;
  private static final long MAX_BASE_LATENCY_MS = 1000;
  private static final long MIN_RATE_PERIOD_MS = 500;
  private static final int PROBE_LIMIT_DIVISOR = 4;

  // A probe costs up to one base latency of throughput. The interval counts congested time only.
  private static final int LATENCIES_PER_PROBE = 10;
  private static final long MIN_PROBE_INTERVAL_MS = 500;
  private static final long MAX_PROBE_INTERVAL_MS = 2000;

  private final long minCost;
  private final CounterHistory appliedCosts = new CounterHistory();
  private long admittedCost;
  private long appliedCost;
  private long limitCost;
  private long baseLatencyMs;
  private long updateMs;
  private long congestedMs;
  private boolean isProbing;
  private long previousProbeLatencyMs;

  // One batch at a time is timed. It is applied when appliedCost reaches timedEndCost.
  private boolean isTiming;
  private long timedEndCost;
  private long timedStartMs;

  CommitWindow(long nowMs, long minCost) {
    this.minCost = minCost;
    appliedCosts.reset(nowMs, 0);
    limitCost = minCost;
    updateMs = nowMs;
  }

  /** Returns the total cost of all admitted batches. */
  long getAdmittedCost() {
    return admittedCost;
  }

  /** Returns the cost that the group has recently applied in one second. */
  long computeCostPerSecond() {
    return appliedCosts.computeMeanIncrease(1000, MIN_RATE_PERIOD_MS);
  }

  boolean hasCapacity() {
    return admittedCost - appliedCost < limitCost;
  }

  /** {@code isCongested} says whether batches have waited since the previous call. */
  void updateLimit(long nowMs, boolean isCongested) {
    congestedMs += isCongested ? nowMs - updateMs : 0;
    updateMs = nowMs;
    if (!isProbing
        && congestedMs
            >= Math.clamp(
                LATENCIES_PER_PROBE * baseLatencyMs,
                MIN_PROBE_INTERVAL_MS,
                MAX_PROBE_INTERVAL_MS)) {
      isProbing = true;
      isTiming = false;
    }
    appliedCosts.recordValue(nowMs, appliedCost);
    long targetMs = baseLatencyMs * 5 / 4 + QUEUEING_MS;
    long periodMs = Math.max(MIN_RATE_PERIOD_MS, targetMs);
    limitCost = Math.max(minCost, appliedCosts.computeMeanIncrease(targetMs, periodMs));
    if (isProbing && !isTiming) {
      limitCost /= PROBE_LIMIT_DIVISOR;
    }
  }

  void recordAdmission(long nowMs, long cost) {
    if (!isTiming && hasCapacity()) {
      isTiming = true;
      timedEndCost = admittedCost + cost;
      timedStartMs = nowMs;
    }
    admittedCost += cost;
  }

  void recordApply(long nowMs, long cost) {
    appliedCost += cost;
    if (!isTiming || appliedCost < timedEndCost) {
      return;
    }
    isTiming = false;
    long latencyMs = Math.min(nowMs - timedStartMs, MAX_BASE_LATENCY_MS);
    if (isProbing) {
      // One probe may have met a stall, so it takes two to raise the estimate.
      baseLatencyMs = Math.min(latencyMs, previousProbeLatencyMs);
      previousProbeLatencyMs = latencyMs;
      isProbing = false;
      congestedMs = 0;
    } else {
      baseLatencyMs = Math.min(baseLatencyMs, latencyMs);
    }
  }
}
