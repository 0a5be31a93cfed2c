package io.pomelo.server.spin;

import java.time.Duration;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The task queue of a pool with one thread, whose timed {@code poll} spins before it blocks. */
public final class SpinningQueue extends LinkedTransferQueue<Runnable> {
  private final transient SpinPolicy policy;

  public SpinningQueue(Duration spinTime) {
    this.policy = new SpinPolicy(spinTime);
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // A runnable thread must not wait for a spinning one.
  public @Nullable Runnable poll(long timeout, TimeUnit unit) throws InterruptedException {
    long startNanos = System.nanoTime();
    long spinNanos = Math.min(policy.getSpinNanos(), unit.toNanos(timeout));
    while (isEmpty() && System.nanoTime() - startNanos < spinNanos) {
      Thread.yield();
    }
    Runnable task = super.poll(unit.toNanos(timeout) - spinNanos, TimeUnit.NANOSECONDS);
    policy.recordWait(System.nanoTime() - startNanos);
    return task;
  }
}
