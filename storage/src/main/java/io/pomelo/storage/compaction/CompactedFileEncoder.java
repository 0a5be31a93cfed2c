package io.pomelo.storage.compaction;

import io.netty.buffer.ByteBuf;

/** Produces the bytes of one {@link CompactedFile}, in order. One thread uses it at a time. */
final class CompactedFileEncoder {
  /** Bounds what the read of a single record must decode. */
  private static final int PAGE_BYTES = 128 << 10;

  private final long fileId;
  private final PositionMap directory = new PositionMap();
  private long recordBytes;

  CompactedFileEncoder(long fileId) {
    this.fileId = fileId;
  }

  long getFileId() {
    return fileId;
  }

  /** Returns the size of the pages so far. */
  long getLength() {
    return directory.getTotalBytes();
  }

  /**
   * Appends to {@code target} the pages for {@code records}, whose bytes it consumes from {@code
   * content}.
   */
  void encodePages(PositionMap records, ByteBuf content, ByteBuf target) {
    int index = 0;
    while (index < records.getCount()) {
      PositionMap page = new PositionMap();
      for (; index < records.getCount() && page.getTotalBytes() < PAGE_BYTES; index++) {
        page.addRange(records.getPosition(index), records.getSize(index));
      }
      int pageStart = target.writerIndex();
      target
          .writeBytes(CompactedFile.PAGE_FORMAT.encode(page))
          .writeBytes(content, (int) page.getTotalBytes());
      directory.addRange(page.getPosition(0), target.writerIndex() - pageStart);
    }
    recordBytes += records.getTotalBytes();
  }

  /** Appends the end of the file to {@code target}. There must be a page. */
  CompactedFile encodeDirectory(ByteBuf target) {
    ByteBuf envelope = CompactedFile.DIRECTORY_FORMAT.encode(directory);
    long length = getLength() + envelope.readableBytes();
    target.writeBytes(envelope);
    return new CompactedFile(fileId, directory.getPosition(0), recordBytes, getLength(), length);
  }
}
