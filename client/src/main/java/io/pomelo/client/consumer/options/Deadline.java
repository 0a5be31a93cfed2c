package io.pomelo.client.consumer.options;

import io.pomelo.protocol.Clock;
import java.time.Duration;

/** A point on the monotonic clock, initially the present. Any thread may read it. */
public final class Deadline {
  private final Clock clock;
  private volatile long deadlineNanos;

  public Deadline(Clock clock) {
    this.clock = clock;
    this.deadlineNanos = clock.getMonotonicNanos();
  }

  public void setAfter(Duration delay) {
    setAt(clock.getMonotonicNanos() + delay.toNanos());
  }

  public void setAt(long timeNanos) {
    deadlineNanos = timeNanos;
  }

  public boolean hasPassed() {
    return hasPassed(clock.getMonotonicNanos());
  }

  public boolean hasPassed(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }
}
