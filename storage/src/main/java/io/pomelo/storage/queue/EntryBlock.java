package io.pomelo.storage.queue;

import io.pomelo.storage.file.Blocks;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One block of a queue file: a header and up to 127 entries. The last block of a write is padded
 * and never rewritten, so a torn write cannot damage durable entries.
 */
final class EntryBlock {
  private static final int HEADER_BYTES = 32;
  private static final int HEADER_WORDS = HEADER_BYTES / Long.BYTES;
  static final int MAX_ENTRIES = (Blocks.SIZE - HEADER_BYTES) / EntryBatch.ENTRY_BYTES;
  private static final byte[] ZEROS = new byte[Blocks.SIZE];
  private static final short FORMAT_VERSION = 1;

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

  static int countBlocks(int entryCount) {
    return Math.ceilDiv(entryCount, MAX_ENTRIES);
  }

  /** Writes the blocks at the position of {@code target}, which is aligned, and advances it. */
  static void encodeBlocks(int queueId, EntryBatch entries, ByteBuffer target) {
    for (int i = 0; i < countBlocks(entries.getCount()); i++) {
      new EntryBlock(target, target.position() / Blocks.SIZE)
          .encode(queueId, entries, i * MAX_ENTRIES);
      target.position(target.position() + Blocks.SIZE);
    }
  }

  long getFirstOffset() {
    return bytes.getLong(FIRST_OFFSET_INDEX);
  }

  long getEndOffset() {
    return getFirstOffset() + bytes.getShort(COUNT_INDEX);
  }

  boolean hasValidChecksum() {
    return bytes.getInt(CHECKSUM_INDEX) == computeChecksum();
  }

  /** Returns why this is not a valid block of {@code file}, or null if it is one. */
  @Nullable String findDefect(QueueFile file) {
    if (!hasValidChecksum()) {
      return "the block's checksum does not match";
    }
    if (bytes.getShort(VERSION_INDEX) != FORMAT_VERSION) {
      return "block version is " + bytes.getShort(VERSION_INDEX) + ", expected " + FORMAT_VERSION;
    }
    int queueId = bytes.getInt(QUEUE_ID_INDEX);
    int count = bytes.getShort(COUNT_INDEX);
    if (queueId != file.queueId()
        || count < 1
        || count > MAX_ENTRIES
        || getFirstOffset() < file.firstOffset()
        || getFirstOffset() > file.endOffset() - count) {
      return "a block of queue %d with %d entries from offset %d does not belong to this file"
          .formatted(queueId, count, getFirstOffset());
    }
    return null;
  }

  /** Extends {@code target}, which ends within this block, to at most {@code endOffset}. */
  void copyEntries(EntryBatch target, long endOffset) {
    int skippedCount = (int) (target.getEndOffset() - getFirstOffset());
    int count = (int) (Math.min(endOffset, getEndOffset()) - target.getEndOffset());
    target.addEntries(
        bytes.asLongBuffer(), HEADER_WORDS + skippedCount * EntryBatch.ENTRY_WORDS, count);
  }

  private void encode(int queueId, EntryBatch entries, int firstIndex) {
    int count = Math.min(MAX_ENTRIES, entries.getCount() - firstIndex);
    bytes.put(0, ZEROS);
    bytes.putShort(VERSION_INDEX, FORMAT_VERSION);
    bytes.putShort(COUNT_INDEX, (short) count);
    bytes.putLong(FIRST_OFFSET_INDEX, entries.getFirstOffset() + firstIndex);
    bytes.putInt(QUEUE_ID_INDEX, queueId);
    entries.copyEntries(firstIndex, count, bytes.asLongBuffer(), HEADER_WORDS);
    bytes.putInt(CHECKSUM_INDEX, computeChecksum());
  }

  private int computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(VERSION_INDEX, Blocks.SIZE - VERSION_INDEX));
    return (int) checksum.getValue();
  }
}
