package io.pomelo.storage.file;

import io.pomelo.storage.StorageExecutors;
import java.io.IOException;
import java.nio.file.Path;

/** Stops the code under test before its n-th I/O call. That call and all later ones throw. */
public final class CrashInjector implements MemoryFileSystem.FaultInjector {
  private int remainingOperations;

  public CrashInjector(int allowedOperations) {
    this.remainingOperations = allowedOperations;
  }

  @Override
  public void beforeOperation(MemoryFileSystem.Operation operation, Path path) {
    if (remainingOperations-- <= 0) {
      throw new CrashException();
    }
  }

  public boolean hasCrashed() {
    return remainingOperations < 0;
  }

  /** Runs {@code task} with this injector installed, until the task ends or crashes. */
  public void runUntilCrash(MemoryFileSystem fileSystem, StorageExecutors.IoTask task)
      throws IOException {
    fileSystem.setFaultInjector(this);
    try {
      task.run();
    } catch (CrashException expected) {
      // Reported by hasCrashed.
    } finally {
      fileSystem.setFaultInjector(NONE);
    }
  }

  private static final class CrashException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CrashException() {
      super("injected crash", null, false, false);
    }
  }
}
