package io.pomelo.client.runtime;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Repeats a task on the event loop while it has work, so that an idle client does not wake up. */
public final class PeriodicTask {
  /** A run that is this late shows that the process was paused. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Lets the event loop read the responses that arrived during a pause, before they time out. */
  private static final Duration DELAY_AFTER_PAUSE = Duration.ofMillis(20);

  private final ClientRuntime runtime;
  private final Duration interval;
  private final BooleanSupplier task;
  private boolean scheduled;
  private long dueNanos;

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

  private void runOrDeferTask() {
    if (runtime.getClock().getMonotonicNanos() - dueNanos > PAUSE_NANOS) {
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
