package io.pomelo.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The executors of one replica. All but {@code coldRead} are serial: they run one task at a time,
 * in submission order. Any thread may submit a task, and no executor runs it inside the submitting
 * call. A task never sleeps or waits for another task, so a single thread can run all of them.
 *
 * @param replica owns all mutable state of the replica, and never blocks
 * @param logWriter writes and syncs log entries, and then their sync marker
 * @param markerWriter writes and syncs term and vote, and the sync markers that embed their entries
 * @param preallocation prepares, recycles and deletes log segments, and writes the log manifest
 * @param background writes indexes and checkpoints
 * @param coldRead reads data that is not in memory; may run tasks concurrently
 * @param diskSpaceWaiters shared by all {@link WriteQueue}s of the replica
 */
public record StorageExecutors(
    Executor replica,
    Executor logWriter,
    Executor markerWriter,
    Executor preallocation,
    Executor background,
    Executor coldRead,
    DiskSpaceWaiters diskSpaceWaiters) {
  public StorageExecutors(
      Executor replica,
      Executor logWriter,
      Executor markerWriter,
      Executor preallocation,
      Executor background,
      Executor coldRead) {
    this(
        replica,
        logWriter,
        markerWriter,
        preallocation,
        background,
        coldRead,
        new DiskSpaceWaiters());
  }

  public StorageExecutors withBackground(Executor newBackground) {
    return new StorageExecutors(
        replica, logWriter, markerWriter, preallocation, newBackground, coldRead, diskSpaceWaiters);
  }

  /** Blocking I/O. */
  @FunctionalInterface
  public interface IoTask {
    void run() throws IOException;
  }

  /** Runs {@code task} on {@code executor}. A failure is rethrown on the replica thread. */
  public void executeIo(Executor executor, IoTask task) {
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (IOException e) {
            replica.execute(
                () -> {
                  throw new UncheckedIOException(e.getMessage(), e);
                });
          } catch (RuntimeException | Error e) {
            replica.execute(
                () -> {
                  throw e;
                });
          }
        });
  }

  /** As {@link #executeIo(Executor, IoTask)}, then runs {@code onSuccess} on the replica thread. */
  public void executeIo(Executor executor, IoTask task, Runnable onSuccess) {
    executeIo(
        executor,
        () -> {
          task.run();
          replica.execute(onSuccess);
        });
  }

  /**
   * Runs {@code task} on {@code executor}, then passes its result to {@code callback} on the
   * replica thread.
   */
  public <T> void supplyIo(Executor executor, Supplier<T> task, Consumer<T> callback) {
    executeIo(
        executor,
        () -> {
          T result = task.get();
          replica.execute(() -> callback.accept(result));
        });
  }
}
