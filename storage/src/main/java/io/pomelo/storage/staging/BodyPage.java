package io.pomelo.storage.staging;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Checksums;
import io.pomelo.protocol.record.MessageRecord;
import java.nio.ByteBuffer;

/** Records of one due second, each preceded by its log position, in a buffer of fixed size. */
final class BodyPage {
  /** Receives a record's log position and its offset in the page. */
  interface RecordVisitor {
    void visitRecord(long position, int offset);
  }

  private final int pageId;
  private final ByteBuf buffer;
  private final ByteBuffer view;
  private int recordCount;
  private long highestPosition;

  /** Whether {@link BodyCache} finds the records of this page. */
  boolean isIndexed;

  /** Takes ownership of the empty {@code buffer}. */
  BodyPage(int pageId, ByteBuf buffer) {
    this.pageId = pageId;
    this.buffer = buffer;
    view = buffer.nioBuffer(0, buffer.capacity());
  }

  static int computeStoredSize(int recordSize) {
    return Long.BYTES + recordSize;
  }

  int getPageId() {
    return pageId;
  }

  ByteBuf getBuffer() {
    return buffer;
  }

  /** Returns the buffer's whole memory, from which a load takes far fewer instructions. */
  ByteBuffer getView() {
    return view;
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Returns the highest log position among the appended records. */
  long getHighestPosition() {
    return highestPosition;
  }

  int computeChecksum() {
    return Checksums.computeCrc32c(buffer, 0, buffer.writerIndex());
  }

  boolean hasSpaceFor(int recordSize) {
    return buffer.isWritable(computeStoredSize(recordSize));
  }

  /** Appends a record and returns its offset, or -1 if {@code source} does not have it. */
  int appendRecord(long position, int size, RecordSource source) {
    int startIndex = buffer.writerIndex();
    if (!source.copyRecord(position, size, buffer.writeLong(position))) {
      buffer.writerIndex(startIndex);
      return -1;
    }
    recordCount++;
    highestPosition = Math.max(highestPosition, position);
    return startIndex + Long.BYTES;
  }

  /** Fills an empty page with the {@code content} of one that had {@code count} records. */
  void restoreRecords(ByteBuffer content, int count) {
    buffer.writeBytes(content);
    recordCount = count;
  }

  void visitRecords(RecordVisitor visitor) {
    for (int index = 0; index < buffer.writerIndex(); ) {
      int offset = index + Long.BYTES;
      visitor.visitRecord(buffer.getLong(index), offset);
      index = offset + MessageRecord.getSize(buffer, offset);
    }
  }
}
