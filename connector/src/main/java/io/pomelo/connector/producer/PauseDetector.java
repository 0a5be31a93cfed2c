package io.pomelo.connector.producer;

import io.pomelo.protocol.Clock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Notices that the process was suspended. Requests that it reads afterward may have waited in the
 * kernel for the whole pause. Thread-safe.
 */
public final class PauseDetector {
  /** The interval at which the node must call {@link #recordProgress}. */
  public static final Duration INTERVAL = Duration.ofMillis(250);

  /** The time for accepting the connections of a pause, and reading their requests. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Clock clock;
  private long lastProgressNanos;
  private long recoveryEndNanos;

  public PauseDetector(Clock clock) {
    this.clock = clock;
    lastProgressNanos = clock.getMonotonicNanos();
    recoveryEndNanos = lastProgressNanos;
  }

  public synchronized void recordProgress() {
    long nowNanos = clock.getMonotonicNanos();
    if (TimeUnit.NANOSECONDS.toMillis(nowNanos - lastProgressNanos) > SendAge.MAX_AGE_MS) {
      recoveryEndNanos = nowNanos + RECOVERY_NANOS;
    }
    lastProgressNanos = nowNanos;
  }

  public synchronized boolean isRecovering() {
    recordProgress();
    return lastProgressNanos - recoveryEndNanos < 0;
  }
}
