package io.pomelo.bench.chaos;

import java.util.concurrent.CompletableFuture;

/** Blocks threads while it is closed. It starts open. Thread-safe. */
final class Gate {
  private volatile CompletableFuture<Boolean> opening = CompletableFuture.completedFuture(true);

  synchronized void close() {
    if (opening.isDone()) {
      opening = new CompletableFuture<>();
    }
  }

  synchronized void open() {
    opening.complete(true);
  }

  /** Ignores interrupts. */
  void awaitOpen() {
    opening.join();
  }
}
