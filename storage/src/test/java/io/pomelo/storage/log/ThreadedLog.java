package io.pomelo.storage.log;

import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.Clock;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A commit log on the real disk with real I/O threads. The calling thread is the replica thread.
 */
final class ThreadedLog implements AutoCloseable {
  final CommitLog log;

  private final BlockingQueue<Runnable> replicaTasks = new LinkedBlockingQueue<>();
  private final List<ExecutorService> threadPools = new ArrayList<>();

  ThreadedLog(Path directory, LogOptions options, LogPoint checkpointPoint) throws IOException {
    StorageExecutors executors =
        new StorageExecutors(
            replicaTasks::add,
            startPool(1),
            startPool(1),
            startPool(1),
            startPool(1),
            startPool(4));
    log =
        CommitLog.open(
            directory,
            options,
            checkpointPoint,
            new LocalFileSystem(),
            executors,
            ByteBufAllocator.DEFAULT,
            Clock.SYSTEM);
  }

  /** Polls the log, then handles the completions that are present or arrive within the timeout. */
  void poll(long timeoutNanos) throws InterruptedException {
    log.poll();
    for (Runnable task = replicaTasks.poll(timeoutNanos, TimeUnit.NANOSECONDS);
        task != null;
        task = replicaTasks.poll()) {
      task.run();
    }
  }

  void pollUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      poll(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  private ExecutorService startPool(int threadCount) {
    threadPools.add(Executors.newFixedThreadPool(threadCount));
    return threadPools.getLast();
  }

  @Override
  public void close() {
    log.close();
    threadPools.forEach(ExecutorService::close);
  }
}
