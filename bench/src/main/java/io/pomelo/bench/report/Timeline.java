package io.pomelo.bench.report;

import io.pomelo.bench.thread.Carrier;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * The phases of a run. All times in the generator are nanoseconds from the end of the warm-up, on
 * one monotonic clock, so the times of the preload and the warm-up are negative.
 */
public final class Timeline {
  static final long SECOND_NANOS = 1_000_000_000;
  static final int NOT_MEASURED = -1;

  private final long preloadStartNanos;
  private final long startNanos;
  private volatile long originNanos;
  private volatile long originMs;
  private volatile long endNanos;

  public Timeline(Duration preloadTime, Duration warmUp, Duration duration) {
    this.preloadStartNanos = -preloadTime.plus(warmUp).toNanos();
    this.startNanos = -warmUp.toNanos();
    this.endNanos = duration.toNanos();
    scheduleStart(System.currentTimeMillis());
  }

  /** Makes the first phase start at {@code startAtMs}, in Unix milliseconds. */
  public void scheduleStart(long startAtMs) {
    originMs = startAtMs - TimeUnit.NANOSECONDS.toMillis(preloadStartNanos);
    Instant now = Instant.now();
    originNanos =
        System.nanoTime() + Duration.between(now, Instant.ofEpochMilli(originMs)).toNanos();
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
    return originMs;
  }

  /** Converts Unix milliseconds to a time of this run. */
  public long toNanos(long unixMs) {
    return TimeUnit.MILLISECONDS.toNanos(unixMs - originMs);
  }

  /** Returns the start of the first phase. Without a preload, that is the warm-up. */
  public long getPreloadStartNanos() {
    return preloadStartNanos;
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
      Carrier.sleepNanos(timeNanos - nowNanos);
    }
    throw new InterruptedException();
  }

  Progress.Phase getPhase(long timeNanos) {
    if (timeNanos < 0) {
      return timeNanos < startNanos ? Progress.Phase.PRELOAD : Progress.Phase.WARM_UP;
    }
    return timeNanos < endNanos ? Progress.Phase.MEASURE : Progress.Phase.DRAIN;
  }

  /** Returns the index of the measured second that contains the time, or {@link #NOT_MEASURED}. */
  int getSecondIndex(long timeNanos) {
    return timeNanos < 0 || timeNanos >= endNanos ? NOT_MEASURED : (int) (timeNanos / SECOND_NANOS);
  }
}
