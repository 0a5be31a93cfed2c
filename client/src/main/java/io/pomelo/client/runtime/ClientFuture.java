package io.pomelo.client.runtime;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A future that the event loop completes. Waiting for it, or for a dependent stage, on the event
 * loop would deadlock, and throws {@link IllegalStateException} instead.
 */
public class ClientFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  private final ClientRuntime runtime;

  public ClientFuture(ClientRuntime runtime) {
    this.runtime = runtime;
  }

  /**
   * Implements a blocking method: starts {@code operation} unless the caller is the event loop,
   * waits for it, and throws its failure unwrapped. An interrupt is kept, but does not end the
   * wait.
   */
  public static <T extends @Nullable Object> T runBlocking(
      ClientRuntime runtime, Supplier<CompletableFuture<T>> operation) {
    checkMayBlock(runtime);
    try {
      return operation.get().join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Returns a future that succeeds once all of {@code futures} have succeeded or failed. */
  public static CompletableFuture<Void> afterAll(
      ClientRuntime runtime, Collection<? extends CompletableFuture<?>> futures) {
    CompletableFuture<Void> result = new ClientFuture<>(runtime);
    var unused =
        allOf(futures.toArray(new CompletableFuture<?>[0]))
            .handle((value, failure) -> result.complete(null));
    return result;
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> newIncompleteFuture() {
    return new ClientFuture<>(runtime);
  }

  @Override
  public T join() {
    checkMayWait();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    checkMayWait();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkMayWait();
    return super.get(timeout, unit);
  }

  private void checkMayWait() {
    if (!isDone()) {
      checkMayBlock(runtime);
    }
  }

  private static void checkMayBlock(ClientRuntime runtime) {
    if (runtime.isEventLoopThread()) {
      throw new IllegalStateException(
          "a blocking call in a callback would deadlock the client's event loop; use the Async variant of the call, or attach the callback with an Async method of CompletableFuture");
    }
  }
}
