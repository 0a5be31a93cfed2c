package io.pomelo.client.runtime;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Repeats a task on the event loop while it has work, so that an idle client does not wake up. */
public final class PeriodicTask {
  private final ClientRuntime runtime;
  private final Duration interval;
  private final BooleanSupplier task;
  private boolean scheduled;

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
      runtime.schedule(interval, this::runTask);
    }
  }

  private void runTask() {
    scheduled = false;
    if (task.getAsBoolean()) {
      ensureScheduled();
    }
  }
}
