package io.pomelo.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The file system has no space, or the user no quota, for a write or a new file. */
public final class DiskFullException extends IOException {
  private static final long serialVersionUID = 1;

  public DiskFullException(Path file, @Nullable Throwable cause) {
    super("no disk space is left for file " + file, cause);
  }
}
