package io.pomelo.simulation.kernel;

import io.pomelo.protocol.Clock;

/**
 * One machine's clocks. The monotonic one has an arbitrary origin, as {@link System#nanoTime} has.
 */
public final class HostClock implements Clock {
  private final Kernel kernel;
  private final long monotonicOriginNanos;
  private long offsetMs;

  public HostClock(Kernel kernel) {
    this.kernel = kernel;
    monotonicOriginNanos = kernel.getRandom().nextLong() >> 8;
  }

  /** Steps the wall clock; a negative {@code stepMs} moves it backward. */
  public void stepWallTime(long stepMs) {
    offsetMs += stepMs;
  }

  @Override
  public long getWallTimeMs() {
    return kernel.getWallTimeMs() + offsetMs;
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicOriginNanos + kernel.getTimeNanos();
  }
}
