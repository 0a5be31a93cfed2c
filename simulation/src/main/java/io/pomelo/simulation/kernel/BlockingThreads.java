package io.pomelo.simulation.kernel;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks that may sleep in virtual time. Each needs a stack, and so a real thread, but the
 * kernel's thread waits while one runs, which keeps the run deterministic.
 */
public final class BlockingThreads {
  private static final Executor THREAD_POOL =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("blocking-", 0).factory());

  private static final class Coroutine {
    final SimulatedProcess process;
    final Semaphore permit = new Semaphore(0);

    Coroutine(SimulatedProcess process) {
      this.process = process;
    }
  }

  private final Semaphore kernelPermit = new Semaphore(0);
  private final Set<Coroutine> sleepingCoroutines = new LinkedHashSet<>();
  private @Nullable Coroutine runningCoroutine;
  private boolean isClosed;

  /** Returns whether the caller is a task of {@link #runTask}. */
  public boolean canSleep() {
    return runningCoroutine != null;
  }

  /** Runs {@code task} in {@code process} until it ends or sleeps. */
  public void runTask(SimulatedProcess process, Runnable task) {
    Coroutine coroutine = new Coroutine(process);
    THREAD_POOL.execute(
        () -> {
          coroutine.permit.acquireUninterruptibly();
          try {
            process.runAsCurrent(task);
          } finally {
            kernelPermit.release();
          }
        });
    resumeCoroutine(coroutine);
  }

  /**
   * Suspends the calling task, which ignores interrupts. A pause of its process prolongs the sleep.
   *
   * @throws CancellationException once the run has ended
   */
  public void sleepFor(long durationNanos) {
    Coroutine coroutine = runningCoroutine;
    if (coroutine != null && !isClosed) {
      sleepingCoroutines.add(coroutine);
      coroutine.process.scheduleTask(durationNanos, () -> resumeCoroutine(coroutine));
      kernelPermit.release();
      coroutine.permit.acquireUninterruptibly();
    }
    if (isClosed) {
      throw new CancellationException("the run has ended");
    }
  }

  /** Frees the threads that still sleep, such as those of killed processes. */
  public void close() {
    isClosed = true;
    for (Coroutine coroutine : List.copyOf(sleepingCoroutines)) {
      coroutine.process.terminate();
      resumeCoroutine(coroutine);
    }
  }

  private void resumeCoroutine(Coroutine coroutine) {
    sleepingCoroutines.remove(coroutine);
    runningCoroutine = coroutine;
    coroutine.permit.release();
    kernelPermit.acquireUninterruptibly();
    runningCoroutine = null;
  }
}
