package io.pomelo.storage.queue;

import io.pomelo.storage.file.Blocks;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One block of a queue file: a header and entries of one {@link EntryFormat}. The last block of a
 * write is padded and never rewritten, so a torn write cannot damage durable entries.
 */
final class EntryBlock {
  static final int HEADER_BYTES = 32;
  private static final int HEADER_WORDS = HEADER_BYTES / Long.BYTES;

  private static final byte[] ZEROS = new byte[Blocks.SIZE];

  private static final int CHECKSUM_INDEX = 0;
  private static final int VERSION_INDEX = 4;
  private static final int COUNT_INDEX = 6;
  private static final int FIRST_OFFSET_INDEX = 8;
  private static final int QUEUE_ID_INDEX = 16;

  private final ByteBuffer bytes;

  /** Views block {@code blockIndex} of {@code blocks}. */
  EntryBlock(ByteBuffer blocks, int blockIndex) {
    bytes = blocks.slice(blockIndex * Blocks.SIZE, Blocks.SIZE);
  }

  /** Writes the blocks at the position of {@code target}, which is aligned, and advances it. */
  static void encodeBlocks(int queueId, EntryFormat format, EntryBatch entries, ByteBuffer target) {
    for (int i = 0; i < format.countBlocks(entries.getCount()); i++) {
      new EntryBlock(target, target.position() / Blocks.SIZE)
          .encode(queueId, format, entries, i * format.getMaxBlockEntries());
      target.position(target.position() + Blocks.SIZE);
    }
  }

  long getFirstOffset() {
    return bytes.getLong(FIRST_OFFSET_INDEX);
  }

  long getEndOffset() {
    return getFirstOffset() + bytes.getShort(COUNT_INDEX);
  }

  /** Returns the format that the header names, or null if it names none. */
  @Nullable EntryFormat findFormat() {
    return EntryFormat.findByCode(bytes.getShort(VERSION_INDEX));
  }

  boolean hasValidChecksum() {
    return bytes.getInt(CHECKSUM_INDEX) == computeChecksum();
  }

  /** Returns why this is not a valid block of {@code file}, or null if it is one. */
  @Nullable String findDefect(QueueFile file) {
    if (!hasValidChecksum()) {
      return "the block's checksum does not match";
    }
    if (findFormat() != file.format()) {
      return "block version is "
          + bytes.getShort(VERSION_INDEX)
          + ", expected "
          + file.format().getCode();
    }
    int queueId = bytes.getInt(QUEUE_ID_INDEX);
    int count = bytes.getShort(COUNT_INDEX);
    if (queueId != file.queueId()
        || count < 1
        || count > file.format().getMaxBlockEntries()
        || getFirstOffset() < file.firstOffset()
        || getFirstOffset() > file.endOffset() - count) {
      return "a block of queue %d with %d entries from offset %d does not belong to this file"
          .formatted(queueId, count, getFirstOffset());
    }
    return null;
  }

  /** Extends {@code target}, which ends within this block, to at most {@code endOffset}. */
  void copyEntries(EntryFormat format, EntryBatch target, long endOffset) {
    int skippedCount = (int) (target.getEndOffset() - getFirstOffset());
    int count = (int) (Math.min(endOffset, getEndOffset()) - target.getEndOffset());
    target.addEntries(
        bytes.asLongBuffer(), HEADER_WORDS + skippedCount * format.getWordCount(), count, format);
  }

  private void encode(int queueId, EntryFormat format, EntryBatch entries, int firstIndex) {
    int count = Math.min(format.getMaxBlockEntries(), entries.getCount() - firstIndex);
    bytes.put(0, ZEROS);
    bytes.putShort(VERSION_INDEX, (short) format.getCode());
    bytes.putShort(COUNT_INDEX, (short) count);
    bytes.putLong(FIRST_OFFSET_INDEX, entries.getFirstOffset() + firstIndex);
    bytes.putInt(QUEUE_ID_INDEX, queueId);
    entries.copyEntries(firstIndex, count, bytes.asLongBuffer(), HEADER_WORDS, format);
    bytes.putInt(CHECKSUM_INDEX, computeChecksum());
  }

  private int computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(VERSION_INDEX, Blocks.SIZE - VERSION_INDEX));
    return (int) checksum.getValue();
  }
}
