package io.pomelo.client.consumer.pool;

import io.pomelo.client.consumer.options.Deadline;
import io.pomelo.client.runtime.VirtualThreads;
import io.pomelo.protocol.Clock;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a pool's busy virtual threads keep all others of the process from running. Nothing
 * preempts a virtual thread, so they would otherwise do so until their backlog is gone.
 */
final class StarvationProbe {
  private static final Duration MAX_WAIT = Duration.ofMillis(200);

  /** Not the pool's executor, which may block its caller or discard a task. */
  private static final Optional<ExecutorService> EXECUTOR = VirtualThreads.createExecutor();

  private final Deadline deadline;
  private CompletableFuture<Void> probe = CompletableFuture.completedFuture(null);
  private volatile boolean isStarving;

  StarvationProbe(Clock clock) {
    deadline = new Deadline(clock);
    deadline.setAfter(MAX_WAIT);
  }

  /** Returns whether the workers must end after their tasks. Any thread may call this. */
  boolean isStarving() {
    return isStarving;
  }

  /** {@code busyWorker} is any running worker if tasks wait, and otherwise null. */
  void poll(@Nullable HandlerWorker busyWorker) {
    if (busyWorker == null) {
      deadline.setAfter(MAX_WAIT);
    } else if (deadline.hasPassed() && probe.isDone()) {
      deadline.setAfter(MAX_WAIT);
      if (busyWorker.isVirtual() && EXECUTOR.isPresent()) {
        probe = CompletableFuture.runAsync(() -> {}, EXECUTOR.get());
      }
    }
    isStarving = deadline.hasPassed() && !probe.isDone();
  }
}
