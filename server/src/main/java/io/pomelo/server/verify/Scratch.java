package io.pomelo.server.verify;

import io.pomelo.storage.checkpoint.CheckpointFile;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;

/**
 * A directory for the temporary files of a verification, outside the data directory. Methods block.
 */
record Scratch(FileSystem fileSystem, Path directory) {
  private static final int COPY_BYTES = 1 << 20;

  Scratch createSubdirectory(String name) throws IOException {
    fileSystem.createDirectories(directory.resolve(name));
    return new Scratch(fileSystem, directory.resolve(name));
  }

  void appendBytes(String name, ByteBuffer content) throws IOException {
    try (FileHandle handle = fileSystem.open(directory.resolve(name), OpenMode.WRITE)) {
      handle.writeFully(content, handle.getSize());
    }
  }

  ByteBuffer readFile(String name) throws IOException {
    try (FileHandle handle = fileSystem.open(directory.resolve(name), OpenMode.READ)) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(handle.getSize()));
      handle.readFully(content, 0);
      return content.flip();
    }
  }

  /** Copies {@code file} from below {@code sourceDirectory} to the same relative path. */
  void copyFile(FileSystem source, Path sourceDirectory, CheckpointFile file) throws IOException {
    fileSystem.createDirectories(
        Objects.requireNonNull(directory.resolve(file.relativePath()).getParent()));
    try (FileHandle handle =
        source.open(sourceDirectory.resolve(file.relativePath()), OpenMode.READ)) {
      for (long offset = 0; offset < file.length(); offset += COPY_BYTES) {
        ByteBuffer chunk = ByteBuffer.allocate((int) Math.min(COPY_BYTES, file.length() - offset));
        handle.readFully(chunk, offset);
        appendBytes(file.relativePath(), chunk.flip());
      }
    }
  }
}
