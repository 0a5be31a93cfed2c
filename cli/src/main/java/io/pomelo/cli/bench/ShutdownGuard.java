package io.pomelo.cli.bench;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Turns SIGINT and SIGTERM into an interrupt of the thread that created it, and delays the JVM's
 * exit until it is closed. That thread's inner try-with-resources blocks thus still clean up.
 */
public final class ShutdownGuard implements AutoCloseable {
  private static final long CLEAN_UP_TIMEOUT_SECONDS = 120;

  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

  public ShutdownGuard() {
    Thread owner = Thread.currentThread();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> interruptAndAwaitClose(owner), "shutdown-guard"));
  }

  private void interruptAndAwaitClose(Thread owner) {
    if (!closed.isDone()) {
      owner.interrupt();
      closed.completeOnTimeout(false, CLEAN_UP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }
  }

  @Override
  public void close() {
    closed.complete(true);
  }
}
