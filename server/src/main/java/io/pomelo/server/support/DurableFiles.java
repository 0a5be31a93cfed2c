package io.pomelo.server.support;

import io.pomelo.storage.file.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.UUID;

/** Changes of configuration and key files that survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Renames atomically, and syncs the directory of {@code target}. */
  public static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    new LocalFileSystem()
        .syncDirectory(Objects.requireNonNull(target.toAbsolutePath().getParent()));
  }

  /** Atomically creates or replaces {@code file}, also while another process does. */
  public static void replaceFile(Path file, String text) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID() + ".tmp");
    try {
      Files.writeString(
          temporaryFile, text, StandardOpenOption.CREATE_NEW, StandardOpenOption.DSYNC);
      renameFile(temporaryFile, file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }
}
