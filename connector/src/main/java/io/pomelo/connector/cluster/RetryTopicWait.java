package io.pomelo.connector.cluster;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the wait for a missing retry topic, which only the controller can create or confirm to be
 * missing. A consumer works without that topic, but fails to start after a timeout of its own.
 */
public final class RetryTopicWait {
  /** Half of the recommended timeout of a client's requests. */
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  private RetryTopicWait() {}

  /** Returns the result of {@code operation}, or of {@code fallback} if that fails or is slow. */
  public static <T> CompletableFuture<T> limitWait(
      Gateway gateway, CompletableFuture<T> operation, Supplier<T> fallback) {
    CompletableFuture<T> result = operation.exceptionally(_ -> fallback.get());
    if (!result.isDone()) {
      gateway.getRuntime().schedule(TIMEOUT, () -> result.complete(fallback.get()));
    }
    return result;
  }
}
