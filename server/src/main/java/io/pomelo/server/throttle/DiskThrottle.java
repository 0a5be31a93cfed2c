package io.pomelo.server.throttle;

import io.pomelo.storage.file.FileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Slows the disk of a local cluster's node without privileges, for fault tests. It is in effect
 * only if the node's directory has the limit file when the node starts. Thread-safe.
 */
public final class DiskThrottle {
  /** What all threads of a node may do together. */
  public record Limit(long operationsPerSecond, long bytesPerSecond) {
    public static final Limit NONE = new Limit(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  private static final String FILE_NAME = "disk-limit";
  private static final Duration RELOAD_INTERVAL = Duration.ofMillis(20);
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private volatile Limit limit = Limit.NONE;
  private long busyUntilNanos = System.nanoTime();

  private DiskThrottle() {}

  /** Writes the limit file into {@code nodeDirectory}, which holds the node's configuration. */
  public static void writeLimit(Path nodeDirectory, Limit limit) throws IOException {
    Path temporaryFile = nodeDirectory.resolve(FILE_NAME + ".tmp");
    Files.writeString(temporaryFile, limit.operationsPerSecond() + " " + limit.bytesPerSecond());
    Files.move(temporaryFile, nodeDirectory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns {@code fileSystem} itself unless {@code nodeDirectory} has a limit file. */
  public static FileSystem wrapIfConfigured(FileSystem fileSystem, Path nodeDirectory) {
    Path file = nodeDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return fileSystem;
    }
    DiskThrottle throttle = new DiskThrottle();
    Thread.ofPlatform().daemon().name("disk-throttle").start(() -> throttle.watchFile(file));
    return new ThrottledFileSystem(fileSystem, throttle);
  }

  /** Blocks for the time of one operation on {@code byteCount} bytes, and of those before it. */
  void awaitOperation(long byteCount) {
    Limit current = limit;
    if (current.equals(Limit.NONE)) {
      return;
    }
    long endNanos =
        reserveTime(
            Math.max(
                SECOND_NANOS / current.operationsPerSecond(),
                byteCount * SECOND_NANOS / current.bytesPerSecond()));
    while (endNanos - System.nanoTime() > 0 && current.equals(limit)) {
      LockSupport.parkNanos(Math.min(endNanos - System.nanoTime(), RELOAD_INTERVAL.toNanos()));
    }
  }

  private synchronized long reserveTime(long durationNanos) {
    long nowNanos = System.nanoTime();
    busyUntilNanos = nowNanos + Math.max(0, busyUntilNanos - nowNanos) + durationNanos;
    return busyUntilNanos;
  }

  private synchronized void setLimit(Limit newLimit) {
    if (!newLimit.equals(limit)) {
      limit = newLimit;
      busyUntilNanos = System.nanoTime();
    }
  }

  private void watchFile(Path file) {
    try {
      while (true) {
        String[] values = Files.readString(file).strip().split(" ", 2);
        setLimit(new Limit(Long.parseLong(values[0]), Long.parseLong(values[1])));
        LockSupport.parkNanos(RELOAD_INTERVAL.toNanos());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
