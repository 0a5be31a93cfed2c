package io.pomelo.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. All methods block, and several threads may call them concurrently. */
public interface FileHandle extends Closeable {
  /**
   * Fills the remainder of {@code target} with the bytes at {@code offset}.
   *
   * @throws java.io.EOFException if the file ends first; {@code target} then holds what was read
   */
  void readFully(ByteBuffer target, long offset) throws IOException;

  /**
   * Like {@link #readFully}, but returns false instead of waiting for the device or failing. A
   * handle that cannot tell always returns false.
   */
  default boolean tryReadCached(ByteBuffer target, long offset) {
    return false;
  }

  /** Writes the remainder of {@code source} at {@code offset}, extending the file if necessary. */
  void writeFully(ByteBuffer source, long offset) throws IOException;

  /**
   * Reserves disk space for a range without writing it, and extends the file if necessary. New
   * space reads as zeros. Returns false if the file system cannot, also for lack of space. The file
   * must still have the name under which it was opened.
   */
  default boolean tryAllocate(long offset, long length) throws IOException {
    return false;
  }

  /** Makes the content and size durable (fdatasync), but not the file's directory entry. */
  void sync() throws IOException;

  long getSize() throws IOException;

  /** Shortens the file to {@code size} bytes, if it is longer. */
  void truncate(long size) throws IOException;
}
