package io.pomelo.server.support;

import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** Changes of configuration and key files that survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Renames atomically, and syncs the directory of {@code target}. */
  public static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    new LocalFileSystem()
        .syncDirectory(Objects.requireNonNull(target.toAbsolutePath().getParent()));
  }
}
