package io.pomelo.client.runtime;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Repeats a task on the event loop while it has work, so that an idle client does not wake up. */
public final class PeriodicTask {
  /** A run that is this late shows that the process was paused. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A pause is noticed only as the lateness of a run, so distant deadlines get runs in between. */
  private static final long MAX_DELAY_NANOS = PAUSE_NANOS / 2;

  /** Lets the event loop read the responses that arrived during a pause, before they time out. */
  private static final Duration DELAY_AFTER_PAUSE = Duration.ofMillis(20);

  /** Connecting and getting a response take several passes of the event loop. */
  private static final int PASSES_PER_RESPONSE = 10;

  private static final double LAG_DECAY_PER_INTERVAL = 0.75;

  private final ClientRuntime runtime;
  private final long intervalNanos;
  private final BooleanSupplier task;
  private boolean scheduled;
  private long dueNanos;

  /** Identifies the current timer. The runtime cannot cancel those that it has replaced. */
  private int timerId;

  /** The highest recent lateness of a run. */
  private long lagNanos;

  /** {@code task} returns whether it must run again. */
  public PeriodicTask(ClientRuntime runtime, Duration interval, BooleanSupplier task) {
    this.runtime = runtime;
    intervalNanos = interval.toNanos();
    this.task = task;
  }

  /** Makes the task run within one interval. */
  public void ensureScheduled() {
    long nowNanos = runtime.getClock().getMonotonicNanos();
    ensureScheduledBy(nowNanos, nowNanos);
  }

  /**
   * Makes the task run by {@code deadlineNanos}, or within one interval if that is later. A task
   * that knows its next deadline calls this and returns false, which saves the runs in between.
   */
  public void ensureScheduledBy(long deadlineNanos, long nowNanos) {
    long delayNanos = Math.max(intervalNanos, Math.min(MAX_DELAY_NANOS, deadlineNanos - nowNanos));
    if (!scheduled || dueNanos - nowNanos > delayNanos) {
      scheduled = true;
      dueNanos = nowNanos + delayNanos;
      int newTimerId = ++timerId;
      runtime.schedule(
          Duration.ofNanos(delayNanos),
          () -> {
            if (newTimerId == timerId) {
              runOrDeferTask(delayNanos);
            }
          });
    }
  }

  /**
   * Returns how much of a node's silence this client's own event loop may have caused. Failure
   * detection adds it, or an overloaded process would answer its lag with ever more connections.
   */
  public long getLagAllowanceNanos() {
    return PASSES_PER_RESPONSE * lagNanos;
  }

  private void runOrDeferTask(long delayNanos) {
    long latenessNanos = runtime.getClock().getMonotonicNanos() - dueNanos;
    lagNanos =
        Math.max(
            Math.min(latenessNanos, PAUSE_NANOS),
            (long)
                (lagNanos
                    * StrictMath.pow(LAG_DECAY_PER_INTERVAL, (double) delayNanos / intervalNanos)));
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
