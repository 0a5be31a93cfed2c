package io.pomelo.client.consumer;

import io.pomelo.protocol.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Detects that a pool's busy workers keep their executor from running anything else. Nothing
 * preempts a virtual thread, so they would otherwise stop all others of the process until their
 * backlog is gone.
 */
final class StarvationProbe {
  private static final Duration MAX_WAIT = Duration.ofMillis(200);

  private final Executor executor;
  private final Deadline deadline;
  private CompletableFuture<Void> probe = CompletableFuture.completedFuture(null);
  private volatile boolean isStarving;

  StarvationProbe(Executor executor, Clock clock) {
    this.executor = executor;
    deadline = new Deadline(clock);
    deadline.setAfter(MAX_WAIT);
  }

  /** Returns whether the workers must end after their tasks. Any thread may call this. */
  boolean isStarving() {
    return isStarving;
  }

  /** {@code isBusy} is whether workers are running and tasks wait for them. */
  void poll(boolean isBusy) {
    if (!isBusy) {
      deadline.setAfter(MAX_WAIT);
    } else if (deadline.hasPassed() && probe.isDone()) {
      deadline.setAfter(MAX_WAIT);
      submitProbe();
    }
    isStarving = deadline.hasPassed() && !probe.isDone();
  }

  private void submitProbe() {
    try {
      probe = CompletableFuture.runAsync(() -> {}, executor);
    } catch (RuntimeException | OutOfMemoryError e) {
      // The start of the next worker meets the same failure, and handles it.
    }
  }
}
