package io.pomelo.bench.chaos;

import io.pomelo.protocol.Units;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waits for the steps of a recovery, all under one timeout. */
final class Waiting {
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Waiting() {}

  /**
   * Throws {@link IllegalStateException} with {@code description} if {@code condition} stays false.
   */
  static void waitUntil(BooleanSupplier condition, Supplier<String> description)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new IllegalStateException(
            "timed out after "
                + Units.formatDuration(TIMEOUT)
                + " waiting for "
                + description.get());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
