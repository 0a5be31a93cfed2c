package io.pomelo.raft.snapshot;

import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.checkpoint.CheckpointFile;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Accesses the files of a checkpoint as one byte stream. Immutable; the I/O methods block. */
public final class SnapshotFiles {
  @FunctionalInterface
  private interface RangeOperation {
    void run(Path file, ByteBuffer content, long fileOffset) throws IOException;
  }

  private final FileSystem fileSystem;
  private final Path directory;
  private final List<CheckpointFile> files;

  /** The files that are not empty, by their offset in the stream. */
  private final NavigableMap<Long, CheckpointFile> filesByOffset = new TreeMap<>();

  private final long size;

  public SnapshotFiles(FileSystem fileSystem, Path directory, List<CheckpointFile> files) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.files = files;
    long offset = 0;
    for (CheckpointFile file : files) {
      if (file.length() > 0) {
        filesByOffset.put(offset, file);
      }
      offset += file.length();
    }
    size = offset;
  }

  Path getDirectory() {
    return directory;
  }

  public long getSize() {
    return size;
  }

  int getFileCount() {
    return files.size();
  }

  public byte[] readChunk(long offset, int maxBytes) throws IOException {
    byte[] chunk = new byte[(int) Math.min(maxBytes, size - offset)];
    forEachRange(
        offset,
        chunk,
        (file, content, fileOffset) -> {
          try (FileHandle handle = fileSystem.open(file, OpenMode.READ)) {
            handle.readFully(content, fileOffset);
          } catch (NoSuchFileException e) {
            CorruptionException damage = CorruptionException.fromReadFailure(file, fileOffset, e);
            damage.initCause(e);
            throw damage;
          } catch (FileSystemException e) {
            // A lack of descriptors or permissions is no damage.
            throw e;
          } catch (IOException e) {
            throw CorruptionException.fromReadFailure(file, fileOffset, e);
          }
        });
    return chunk;
  }

  void writeChunk(long offset, byte[] chunk) throws IOException {
    forEachRange(
        offset,
        chunk,
        (file, content, fileOffset) -> {
          boolean isLargeFile = content.remaining() == chunk.length;
          try (FileHandle handle = createFile(file)) {
            handle.writeFully(content, fileOffset);
            // One final sync of a large file would delay the log's syncs for a long time.
            if (isLargeFile) {
              handle.sync();
            }
          }
        });
  }

  void syncFile(int fileIndex) throws IOException {
    try (FileHandle handle = createFile(directory.resolve(files.get(fileIndex).relativePath()))) {
      handle.sync();
    }
  }

  void syncDirectories() throws IOException {
    for (Path parent :
        files.stream()
            .map(file -> getParent(directory.resolve(file.relativePath())))
            .distinct()
            .toList()) {
      fileSystem.syncDirectory(parent);
    }
  }

  private FileHandle createFile(Path file) throws IOException {
    if (!fileSystem.isDirectory(getParent(file))) {
      fileSystem.createDirectories(getParent(file));
    }
    return fileSystem.open(file, OpenMode.WRITE);
  }

  private static Path getParent(Path file) {
    return Objects.requireNonNull(file.getParent());
  }

  private void forEachRange(long offset, byte[] chunk, RangeOperation operation)
      throws IOException {
    Objects.checkFromIndexSize(offset, chunk.length, size);
    int chunkOffset = 0;
    while (chunkOffset < chunk.length) {
      Map.Entry<Long, CheckpointFile> entry =
          Objects.requireNonNull(filesByOffset.floorEntry(offset + chunkOffset));
      long fileOffset = offset + chunkOffset - entry.getKey();
      int length =
          (int) Math.min(chunk.length - chunkOffset, entry.getValue().length() - fileOffset);
      operation.run(
          directory.resolve(entry.getValue().relativePath()),
          ByteBuffer.wrap(chunk, chunkOffset, length),
          fileOffset);
      chunkOffset += length;
    }
  }
}
