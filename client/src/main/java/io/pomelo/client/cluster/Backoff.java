package io.pomelo.client.cluster;

import io.pomelo.client.runtime.ClientRuntime;
import java.time.Duration;

/**
 * The randomized wait between failed attempts. It grows slowly, so that it adds about a quarter to
 * a short outage, and at most a second to a long one.
 */
final class Backoff {
  private static final long INITIAL_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final ClientRuntime runtime;
  private long delayNanos = INITIAL_DELAY_NANOS;
  private long nextAttemptNanos;

  Backoff(ClientRuntime runtime) {
    this.runtime = runtime;
    reset();
  }

  /** Concurrent attempts count as one: a failure during the wait does not extend it. */
  void recordFailure() {
    if (getRemainingDelay().isZero()) {
      nextAttemptNanos =
          runtime.getClock().getMonotonicNanos()
              + runtime.getRandom().nextLong(delayNanos / 2, delayNanos);
      delayNanos = Math.min(MAX_DELAY_NANOS, delayNanos / 3 * 4);
    }
  }

  void reset() {
    delayNanos = INITIAL_DELAY_NANOS;
    nextAttemptNanos = runtime.getClock().getMonotonicNanos();
  }

  Duration getRemainingDelay() {
    return Duration.ofNanos(Math.max(0, nextAttemptNanos - runtime.getClock().getMonotonicNanos()));
  }
}
