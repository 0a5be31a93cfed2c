package io.pomelo.storage.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** The ways in which a device or an operator durably damages a file. */
public enum FileDamage {
  FLIPPED_BIT,
  ZEROED_BLOCK,
  TRUNCATED,
  DELETED;

  /** Damages at least the byte at {@code offset}. */
  public void damageFile(MemoryFileSystem fileSystem, Path file, long offset) throws IOException {
    try (FileHandle handle = fileSystem.open(file, OpenMode.WRITE)) {
      long blockOffset = offset - offset % Blocks.SIZE;
      switch (this) {
        case FLIPPED_BIT -> fileSystem.flipBit(file, offset);
        case ZEROED_BLOCK ->
            handle.writeFully(
                ByteBuffer.allocate(Math.clamp(handle.getSize() - blockOffset, 0, Blocks.SIZE)),
                blockOffset);
        case TRUNCATED -> handle.truncate(offset);
        case DELETED -> fileSystem.delete(file);
      }
      handle.sync();
    }
    fileSystem.syncDirectory(file.getParent());
  }
}
