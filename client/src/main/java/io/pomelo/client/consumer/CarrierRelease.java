package io.pomelo.client.consumer;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Parks all busy workers of the process together, briefly and periodically, so that other virtual
 * threads run. Nothing preempts a virtual thread, and yielding is not enough: a carrier serves its
 * own queue, which holds further workers, until that is empty.
 */
final class CarrierRelease {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final AtomicLong PAUSE_END_NANOS = new AtomicLong(System.nanoTime());

  /** Saves a clock reading for each task. A lost update only skips one pause. */
  private static volatile boolean mayBePaused;

  private CarrierRelease() {}

  /** A worker calls this after each time slice of uninterrupted work. */
  static void beginPauseIfDue() {
    long endNanos = PAUSE_END_NANOS.get();
    long nowNanos = System.nanoTime();
    if (nowNanos - endNanos >= INTERVAL_NANOS
        && PAUSE_END_NANOS.compareAndSet(endNanos, nowNanos + PAUSE_NANOS)) {
      mayBePaused = true;
    }
  }

  /** A worker calls this before each task. */
  static void awaitPauseEnd() {
    while (mayBePaused) {
      long remainingNanos = PAUSE_END_NANOS.get() - System.nanoTime();
      if (remainingNanos > 0) {
        LockSupport.parkNanos(remainingNanos);
      } else {
        mayBePaused = false;
      }
    }
  }
}
