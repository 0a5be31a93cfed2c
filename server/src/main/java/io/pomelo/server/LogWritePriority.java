package io.pomelo.server;

import io.pomelo.raft.Replica;
import io.pomelo.server.environment.NodeEnvironment;
import io.pomelo.storage.PausableExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Gives a saturated disk to the broker's log. Acknowledgements and due timers wait for the log,
 * whereas indexes, checkpoints and witness files can be written later. Background I/O cannot
 * starve: it resumes for {@link #MAX_SHARED_WAIT_NANOS} whenever the log makes progress.
 */
final class LogWritePriority {
  /** Far above the write latency of a disk that keeps up. */
  private static final long MAX_SHARED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final PausableExecutor brokerBackground;
  private final PausableExecutor controllerBackground;
  private final NodeEnvironment environment;

  LogWritePriority(NodeEnvironment base) {
    brokerBackground = new PausableExecutor(base.brokerExecutors().background());
    controllerBackground = new PausableExecutor(base.controllerExecutors().background());
    environment =
        base.withExecutors(
            base.brokerExecutors().withBackground(brokerBackground),
            base.controllerExecutors().withBackground(controllerBackground));
  }

  /** Returns the environment whose background I/O this object pauses. */
  NodeEnvironment getEnvironment() {
    return environment;
  }

  void poll(Replica<?> broker) {
    setBackgroundPaused(broker.getDiskWaitNanos() > MAX_SHARED_WAIT_NANOS);
  }

  /** Lets the remaining tasks run, since they release files and buffers. */
  void close() {
    setBackgroundPaused(false);
  }

  private void setBackgroundPaused(boolean isPaused) {
    brokerBackground.setPaused(isPaused);
    controllerBackground.setPaused(isPaused);
  }
}
