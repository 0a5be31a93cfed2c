package io.pomelo.client.consumer;

import io.pomelo.protocol.Clock;
import java.time.Duration;

/** A point on the monotonic clock, initially the present. Any thread may read it. */
final class Deadline {
  private final Clock clock;
  private volatile long deadlineNanos;

  Deadline(Clock clock) {
    this.clock = clock;
    this.deadlineNanos = clock.getMonotonicNanos();
  }

  void setAfter(Duration delay) {
    setAt(clock.getMonotonicNanos() + delay.toNanos());
  }

  void setAt(long timeNanos) {
    deadlineNanos = timeNanos;
  }

  boolean hasPassed() {
    return hasPassed(clock.getMonotonicNanos());
  }

  boolean hasPassed(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }
}
