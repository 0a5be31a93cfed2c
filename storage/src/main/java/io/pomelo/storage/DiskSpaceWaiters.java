package io.pomelo.storage;

import java.util.concurrent.ConcurrentLinkedQueue;

/** The writes of one replica that wait for disk space. The commit log resumes them. Thread-safe. */
public final class DiskSpaceWaiters {
  private final ConcurrentLinkedQueue<Runnable> retries = new ConcurrentLinkedQueue<>();

  void addWaiter(Runnable retry) {
    retries.add(retry);
  }

  public boolean isEmpty() {
    return retries.isEmpty();
  }

  /** Resubmits each waiting write once. Called on the replica thread. */
  public void resumeAll() {
    for (int count = retries.size(); count > 0; count--) {
      retries.remove().run();
    }
  }
}
