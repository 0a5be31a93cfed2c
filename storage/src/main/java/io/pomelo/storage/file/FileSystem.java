package io.pomelo.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All disk access of a node, so that a simulation can replace it. Methods block and are
 * thread-safe. Creating, renaming or deleting a file is durable only after {@link #syncDirectory}.
 */
public interface FileSystem {
  /**
   * Opens a file; throws {@link java.nio.file.NoSuchFileException} if it or its parent is missing.
   */
  FileHandle open(Path file, OpenMode mode) throws IOException;

  boolean exists(Path path) throws IOException;

  boolean isDirectory(Path path) throws IOException;

  /** Returns the sorted names of the files and subdirectories in {@code directory}. */
  List<String> listNames(Path directory) throws IOException;

  /** Durably creates {@code directory} and its missing ancestors. */
  void createDirectories(Path directory) throws IOException;

  /** Atomically renames a file within its directory, replacing {@code target} if that exists. */
  void rename(Path source, Path target) throws IOException;

  /**
   * Gives {@code file} the additional name {@code link}, which must not exist and may be in another
   * directory. Fails if the file system has no hard links.
   */
  void createLink(Path link, Path file) throws IOException;

  /** Returns the number of names that {@code file} has; 0 if it is missing. */
  int countLinks(Path file) throws IOException;

  /** Deletes a file or an empty directory, if it exists. */
  void delete(Path path) throws IOException;

  void syncDirectory(Path directory) throws IOException;

  /** Calls {@link FileHandle#sync} on all {@code handles}, in any order or concurrently. */
  default void syncFiles(List<FileHandle> handles) throws IOException {
    for (FileHandle handle : handles) {
      handle.sync();
    }
  }

  /** Returns the free space that this process can use on the device of {@code path}. */
  long getUsableBytes(Path path) throws IOException;

  /** Returns the size of the blocks that all writes have touched; nothing if it is not counted. */
  default Map<FileKind, Long> countWrittenBytes() {
    return Map.of();
  }

  FileIdentity getFileIdentity(Path file) throws IOException;

  /**
   * Creates {@code file} if necessary and locks it until the result is closed or the process ends.
   * Returns null if it is already locked.
   */
  @Nullable Closeable tryLock(Path file) throws IOException;

  /** As {@link #tryLock}, for an existing file, without needing permission to write it. */
  default @Nullable Closeable tryLockShared(Path file) throws IOException {
    return tryLock(file);
  }

  /** Deletes {@code path} and everything below it, if it exists. */
  default void deleteRecursively(Path path) throws IOException {
    if (isDirectory(path)) {
      for (String name : listNames(path)) {
        deleteRecursively(path.resolve(name));
      }
    }
    delete(path);
  }
}
