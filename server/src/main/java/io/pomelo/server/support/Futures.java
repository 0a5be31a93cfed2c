package io.pomelo.server.support;

import io.pomelo.protocol.Units;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Blocking waits for asynchronous operations. */
public final class Futures {
  private Futures() {}

  /**
   * Rethrows an unchecked failure as it is. {@code operation} is named in the timeout's message.
   */
  public static <T> T awaitResult(CompletableFuture<T> result, Duration timeout, String operation)
      throws IOException {
    try {
      return result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IOException(e);
    } catch (TimeoutException e) {
      throw new IOException(operation + " did not finish in " + Units.formatDuration(timeout), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during " + operation);
    }
  }
}
