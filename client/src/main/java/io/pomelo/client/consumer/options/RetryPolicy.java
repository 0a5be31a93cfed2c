package io.pomelo.client.consumer.options;

import java.time.Duration;

/**
 * How failed handler calls are repeated.
 *
 * @param maxAttempts the number of failures that dead-letters a message, or {@link #UNLIMITED}
 */
public record RetryPolicy(Duration initialDelay, Duration maxDelay, int maxAttempts) {
  public static final int UNLIMITED = Integer.MAX_VALUE;
  public static final Duration DEFAULT_INITIAL_DELAY = Duration.ofMillis(100);
  public static final Duration DEFAULT_ORDERED_MAX_DELAY = Duration.ofSeconds(30);

  /** Longer, because each retry of an unordered consumer stores another copy of the message. */
  public static final Duration DEFAULT_UNORDERED_MAX_DELAY = Duration.ofMinutes(5);

  /** Outlasts an outage of a database that is repaired within a working shift. */
  private static final Duration DEFAULT_RETRY_PERIOD = Duration.ofHours(6);

  /** Returns the policy that dead-letters a message once its delays total the default period. */
  public static RetryPolicy forDefaultPeriod(Duration initialDelay, Duration maxDelay) {
    RetryPolicy unlimited = new RetryPolicy(initialDelay, maxDelay, UNLIMITED);
    long maxDelayMs = maxDelay.toMillis();
    long remainingMs = DEFAULT_RETRY_PERIOD.toMillis();
    int attempt = 1;
    while (remainingMs > 0 && unlimited.getDelayAfter(attempt).toMillis() < maxDelayMs) {
      remainingMs -= unlimited.getDelayAfter(attempt++).toMillis();
    }
    long maxDelayCount = (Math.max(0, remainingMs) + maxDelayMs - 1) / maxDelayMs;
    return new RetryPolicy(initialDelay, maxDelay, attempt + (int) maxDelayCount);
  }

  /** Returns the delay that follows attempt number {@code attempt}, counted from 1. */
  public Duration getDelayAfter(int attempt) {
    double delayMs = Math.scalb((double) initialDelay.toMillis(), attempt - 1);
    return Duration.ofMillis(Math.min((long) delayMs, maxDelay.toMillis()));
  }

  public boolean isLastAttempt(int attempt) {
    return maxAttempts != UNLIMITED && attempt >= maxAttempts;
  }
}
