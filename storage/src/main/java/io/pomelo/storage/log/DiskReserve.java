package io.pomelo.storage.log;

import io.pomelo.storage.DiskFullException;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileHandle;
import io.pomelo.storage.file.FileSystem;
import io.pomelo.storage.file.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * A file of zeros that holds disk space for the time when something else has filled the device.
 * Shortening it lets a write that lacked space succeed. Methods block, and one thread calls them at
 * a time.
 */
public final class DiskReserve {
  /** A step of recovery that can be repeated after it has failed at any point. */
  @FunctionalInterface
  public interface RecoveryStep<T> {
    T run() throws IOException;
  }

  private static final String FILE_NAME = "reserve";
  private static final int SEGMENT_COUNT = 4;
  private static final long MAX_BYTES = 128 << 20;

  /** Whatever fills the device also takes released space, so the reserve is released in parts. */
  private static final int PART_COUNT = 8;

  private final SegmentFiles files;
  private final Path file;
  private final long fullBytes;
  private long size;

  DiskReserve(SegmentFiles files, long nominalSegmentSize) throws IOException {
    this.files = files;
    file = files.directory().resolve(FILE_NAME);
    fullBytes = computeFullBytes(nominalSegmentSize);
    if (files.fileSystem().exists(file)) {
      refreshSize();
    }
  }

  /** Reads the size from the file, which another program may have shortened or deleted. */
  void refreshSize() throws IOException {
    try (FileHandle handle = files.fileSystem().open(file, OpenMode.READ)) {
      size = handle.getSize() / Blocks.SIZE * Blocks.SIZE;
    } catch (NoSuchFileException e) {
      size = 0;
    }
  }

  static long computeFullBytes(long segmentSize) {
    return Math.min(SEGMENT_COUNT * segmentSize, MAX_BYTES);
  }

  boolean isFull() {
    return size >= fullBytes;
  }

  /** Compares the size with half of the full size, as {@link Long#compare} does. */
  int compareToHalf() {
    return Long.compare(size, fullBytes / 2);
  }

  /** Appends at most the aligned buffer {@code zeros}. */
  void extendFile(ByteBuffer zeros) throws IOException {
    int length = (int) Math.min(zeros.capacity(), fullBytes - size);
    try (FileHandle handle = files.fileSystem().open(file, OpenMode.DIRECT_WRITE)) {
      handle.writeFully(zeros.clear().limit(length), size);
      handle.sync();
    }
    size += length;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void releasePart() throws IOException {
    truncateFile(Math.max(0, size - Blocks.alignUp(fullBytes / PART_COUNT)));
  }

  /** Releases what a larger disk budget has reserved, and returns false if there is none. */
  boolean releaseSurplus() throws IOException {
    boolean hasSurplus = size > fullBytes;
    if (hasSurplus) {
      truncateFile(fullBytes);
    }
    return hasSurplus;
  }

  private void truncateFile(long newSize) throws IOException {
    try (FileHandle handle = files.fileSystem().open(file, OpenMode.WRITE)) {
      handle.truncate(newSize);
      size = newSize;
      // A journaling file system reuses the blocks only after it has committed the truncation.
      handle.sync();
    }
  }

  /**
   * Repeats {@code step} while it lacks space and the reserve in {@code logDirectory}, whose log is
   * not open, has some. On a copy-on-write file system, even an overwrite needs space.
   */
  public static <T> T runRecoveryStep(
      FileSystem fileSystem, Path logDirectory, RecoveryStep<T> step) throws IOException {
    Path file = logDirectory.resolve(FILE_NAME);
    for (int remainingParts = PART_COUNT; ; remainingParts--) {
      try {
        return step.run();
      } catch (DiskFullException e) {
        if (remainingParts == 0 || !fileSystem.exists(file)) {
          throw e;
        }
        try (FileHandle handle = fileSystem.open(file, OpenMode.WRITE)) {
          long blockCount = handle.getSize() / Blocks.SIZE;
          handle.truncate(blockCount * (remainingParts - 1) / remainingParts * Blocks.SIZE);
          handle.sync();
        }
      }
    }
  }
}
