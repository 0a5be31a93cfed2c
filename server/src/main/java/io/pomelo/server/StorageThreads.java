package io.pomelo.server;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.pomelo.server.spin.SpinningQueue;
import io.pomelo.server.support.Polling;
import io.pomelo.storage.StorageExecutors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** The threads that do one replica's blocking I/O. An idle thread ends. */
final class StorageThreads {
  private static final long IDLE_TIMEOUT_SECONDS = 60;

  private final String replicaName;
  private final List<ThreadPoolExecutor> pools = new ArrayList<>();
  private final AtomicInteger unfinishedTaskCount = new AtomicInteger();
  private final StorageExecutors executors;

  /** The threads that an acknowledgement waits for poll for {@code spinTime} before they block. */
  StorageThreads(
      String replicaName, Executor replicaThread, int coldReadThreadCount, Duration spinTime) {
    this.replicaName = replicaName;
    executors =
        new StorageExecutors(
            replicaThread,
            createPool("log", 1, spinTime),
            createPool("marker", 1, spinTime),
            createPool("segment", 1),
            createPool("index", 1),
            createPool("read", coldReadThreadCount));
  }

  private Executor createPool(String purpose, int threadCount) {
    return createPool(purpose, threadCount, Duration.ZERO);
  }

  private Executor createPool(String purpose, int threadCount, Duration spinTime) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            spinTime.isZero() ? new LinkedBlockingQueue<>() : new SpinningQueue(spinTime),
            new DefaultThreadFactory(replicaName + "-" + purpose, true),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    pools.add(pool);
    return task -> {
      unfinishedTaskCount.incrementAndGet();
      pool.execute(
          () -> {
            try {
              task.run();
            } finally {
              unfinishedTaskCount.decrementAndGet();
            }
          });
    };
  }

  StorageExecutors getExecutors() {
    return executors;
  }

  /**
   * Waits for the queued tasks, and for those that they submit to each other, then ends the
   * threads. It never interrupts, since that would close a file under a write.
   *
   * @return false if a task was unfinished after {@code timeout}
   */
  boolean stopThreads(Duration timeout) {
    boolean finished = Polling.waitUntil(() -> unfinishedTaskCount.get() == 0, timeout);
    pools.forEach(ThreadPoolExecutor::shutdown);
    return finished;
  }
}
