package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.storage.CorruptionException;
import io.pomelo.storage.file.Blocks;
import java.io.Closeable;
import java.io.IOException;

/** Reads consecutive entries from disk, verifying the checksum and position of each. Blocks. */
final class EntryScanner implements Closeable {
  private final SegmentFiles files;
  private final SegmentCursor cursor;
  private final int readSize;

  /** Its readable bytes are the log bytes from {@link #position} on. */
  private final ByteBuf buffer;

  private long position;
  private int writeEpoch;

  /** Starts at the entry boundary {@code position}, and reads {@code readSize} bytes at a time. */
  EntryScanner(SegmentFiles files, ByteBufAllocator allocator, long position, int readSize) {
    this.files = files;
    this.cursor = new SegmentCursor(files);
    this.readSize = readSize;
    this.buffer = allocator.directBuffer(readSize);
    this.position = position;
  }

  /**
   * Returns the next entry, without padding, as a view that is valid until the next call.
   *
   * @throws CorruptionException if there is no intact entry for this position
   */
  ByteBuf readEntry() throws IOException {
    fillBuffer(Blocks.SIZE);
    if (!LogEntry.hasValidHeader(buffer, buffer.readerIndex())
        || LogEntry.getPosition(buffer, buffer.readerIndex()) != position) {
      throw files.newCorruptionException(position, "the entry header is invalid");
    }
    int size = LogEntry.getSize(buffer, buffer.readerIndex());
    int paddedSize = (int) Blocks.alignUp(size);
    fillBuffer(paddedSize);
    ByteBuf entry = buffer.slice(buffer.readerIndex(), size);
    if (!LogEntry.isIntact(entry, 0)) {
      long lastSegment = files.getSegment(position + size - 1);
      String extent =
          lastSegment == files.getSegment(position)
              ? ""
              : "; the entry ends in " + files.getFile(lastSegment);
      throw files.newCorruptionException(position, "the entry checksum does not match" + extent);
    }
    writeEpoch = entry.getInt(LogEntry.WRITE_EPOCH_OFFSET);
    buffer.skipBytes(paddedSize);
    position += paddedSize;
    return entry.setInt(LogEntry.WRITE_EPOCH_OFFSET, 0);
  }

  /** Returns the write epoch that the entry last returned has on disk. */
  int getWriteEpoch() {
    return writeEpoch;
  }

  /** Returns whether {@link #readEntry} would need no further I/O. */
  boolean hasBufferedEntry() {
    return buffer.isReadable(Blocks.SIZE)
        && buffer.readableBytes() >= Blocks.alignUp(LogEntry.getSize(buffer, buffer.readerIndex()));
  }

  private void fillBuffer(int length) throws IOException {
    int missingBytes = length - buffer.readableBytes();
    if (missingBytes > 0) {
      buffer.discardReadBytes();
      int bufferedBytes = buffer.readableBytes();
      cursor.readBytes(
          position + bufferedBytes,
          missingBytes,
          Math.max(missingBytes, readSize - bufferedBytes),
          buffer);
    }
  }

  @Override
  public void close() throws IOException {
    buffer.release();
    cursor.close();
  }
}
