package io.pomelo.server.support;

import io.pomelo.protocol.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Repeats a step of an operation that an election or a restart can interrupt. */
public final class Retries {
  private static final Duration INTERVAL = Duration.ofMillis(100);

  /** One attempt, which throws to be repeated. */
  @FunctionalInterface
  public interface Step {
    void run() throws IOException;
  }

  private Retries() {}

  /** Returns once {@code step} has succeeded, or throws its last failure after {@code timeout}. */
  public static void runWithRetries(Duration timeout, Step step) throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        step.run();
        return;
      } catch (IOException e) {
        if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0) {
          throw new IOException(
              "timed out after " + Units.formatDuration(timeout) + ": " + e.getMessage(), e);
        }
      }
      LockSupport.parkNanos(INTERVAL.toNanos());
    }
  }
}
