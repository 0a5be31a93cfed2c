package io.pomelo.server.support;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for a condition that has no notification. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(5);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. Ignores interrupts. */
  public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(INTERVAL.toNanos());
    }
    return true;
  }
}
