package io.pomelo.raft;

import io.pomelo.protocol.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Measures the time during which this replica was running. Failure detection uses it, because
 * silence during the replica's own pause says nothing about its peers: their messages are probably
 * waiting in a socket.
 */
final class ActiveClock {
  private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Clock clock;
  private long lastTickNanos;
  private long activeNanos;

  ActiveClock(Clock clock) {
    this.clock = clock;
    this.lastTickNanos = clock.getMonotonicNanos();
  }

  /** Adds the time since the previous call, of which at most 100 ms counts. */
  void advanceTime() {
    long nowNanos = clock.getMonotonicNanos();
    activeNanos += Math.min(nowNanos - lastTickNanos, MAX_STEP_NANOS);
    lastTickNanos = nowNanos;
  }

  long getTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(activeNanos);
  }
}
