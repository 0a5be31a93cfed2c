package io.pomelo.storage.file;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Encodable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A small file that holds one {@link FileFormat} envelope. Its methods block. */
public record ChecksummedFile(FileSystem fileSystem, Path path, FileFormat format) {
  /**
   * Returns the payload in a heap buffer, or null if the file does not exist.
   *
   * @throws io.pomelo.storage.CorruptionException if the file is damaged
   */
  public @Nullable ByteBuf read() throws IOException {
    if (!fileSystem.exists(path)) {
      return null;
    }
    try (FileHandle handle = fileSystem.open(path, OpenMode.READ)) {
      return format.readPayload(handle, path, 0);
    }
  }

  /** Replaces the file atomically and durably. */
  public void write(Encodable payload) throws IOException {
    Path temporaryFile = path.resolveSibling(path.getFileName() + ".tmp");
    try (FileHandle handle = fileSystem.open(temporaryFile, OpenMode.WRITE)) {
      handle.truncate(0);
      handle.writeFully(format.encode(payload).nioBuffer(), 0);
      handle.sync();
    }
    fileSystem.rename(temporaryFile, path);
    fileSystem.syncDirectory(Objects.requireNonNull(path.getParent()));
  }

  /** As {@link #write}, unless the file is intact. */
  public void writeIfDamaged(Encodable payload) throws IOException {
    if (format.findDamage(fileSystem, path, 0).isPresent()) {
      write(payload);
    }
  }
}
