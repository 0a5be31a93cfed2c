package io.pomelo.storage.queue;

import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.checkpoint.MemoryCheckpointBuilder;
import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * A real disk and real I/O threads for the measurement programs. The caller is the replica thread.
 */
public final class MeasurementEnvironment implements AutoCloseable {
  private static final long CHECKPOINT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final BlockingQueue<Runnable> replicaTasks = new LinkedBlockingQueue<>();
  private final ExecutorService background = Executors.newSingleThreadExecutor();
  private final ExecutorService coldRead = Executors.newFixedThreadPool(2);
  private final LongAdder backgroundTaskCount = new LongAdder();
  private final LongAdder backgroundNanos = new LongAdder();
  private final List<Double> captureMillis = new ArrayList<>();
  private final List<Double> publicationMillis = new ArrayList<>();
  private final QueueStoreContext context;
  private MemoryCheckpointBuilder builder;
  private long captureNanos = System.nanoTime();

  /** Works in a new subdirectory of {@code parentDirectory}, which {@link #close} deletes. */
  public MeasurementEnvironment(Path parentDirectory) throws IOException {
    StorageExecutors executors =
        new StorageExecutors(
            replicaTasks::add,
            background,
            background,
            background,
            this::executeTimedTask,
            coldRead);
    context =
        new QueueStoreContext(
            new LocalFileSystem(),
            executors,
            Files.createTempDirectory(parentDirectory, "measurement"));
  }

  public static double getMillisSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e6;
  }

  /** Returns the heap in use after a full collection. */
  public static long measureHeapMib() {
    System.gc();
    return (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20;
  }

  public QueueStoreContext getContext() {
    return context;
  }

  /** Runs the completions, waiting up to {@code timeoutMs} for the first. */
  public void runReplicaTasks(long timeoutMs) throws InterruptedException {
    for (Runnable task = replicaTasks.poll(timeoutMs, TimeUnit.MILLISECONDS);
        task != null;
        task = replicaTasks.poll()) {
      task.run();
    }
  }

  /** Captures a checkpoint every two seconds, and publishes it when it is ready. */
  public void advanceCheckpoint(Consumer<CheckpointBuilder> capture) {
    if (builder == null && System.nanoTime() - captureNanos > CHECKPOINT_INTERVAL_NANOS) {
      captureCheckpoint(capture);
    } else if (builder != null && builder.isReady()) {
      publishCheckpoint();
    }
  }

  /** Returns a checkpoint of the current state. */
  public Checkpoint publishFinalCheckpoint(Consumer<CheckpointBuilder> capture)
      throws InterruptedException {
    if (builder != null) {
      awaitPublication();
    }
    captureCheckpoint(capture);
    return awaitPublication();
  }

  public void printStatistics(double elapsedMs) {
    Collections.sort(captureMillis);
    Collections.sort(publicationMillis);
    System.out.printf(
        "background: %.0f tasks/s, %.0f%% busy; capture p50 %.2f max %.2f ms; publication p50 %.0f max %.0f ms%n",
        backgroundTaskCount.sum() * 1e3 / elapsedMs,
        backgroundNanos.sum() / 1e4 / elapsedMs,
        captureMillis.get(captureMillis.size() / 2),
        captureMillis.getLast(),
        publicationMillis.get(publicationMillis.size() / 2),
        publicationMillis.getLast());
  }

  @Override
  public void close() throws IOException {
    background.close();
    coldRead.close();
    context.fileSystem().deleteRecursively(context.stateDirectory());
  }

  private void captureCheckpoint(Consumer<CheckpointBuilder> capture) {
    builder = new MemoryCheckpointBuilder();
    captureNanos = System.nanoTime();
    capture.accept(builder);
    captureMillis.add(getMillisSince(captureNanos));
  }

  private Checkpoint awaitPublication() throws InterruptedException {
    while (!builder.isReady()) {
      runReplicaTasks(10);
    }
    return publishCheckpoint();
  }

  private Checkpoint publishCheckpoint() {
    Checkpoint checkpoint = builder.publish();
    builder = null;
    publicationMillis.add(getMillisSince(captureNanos));
    return checkpoint;
  }

  private void executeTimedTask(Runnable task) {
    background.execute(
        () -> {
          long startNanos = System.nanoTime();
          task.run();
          backgroundNanos.add(System.nanoTime() - startNanos);
          backgroundTaskCount.increment();
        });
  }
}
