package io.pomelo.client.inspection;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Repeats an asynchronous step without a chain of futures, whose depth would grow with each step.
 */
public final class AsyncLoop {
  private AsyncLoop() {}

  /** Runs {@code step} again each time its result is true. */
  public static CompletableFuture<Void> repeatStep(Supplier<CompletableFuture<Boolean>> step) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    runSteps(step, completion);
    return completion;
  }

  private static void runSteps(
      Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> completion) {
    CompletableFuture<Boolean> result;
    try {
      do {
        result = step.get();
      } while (result.getNow(false));
    } catch (RuntimeException e) {
      completion.completeExceptionally(e);
      return;
    }
    var unused =
        result.whenComplete(
            (continues, failure) -> {
              if (failure != null) {
                completion.completeExceptionally(failure);
              } else if (continues) {
                runSteps(step, completion);
              } else {
                completion.complete(null);
              }
            });
  }
}
