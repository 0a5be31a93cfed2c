package io.pomelo.bench.report;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The phases and windows of a run. All times in the generator are nanoseconds from the end of the
 * warm-up, on one monotonic clock, so warm-up times are negative.
 */
public final class Timeline {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final long startNanos;
  private volatile long originNanos;
  private volatile long endNanos;

  public Timeline(Duration warmUp, Duration duration) {
    this.originNanos = System.nanoTime() + warmUp.toNanos();
    this.startNanos = -warmUp.toNanos();
    this.endNanos = duration.toNanos();
  }

  /** Resets the current time to the start of the warm-up. */
  public void startWarmUp() {
    originNanos = System.nanoTime() - startNanos;
  }

  /**
   * Shortens the measured period so that it ends at the next millisecond, or after its first one.
   */
  public synchronized void endMeasurement() {
    long nextMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, getNowNanos())) + 1;
    endNanos = Math.min(endNanos, TimeUnit.MILLISECONDS.toNanos(nextMillis));
  }

  public long getNowNanos() {
    return System.nanoTime() - originNanos;
  }

  /** Returns the end of the warm-up in Unix milliseconds. */
  public long getOriginMs() {
    return System.currentTimeMillis() - TimeUnit.NANOSECONDS.toMillis(getNowNanos());
  }

  /** Returns the start of the warm-up. */
  public long getStartNanos() {
    return startNanos;
  }

  /** Returns the end of the measured period, where the drain starts. */
  public long getEndNanos() {
    return endNanos;
  }

  /** Returns the current time, which is at least {@code timeNanos}. */
  public long sleepUntil(long timeNanos) throws InterruptedException {
    while (!Thread.interrupted()) {
      long nowNanos = getNowNanos();
      if (nowNanos >= timeNanos) {
        return nowNanos;
      }
      LockSupport.parkNanos(timeNanos - nowNanos);
    }
    throw new InterruptedException();
  }

  Progress.Phase getPhase(long timeNanos) {
    if (timeNanos < 0) {
      return Progress.Phase.WARM_UP;
    }
    return timeNanos < endNanos ? Progress.Phase.MEASURE : Progress.Phase.DRAIN;
  }

  int getWindowCount() {
    return (int) Math.ceilDiv(endNanos, WINDOW_NANOS);
  }

  /** Returns the index of the window that contains the time, or -1 if it is not measured. */
  int getWindowIndex(long timeNanos) {
    return timeNanos < 0 || timeNanos >= endNanos ? -1 : (int) (timeNanos / WINDOW_NANOS);
  }

  /**
   * Returns the start of a window; an index of {@link #getWindowCount} gives the end of the last.
   */
  double getWindowStartSeconds(int windowIndex) {
    return Math.min(endNanos, windowIndex * WINDOW_NANOS) / 1e9;
  }
}
