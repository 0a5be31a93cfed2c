package io.pomelo.storage.log;

import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import io.pomelo.storage.file.ReadOnlyFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides the files of a closed log whose segments are too large for its disk budget. Between the
 * two steps, the caller writes a manifest with the new size. Methods block, and can be repeated
 * after a failure at any point.
 */
final class SegmentSplit {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentSplit.class);

  /** Exists while a file may hold several segments of the manifest's size. */
  private static final String FLAG_FILE_NAME = "splitting";

  /** From this factor on, the two partly used segments take about an eighth of the budget. */
  private static final int MIN_FACTOR = 8;

  private SegmentSplit() {}

  static boolean isSplitNeeded(long segmentSize, long newSegmentSize) {
    return segmentSize / newSegmentSize >= MIN_FACTOR && segmentSize % newSegmentSize == 0;
  }

  static void beginSplit(FileSystem fileSystem, Path directory) throws IOException {
    Path spareFile = directory.resolve(SegmentPool.SPARE_FILE_NAME);
    if (fileSystem.exists(spareFile)) {
      fileSystem.delete(spareFile);
    }
    try (FileHandle handle = fileSystem.open(directory.resolve(FLAG_FILE_NAME), OpenMode.WRITE)) {
      handle.sync();
    }
    fileSystem.syncDirectory(directory);
  }

  /** Has no effect unless a split has begun. {@code manifest} is durable. */
  static void finishSplit(SegmentFiles files, LogManifest manifest) throws IOException {
    FileSystem fileSystem = files.fileSystem();
    Path flagFile = files.directory().resolve(FLAG_FILE_NAME);
    if (!fileSystem.exists(flagFile)) {
      return;
    }
    if (fileSystem instanceof ReadOnlyFileSystem readOnlyFileSystem) {
      addSegmentViews(files, readOnlyFileSystem);
      return;
    }
    LOGGER.info(
        "Copying the log in {} into segments of {} bytes, because disk-budget was lowered",
        files.directory(),
        files.segmentSize());
    for (long basePosition :
        SegmentFiles.listBasePositions(fileSystem, files.directory()).reversed()) {
      splitFile(files, basePosition, manifest);
    }
    fileSystem.delete(flagFile);
    fileSystem.syncDirectory(files.directory());
  }

  /** Makes each segment that has no file yet readable in the file that still holds it. */
  private static void addSegmentViews(SegmentFiles files, ReadOnlyFileSystem fileSystem)
      throws IOException {
    long segmentSize = files.segmentSize();
    for (long basePosition : SegmentFiles.listBasePositions(fileSystem, files.directory())) {
      Path sourceFile = files.getFile(files.getSegment(basePosition));
      try (FileHandle source = fileSystem.open(sourceFile, OpenMode.READ)) {
        for (long offset = segmentSize; offset < source.getSize(); offset += segmentSize) {
          Path file = files.getFile(files.getSegment(basePosition + offset));
          if (!fileSystem.exists(file)) {
            fileSystem.addFileView(file, sourceFile, offset);
          }
        }
      }
    }
  }

  /**
   * Moves one segment at a time out of the file's end, and so needs the space of only one. A file
   * with another hard link is replaced instead of truncated.
   */
  private static void splitFile(SegmentFiles files, long basePosition, LogManifest manifest)
      throws IOException {
    long segmentSize = files.segmentSize();
    long firstSegment = files.getSegment(basePosition);
    boolean isShared = files.isShared(firstSegment);
    try (FileHandle source = files.fileSystem().open(files.getFile(firstSegment), OpenMode.WRITE)) {
      for (long offset = (source.getSize() - 1) / segmentSize * segmentSize;
          offset > 0;
          offset -= segmentSize) {
        long position = basePosition + offset;
        if (position + segmentSize > manifest.getStartPosition()
            && position < manifest.marker().point().endPosition()) {
          Path file = files.getFile(files.getSegment(position));
          // After a crash, the source of an existing copy may be partly truncated.
          if (!files.fileSystem().exists(file)) {
            files.fileSystem().rename(copyToSpare(files, source, offset), file);
          }
          files.fileSystem().syncDirectory(files.directory());
        }
        if (!isShared) {
          source.truncate(offset);
        }
      }
      source.sync();
    }
    if (isShared) {
      replaceWithCopy(files, firstSegment);
      files.fileSystem().syncDirectory(files.directory());
    }
  }

  /** Gives {@code segment} a file of its own, by way of the spare file. */
  static void replaceWithCopy(SegmentFiles files, long segment) throws IOException {
    Path file = files.getFile(segment);
    try (FileHandle source = files.fileSystem().open(file, OpenMode.READ)) {
      files.fileSystem().rename(copyToSpare(files, source, 0), file);
    }
  }

  private static Path copyToSpare(SegmentFiles files, FileHandle source, long offset)
      throws IOException {
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(files.segmentSize()));
    for (int index = 0; index < content.capacity(); index += Blocks.SIZE) {
      try {
        source.readFully(content.slice(index, Blocks.SIZE), offset + index);
      } catch (IOException e) {
        // If the block belongs to an entry, its checksum fails, and a peer's copy repairs it.
      }
    }
    Path spareFile = files.directory().resolve(SegmentPool.SPARE_FILE_NAME);
    try (FileHandle target = files.fileSystem().open(spareFile, OpenMode.WRITE)) {
      target.writeFully(content, 0);
      target.sync();
    }
    return spareFile;
  }
}
