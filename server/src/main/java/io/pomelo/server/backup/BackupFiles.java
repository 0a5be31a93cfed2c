package io.pomelo.server.backup;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.file.FileFormat;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a {@link BackupDirectory} is stored. A name has at most one slash. Thread-safe. */
interface BackupFiles {
  String CHUNK_DIRECTORY = "chunks/";

  /** Creates the directory, and keeps other writers out until the result is closed. */
  Closeable lockForWriting() throws IOException;

  /** Throws if another writer may have taken the lock since {@link #lockForWriting}. */
  default void confirmLock() throws IOException {}

  /**
   * Returns the names of the files directly in {@code directory}, which is empty or has its slash.
   */
  List<String> listFiles(String directory) throws IOException;

  /** Returns whether the file exists with its full size. */
  boolean hasFile(String name, long size) throws IOException;

  /** Throws {@link NoSuchFileException} for a missing file, and returns less of a short one. */
  byte[] readRange(String name, long offset, int length) throws IOException;

  /** Returns null for a missing file, and throws {@link CorruptionException} for a damaged one. */
  @Nullable ByteBuf readEnvelope(String name, FileFormat format) throws IOException;

  /** The file appears whole or not at all, and is durable after {@link #syncDirectory}. */
  void writeFile(String name, ByteBuf content) throws IOException;

  /** Like {@link #writeFile}, for a name that a writer has chosen under its lock. */
  default void createFile(String name, ByteBuf content) throws IOException {
    writeFile(name, content);
  }

  void deleteFiles(List<String> names) throws IOException;

  void syncDirectory(String directory) throws IOException;

  /** Returns whether a restored cluster writes here too, while its original may still run. */
  boolean isShared();

  /** Returns the path or the URL of a file, for messages. */
  String locateFile(String name);
}
