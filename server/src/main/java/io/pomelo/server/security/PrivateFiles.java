package io.pomelo.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Creates files and directories that only their owner can read. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Creates {@code directory} unless it exists, and gives it mode 700. */
  public static void restrictDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
  }

  /** Atomically creates or replaces {@code file}, with mode 600. */
  public static void replaceFile(Path file, String text) throws IOException {
    Files.move(writeTemporaryFile(file, text), file, StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * Durably writes {@code text} to a new file with mode 600 beside {@code file}, and returns it.
   */
  public static Path writeTemporaryFile(Path file, String text) throws IOException {
    Path temporaryFile =
        Files.createTempFile(
            file.toAbsolutePath().resolveSibling(""),
            file.getFileName() + ".",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    return Files.writeString(temporaryFile, text, StandardOpenOption.DSYNC);
  }
}
