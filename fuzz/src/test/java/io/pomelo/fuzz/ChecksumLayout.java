package io.pomelo.fuzz;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Checksums;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.file.Blocks;
import io.pomelo.storage.file.FileFormat;
import io.pomelo.storage.log.LogEntry;

/** The checksummed units of the formats. Each checksum covers the rest of its unit. */
enum ChecksumLayout {
  ENVELOPE(0),
  LOG_ENTRY(4),
  QUEUE_BLOCK(0),
  RECORD(4);

  private static final int MIN_SIZE = 16;

  private final int checksumOffset;

  ChecksumLayout(int checksumOffset) {
    this.checksumOffset = checksumOffset;
  }

  boolean hasValidChecksum(ByteBuf buffer, int index) {
    return isComplete(buffer, index)
        && buffer.getInt(index + checksumOffset) == computeChecksum(buffer, index);
  }

  void repairChecksum(ByteBuf buffer, int index) {
    if (isComplete(buffer, index)) {
      buffer.setInt(index + checksumOffset, computeChecksum(buffer, index));
    }
  }

  boolean isComplete(ByteBuf buffer, int index) {
    int availableBytes = buffer.writerIndex() - index;
    return availableBytes >= MIN_SIZE
        && getSize(buffer, index) >= MIN_SIZE
        && getSize(buffer, index) <= availableBytes;
  }

  int getSize(ByteBuf buffer, int index) {
    return switch (this) {
      case ENVELOPE ->
          FileFormat.HEADER_SIZE + buffer.getInt(index + FileFormat.HEADER_SIZE - Integer.BYTES);
      case LOG_ENTRY -> LogEntry.getSize(buffer, index);
      case QUEUE_BLOCK -> index % Blocks.SIZE == 0 ? Blocks.SIZE : 0;
      case RECORD -> MessageRecord.getSize(buffer, index);
    };
  }

  private int computeChecksum(ByteBuf buffer, int index) {
    int start = checksumOffset + Integer.BYTES;
    return Checksums.computeCrc32c(buffer, index + start, getSize(buffer, index) - start);
  }
}
