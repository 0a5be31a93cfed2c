package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileHandle;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Converts entries to their disk form, padded to whole blocks and stamped with the write epoch, and
 * writes them through an aligned staging buffer. Blocks; one thread uses it at a time.
 */
final class SegmentWriter implements Closeable {
  private static final int MAX_STAGING_SIZE = 4 << 20;

  private static final int NO_EPOCH = -1;

  private final SegmentFiles files;
  private final SegmentPool pool;
  private final ByteBuffer padding = ByteBuffer.allocate(Blocks.SIZE);

  /** The bytes from {@link #stagingPosition} on. Its limit never crosses a segment boundary. */
  private final ByteBuffer staging;

  private long stagingPosition;
  private int writeEpoch = NO_EPOCH;

  /** The segment of {@link #stagingPosition}. */
  private @Nullable FileHandle handle;

  SegmentWriter(SegmentFiles files, SegmentPool pool) {
    this.files = files;
    this.pool = pool;
    this.staging = Blocks.allocateAligned(files.getLengthInSegment(0, MAX_STAGING_SIZE));
  }

  /** Writes consecutive entries. Within a write epoch, they continue those of the previous call. */
  void writeEntries(ByteBuf entries, int entryEpoch) throws IOException {
    if (entryEpoch != writeEpoch) {
      close();
      writeEpoch = entryEpoch;
      resetStaging(LogEntry.getPosition(entries, 0));
    }
    ByteBuffer source = entries.nioBuffer().slice();
    for (int offset = 0; offset < entries.writerIndex(); ) {
      int size = LogEntry.getSize(entries, offset);
      staging.putInt(writeEpoch);
      stageBytes(source, offset + Integer.BYTES, size - Integer.BYTES);
      stageBytes(padding, 0, (int) Blocks.alignUp(size) - size);
      offset += size;
    }
  }

  /**
   * Forgets the write position after a failure, so that the next entries may repeat earlier ones.
   */
  void rewind() {
    writeEpoch = NO_EPOCH;
  }

  /** Makes all entries durable. */
  void sync() throws IOException {
    if (staging.position() > 0) {
      flushStaging();
    }
    if (handle != null) {
      handle.sync();
    }
  }

  private void stageBytes(ByteBuffer source, int offset, int length) throws IOException {
    for (int copiedBytes = 0; copiedBytes < length; ) {
      int byteCount = Math.min(length - copiedBytes, staging.remaining());
      staging
          .put(staging.position(), source, offset + copiedBytes, byteCount)
          .position(staging.position() + byteCount);
      copiedBytes += byteCount;
      if (!staging.hasRemaining()) {
        flushStaging();
      }
    }
  }

  private void flushStaging() throws IOException {
    if (handle == null) {
      handle = pool.openSegment(files.getSegment(stagingPosition));
    }
    long endPosition = stagingPosition + staging.position();
    handle.writeFully(staging.flip(), files.getFileOffset(stagingPosition));
    if (files.getFileOffset(endPosition) == 0) {
      handle.sync();
      close();
    }
    resetStaging(endPosition);
  }

  private void resetStaging(long position) {
    stagingPosition = position;
    staging.clear().limit(files.getLengthInSegment(position, staging.capacity()));
  }

  @Override
  public void close() throws IOException {
    if (handle != null) {
      handle.close();
      handle = null;
    }
  }
}
