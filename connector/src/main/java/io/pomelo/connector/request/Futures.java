package io.pomelo.connector.request;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Combines futures with fewer stages than the JDK, since each stage of a send costs a cache miss.
 */
public final class Futures {
  private Futures() {}

  /** Like {@code source.thenCompose(next)}, but adds no stage if {@code source} has succeeded. */
  public static <T, R> CompletableFuture<R> composeDirectly(
      CompletableFuture<T> source, Function<T, CompletableFuture<R>> next) {
    if (!source.isDone() || source.isCompletedExceptionally()) {
      return source.thenCompose(next);
    }
    try {
      return next.apply(source.join());
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Like {@link CompletableFuture#allOf}, but adds no stage for a single future. */
  public static CompletableFuture<?> awaitAll(List<? extends CompletableFuture<?>> futures) {
    return futures.size() == 1
        ? futures.getFirst()
        : CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
