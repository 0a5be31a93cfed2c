package io.pomelo.client.consumer.context;

import io.pomelo.protocol.Clock;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * When a consumer started, which is what "the latest" means in every broker group, however late it
 * is reached. Brokers get it as an age, because the client's wall clock may be wrong.
 */
public final class StartTime {
  private final Clock clock;
  private final long callNanos;
  private OptionalLong returnNanos = OptionalLong.empty();
  private String delayCause = "no broker group of its topics has a reachable majority";

  public StartTime(Clock clock) {
    this.clock = clock;
    callNanos = clock.getMonotonicNanos();
  }

  public void recordReturn() {
    returnNanos = OptionalLong.of(clock.getMonotonicNanos());
  }

  public void setDelayCause(String cause) {
    delayCause = cause;
  }

  /** Returns why the start has not returned yet. */
  public String getDelayCause() {
    return delayCause;
  }

  public boolean hasReturned() {
    return returnNanos.isPresent();
  }

  public long getMsSinceCall() {
    return getMsSince(callNanos);
  }

  /** Returns 0 until the start has returned. */
  public long getMsSinceReturn() {
    return returnNanos.isPresent() ? getMsSince(returnNanos.getAsLong()) : 0;
  }

  private long getMsSince(long timeNanos) {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - timeNanos) + 1;
  }
}
