package io.pomelo.server.security;

import io.pomelo.server.support.DurableFiles;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates files and directories that only their owner can read. */
public final class PrivateFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(PrivateFiles.class);
  private static final int GROUP_AND_OTHER_BITS = 0b000_111_111;

  private PrivateFiles() {}

  /** Creates {@code directory} unless it exists, and gives it mode 700. */
  public static void restrictDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
  }

  /**
   * Hides the content of a node's data directory from other users. Only its owner can change the
   * mode of a directory, which for a mounted volume is often root. In that case this restricts the
   * entries instead: the present ones by their mode, and later ones by the umask of the process.
   */
  public static void restrictDataDirectory(Path directory) throws IOException {
    Files.createDirectories(directory);
    if (restrictIfPermitted(directory)) {
      return;
    }
    setUmask(GROUP_AND_OTHER_BITS);
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        if (!restrictIfPermitted(entry) && !entry.endsWith("lost+found")) {
          LOGGER.warn("Cannot change the mode of {}, so other users may be able to read it", entry);
        }
      }
    }
  }

  private static boolean restrictIfPermitted(Path path) throws IOException {
    try {
      Files.setPosixFilePermissions(
          path,
          PosixFilePermissions.fromString(Files.isDirectory(path) ? "rwx------" : "rw-------"));
      return true;
    } catch (FileSystemException e) {
      LOGGER.debug("Cannot change the mode of {}", path, e);
      return false;
    }
  }

  @SuppressWarnings("restricted")
  private static void setUmask(int mask) throws IOException {
    Linker linker = Linker.nativeLinker();
    try {
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("umask"),
              FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT))
          .invokeExact(mask);
    } catch (Throwable e) {
      throw new IOException("cannot set the umask to " + Integer.toOctalString(mask), e);
    }
  }

  /** Atomically creates or replaces {@code file}, with mode 600. */
  public static void replaceFile(Path file, String text) throws IOException {
    DurableFiles.renameFile(writeTemporaryFile(file, text), file);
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
