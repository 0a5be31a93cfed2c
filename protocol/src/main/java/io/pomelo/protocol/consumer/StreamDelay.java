package io.pomelo.protocol.consumer;

/**
 * The part of a stream's lag that is due to the broker. The <i>lag</i> is the age of the oldest
 * unsent message. The <i>delay</i> grows with it only while the consumer could have received more,
 * so a slow or stopped consumer has none, and neither has a replay that gains on the log.
 */
public final class StreamDelay {
  /** A stream whose consumer has caused more lag than this is replaying, and never has a delay. */
  private static final long MAX_CONSUMER_LAG_MS = 5000;

  /** Any other is expected to reduce that lag by this part of the time, given the credit. */
  private static final double CATCH_UP_SHARE = 0.1;

  /**
   * Weighs the time of a message that may be seconds late, so that live sends yield to a burst of
   * timers only as its deadline nears.
   */
  private static final double DEFERRED_WEIGHT = 0.125;

  /** The head of a backlog alternates between kinds of messages, so the weight is a mean. */
  private static final double WEIGHT_PERIOD_MS = 200;

  private long lagMs;
  private double brokerLagMs;
  private double weight = 1;

  public long getDelayMs() {
    return (long) (weight * brokerLagMs);
  }

  /** Unless {@code isLimitedByConsumer}, the consumer could have received more in the interval. */
  public void recordInterval(
      long elapsedMs, long newLagMs, boolean isDeferred, boolean isLimitedByConsumer) {
    if (isLimitedByConsumer || (double) newLagMs - brokerLagMs > MAX_CONSUMER_LAG_MS) {
      addBrokerLag((double) -elapsedMs, newLagMs);
      return;
    }
    double share = Math.min(1, (double) elapsedMs / WEIGHT_PERIOD_MS);
    weight += share * ((isDeferred ? DEFERRED_WEIGHT : 1) - weight);
    // A larger increase comes from an added queue with a backlog.
    long increaseMs = Math.min(newLagMs - lagMs, elapsedMs);
    addBrokerLag((double) increaseMs + CATCH_UP_SHARE * (double) elapsedMs, newLagMs);
  }

  private void addBrokerLag(double increaseMs, long newLagMs) {
    lagMs = newLagMs;
    brokerLagMs = Math.max(0, Math.min(brokerLagMs + increaseMs, (double) newLagMs));
  }
}
