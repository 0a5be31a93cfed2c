package io.pomelo.storage.queue;

import io.pomelo.storage.ManualExecutors;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.checkpoint.MemoryCheckpointBuilder;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.MemoryFileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A simulated disk and executors for the stores that are built on {@link QueueStore}. */
public final class QueueStoreEnvironment {
  public static final Path STATE_DIRECTORY = Path.of("/state");

  public final MemoryFileSystem fileSystem = new MemoryFileSystem();
  public final ManualExecutors executors = new ManualExecutors();

  public QueueStoreContext getContext() {
    return new QueueStoreContext(fileSystem, executors.getExecutors(), STATE_DIRECTORY);
  }

  /** Alternates {@code poll} with all queued tasks until a poll submits none. */
  public void runUntilIdle(Runnable poll) {
    do {
      poll.run();
    } while (executors.runAll());
  }

  public Checkpoint publishCheckpoint(Consumer<CheckpointBuilder> capture, Runnable poll) {
    MemoryCheckpointBuilder builder = new MemoryCheckpointBuilder();
    capture.accept(builder);
    runUntilIdle(poll);
    Checkpoint checkpoint = builder.publish();
    runUntilIdle(poll);
    return checkpoint;
  }

  /** Drops all queued tasks and unsynced changes. */
  public void simulatePowerLoss() {
    executors.discardAll();
    fileSystem.simulatePowerLoss();
  }

  /** Drops all queued tasks, and a random subset of the unsynced changes. */
  public void simulatePowerLoss(RandomGenerator random) {
    executors.discardAll();
    fileSystem.simulatePowerLoss(random);
  }

  public List<Path> listFiles(String suffix) {
    return fileSystem.listFilesRecursively(STATE_DIRECTORY).stream()
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }

  /** Returns a list that receives the path of every later {@code operation}. */
  public List<Path> recordOperations(MemoryFileSystem.Operation operation) {
    List<Path> paths = new ArrayList<>();
    fileSystem.setFaultInjector(
        (performed, path) -> {
          if (performed == operation) {
            paths.add(path);
          }
        });
    return paths;
  }

  /**
   * Returns another node's environment, with only the file prefixes that a checkpoint references.
   */
  public QueueStoreEnvironment installSnapshot(Map<Path, Long> referencedFiles) throws IOException {
    QueueStoreEnvironment follower = new QueueStoreEnvironment();
    for (Map.Entry<Path, Long> reference : referencedFiles.entrySet()) {
      follower.writeFile(
          reference.getKey(), readFile(reference.getKey(), reference.getValue().intValue()));
    }
    return follower;
  }

  public ByteBuffer readFile(Path file, int length) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(length);
    try (FileHandle handle = fileSystem.open(file, OpenMode.READ)) {
      handle.readFully(content, 0);
    }
    return content.flip();
  }

  /** Durably overwrites the start of {@code file}. */
  public void writeFile(Path file, ByteBuffer content) throws IOException {
    fileSystem.createDirectories(file.getParent());
    try (FileHandle handle = fileSystem.open(file, OpenMode.WRITE)) {
      handle.writeFully(content, 0);
      handle.sync();
    }
    fileSystem.syncDirectory(file.getParent());
  }
}
