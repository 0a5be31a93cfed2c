package io.pomelo.client.consumer;

import java.time.Duration;

/**
 * How failed handler calls are repeated.
 *
 * @param maxAttempts the number of failures that dead-letters a message, or {@link #UNLIMITED}
 */
record RetryPolicy(Duration initialDelay, Duration maxDelay, int maxAttempts) {
  static final int UNLIMITED = Integer.MAX_VALUE;

  /** Returns the delay that follows attempt number {@code attempt}, counted from 1. */
  Duration getDelayAfter(int attempt) {
    double delayMs = Math.scalb((double) initialDelay.toMillis(), attempt - 1);
    return Duration.ofMillis(Math.min((long) delayMs, maxDelay.toMillis()));
  }

  boolean isLastAttempt(int attempt) {
    return maxAttempts != UNLIMITED && attempt >= maxAttempts;
  }
}
