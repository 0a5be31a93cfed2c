package io.pomelo.storage;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/** Runs tasks in order on a serial executor, but starts none while it is paused. Thread-safe. */
public final class PausableExecutor implements Executor {
  private final Executor delegate;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private boolean isPaused;
  private int deferredCount;

  public PausableExecutor(Executor delegate) {
    this.delegate = delegate;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    delegate.execute(this::runNextTask);
  }

  public synchronized void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    for (; !isPaused && deferredCount > 0; deferredCount--) {
      delegate.execute(this::runNextTask);
    }
  }

  private void runNextTask() {
    if (!tryDeferTask()) {
      tasks.remove().run();
    }
  }

  private synchronized boolean tryDeferTask() {
    if (isPaused) {
      deferredCount++;
    }
    return isPaused;
  }
}
