package io.pomelo.client.runtime;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Repeats a task on the event loop while it has work, so that an idle client does not wake up. */
public final class PeriodicTask {
  /** A run that is this late shows that the process was paused. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Lets the event loop read the responses that arrived during a pause, before they time out. */
  private static final Duration DELAY_AFTER_PAUSE = Duration.ofMillis(20);

  /** Connecting and getting a response take several passes of the event loop. */
  private static final int PASSES_PER_RESPONSE = 10;

  private final ClientRuntime runtime;
  private final Duration interval;
  private final BooleanSupplier task;
  private boolean scheduled;
  private long dueNanos;

  /** The highest recent lateness of a run. */
  private long lagNanos;

  /** {@code task} returns whether it must run again. */
  public PeriodicTask(ClientRuntime runtime, Duration interval, BooleanSupplier task) {
    this.runtime = runtime;
    this.interval = interval;
    this.task = task;
  }

  /** Makes the task run within one interval. */
  public void ensureScheduled() {
    if (!scheduled) {
      scheduled = true;
      dueNanos = runtime.getClock().getMonotonicNanos() + interval.toNanos();
      runtime.schedule(interval, this::runOrDeferTask);
    }
  }

  /**
   * Returns how much of a node's silence this client's own event loop may have caused. Failure
   * detection adds it, or an overloaded process would answer its lag with ever more connections.
   */
  public long getLagAllowanceNanos() {
    return PASSES_PER_RESPONSE * lagNanos;
  }

  private void runOrDeferTask() {
    long latenessNanos = runtime.getClock().getMonotonicNanos() - dueNanos;
    lagNanos = Math.max(Math.min(latenessNanos, PAUSE_NANOS), lagNanos / 4 * 3);
    if (latenessNanos > PAUSE_NANOS) {
      runtime.schedule(DELAY_AFTER_PAUSE, this::runTask);
    } else {
      runTask();
    }
  }

  private void runTask() {
    scheduled = false;
    if (task.getAsBoolean()) {
      ensureScheduled();
    }
  }
}
