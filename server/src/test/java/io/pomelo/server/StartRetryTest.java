package io.pomelo.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.file.MemoryFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StartRetryTest {
  private static final Path DIRECTORY = Path.of("/data");

  private final MemoryFileSystem fileSystem = new MemoryFileSystem();

  @Test
  void startIsRepeatedOnceAWriteSucceeds() throws IOException {
    fileSystem.createDirectories(DIRECTORY);
    AtomicInteger writeCount = new AtomicInteger();
    fileSystem.setFaultInjector(
        (operation, path) -> {
          if (operation == MemoryFileSystem.Operation.WRITE && writeCount.incrementAndGet() == 1) {
            throw new DiskFullException(path, null);
          }
        });
    AtomicInteger attemptCount = new AtomicInteger();

    int writesBeforeStart =
        StartRetry.startWithDiskSpace(
            fileSystem,
            DIRECTORY,
            () -> {
              if (attemptCount.incrementAndGet() == 1) {
                throw new IOException("cannot recover", new DiskFullException(DIRECTORY, null));
              }
              return writeCount.get();
            });

    assertThat(writesBeforeStart).isEqualTo(2);
    assertThat(fileSystem.listNames(DIRECTORY)).isEmpty();
  }

  @Test
  void otherFailureEndsTheStart() throws IOException {
    fileSystem.createDirectories(DIRECTORY);
    IOException failure = new IOException("the port is in use");

    assertThatThrownBy(
            () ->
                StartRetry.startWithDiskSpace(
                    fileSystem,
                    DIRECTORY,
                    () -> {
                      throw failure;
                    }))
        .isSameAs(failure);
  }
}
