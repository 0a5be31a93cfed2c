package io.pomelo.raft.state;

import io.pomelo.protocol.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Measures the time during which this replica was running. Failure detection uses it, because
 * silence during the replica's own pause says nothing about its peers: their messages are probably
 * waiting in a socket.
 */
public final class ActiveClock {
  private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Clock clock;
  private long lastTickNanos;
  private long activeNanos;

  public ActiveClock(Clock clock) {
    this.clock = clock;
    this.lastTickNanos = clock.getMonotonicNanos();
  }

  /** Adds the time since the previous call, of which at most 100 ms counts. */
  public void advanceTime() {
    long nowNanos = clock.getMonotonicNanos();
    activeNanos += Math.min(nowNanos - lastTickNanos, MAX_STEP_NANOS);
    lastTickNanos = nowNanos;
  }

  public long getTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(activeNanos);
  }
}
