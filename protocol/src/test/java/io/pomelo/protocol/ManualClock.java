package io.pomelo.protocol;

import java.util.concurrent.TimeUnit;

/** A clock that moves only when a test advances it. */
public final class ManualClock implements Clock {
  private long wallOriginMs = 1_800_000_000_000L;
  private long monotonicNanos;

  @Override
  public long getWallTimeMs() {
    return wallOriginMs + TimeUnit.NANOSECONDS.toMillis(monotonicNanos);
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicNanos;
  }

  /** Advances both the wall clock and the monotonic clock. */
  public void advanceMs(long durationMs) {
    monotonicNanos += TimeUnit.MILLISECONDS.toNanos(durationMs);
  }

  /** Steps the wall clock alone; a negative {@code stepMs} moves it backward. */
  public void stepWallTimeMs(long stepMs) {
    wallOriginMs += stepMs;
  }
}
