package io.pomelo.server;

import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.log.DiskReserve;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a node's start that has failed for lack of disk space. Recovery must rewrite what a crash
 * left incomplete, and on a copy-on-write file system that needs space.
 */
final class StartRetry {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartRetry.class);

  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final int PROBE_BYTES = 1 << 20;

  private StartRetry() {}

  /** A start reads much, so it is repeated only after a write to {@code dataDirectory} succeeds. */
  static <T> T startWithDiskSpace(
      FileSystem fileSystem, Path dataDirectory, DiskReserve.RecoveryStep<T> start)
      throws IOException {
    while (true) {
      try {
        return start.run();
      } catch (IOException | RuntimeException e) {
        if (!isDiskFull(e) || !fileSystem.exists(dataDirectory)) {
          throw e;
        }
        LOGGER.warn("The start waits for free space in {}: {}", dataDirectory, e.getMessage());
      }
      do {
        LockSupport.parkNanos(PROBE_INTERVAL.toNanos());
      } while (!tryWriteProbe(fileSystem, dataDirectory.resolve("space-probe")));
    }
  }

  private static boolean isDiskFull(Throwable failure) {
    return failure instanceof DiskFullException
        || (failure.getCause() != null && isDiskFull(failure.getCause()));
  }

  private static boolean tryWriteProbe(FileSystem fileSystem, Path file) throws IOException {
    // A compressing file system stores zeros in almost no space.
    byte[] content = new byte[PROBE_BYTES];
    ThreadLocalRandom.current().nextBytes(content);
    try {
      try (FileHandle handle = fileSystem.open(file, OpenMode.WRITE)) {
        handle.writeFully(ByteBuffer.wrap(content), 0);
        handle.sync();
      } finally {
        if (fileSystem.exists(file)) {
          fileSystem.delete(file);
        }
      }
      return true;
    } catch (DiskFullException e) {
      return false;
    }
  }
}
