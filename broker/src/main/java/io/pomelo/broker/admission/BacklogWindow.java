package io.pomelo.broker.admission;

/**
 * Limits the work that is admitted and not yet delivered to what the group delivers in {@link
 * #TARGET_DELAY_MS}. If the backlog's delay is d, everything admitted more than d ago is done.
 */
final class BacklogWindow {
  static final long TARGET_DELAY_MS = 150;

  private static final long RATE_PERIOD_MS = 500;

  private final long minCost;
  private final CounterHistory admittedCosts = new CounterHistory();
  private final CounterHistory servedCosts = new CounterHistory();
  private long maxAdmittedCost;

  BacklogWindow(long nowMs, long minCost) {
    this.minCost = minCost;
    admittedCosts.reset(nowMs, 0);
    servedCosts.reset(nowMs, 0);
    maxAdmittedCost = Long.MAX_VALUE;
  }

  /** {@code admittedCost} is the total of all batches so far, here and in {@link #hasCapacity}. */
  void updateLimit(long nowMs, long admittedCost, long backlogDelayMs) {
    admittedCosts.recordValue(nowMs, admittedCost);
    long servedCost = admittedCosts.getValue(backlogDelayMs);
    servedCosts.recordValue(nowMs, servedCost);
    maxAdmittedCost =
        backlogDelayMs == 0
            ? Long.MAX_VALUE
            : servedCost
                + Math.max(
                    minCost, servedCosts.computeMeanIncrease(TARGET_DELAY_MS, RATE_PERIOD_MS));
  }

  boolean hasCapacity(long admittedCost) {
    return admittedCost < maxAdmittedCost;
  }
}
