package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.pomelo.protocol.Checksums;
import io.pomelo.protocol.Limits;
import io.pomelo.storage.file.Blocks;

/**
 * Accesses the entry that starts at {@code offset} in a buffer, without moving the buffer's
 * indexes. In memory and on the network, entries follow each other directly. On disk, each is
 * padded to a whole block, and positions count that padding: byte {@code n} of an entry has the
 * entry's position plus {@code n}.
 *
 * <pre>
 *  0  i32  write epoch on disk (see {@link LogManifest}); 0 elsewhere
 *  4  i32  CRC32C of the bytes from offset 8 to the end
 *  8  i32  size of header and payload
 * 12  u8   format version
 * 13  u8   type, defined by the replication layer
 * 14  u16  0
 * 16  i32  nonce, which only the checksum reads
 * 20  i32  checksum of the previous entry
 * 24  i64  term
 * 32  i64  index
 * 40  i64  position
 * 48  i64  the leader's wall time in epoch milliseconds
 * 56       payload
 * </pre>
 */
public final class LogEntry {
  public static final int HEADER_SIZE = 56;

  /** The limit on header and payload together. */
  public static final int MAX_SIZE = 16 << 20;

  static final int WRITE_EPOCH_OFFSET = 0;
  static final int SIZE_OFFSET = 8;

  private static final int VERSION = 1;
  private static final int CHECKSUM_OFFSET = 4;
  private static final int VERSION_OFFSET = 12;
  private static final int TYPE_OFFSET = 13;
  private static final int NONCE_OFFSET = 16;
  private static final int PREVIOUS_CHECKSUM_OFFSET = 20;
  private static final int TERM_OFFSET = 24;
  private static final int INDEX_OFFSET = 32;
  private static final int POSITION_OFFSET = 40;
  private static final int TIMESTAMP_OFFSET = 48;

  private LogEntry() {}

  /** Seals {@code entry} with nonce 0, so that equal arguments give an equal checksum. */
  public static void seal(ByteBuf entry, LogPoint previous, int type, long term, long timestampMs) {
    seal(entry, previous, type, term, timestampMs, /* nonce= */ 0);
  }

  /**
   * Writes the header of the successor of {@code previous}. The readable bytes of {@code entry} are
   * {@link #HEADER_SIZE} reserved bytes followed by the payload. Entries that differ only in {@code
   * nonce} have different checksums.
   */
  public static void seal(
      ByteBuf entry, LogPoint previous, int type, long term, long timestampMs, int nonce) {
    int offset = entry.readerIndex();
    Limits.checkLimit("log entry size", entry.readableBytes(), MAX_SIZE, "bytes");
    entry
        .setZero(offset, HEADER_SIZE)
        .setInt(offset + SIZE_OFFSET, entry.readableBytes())
        .setByte(offset + VERSION_OFFSET, VERSION)
        .setByte(offset + TYPE_OFFSET, type)
        .setInt(offset + NONCE_OFFSET, nonce)
        .setInt(offset + PREVIOUS_CHECKSUM_OFFSET, previous.checksum())
        .setLong(offset + TERM_OFFSET, term)
        .setLong(offset + INDEX_OFFSET, previous.index() + 1)
        .setLong(offset + POSITION_OFFSET, previous.endPosition())
        .setLong(offset + TIMESTAMP_OFFSET, timestampMs);
    entry.setInt(offset + CHECKSUM_OFFSET, computeChecksum(entry, offset));
  }

  /** Returns the size of header and payload, without padding. */
  public static int getSize(ByteBuf buffer, int offset) {
    return buffer.getInt(offset + SIZE_OFFSET);
  }

  public static int getType(ByteBuf buffer, int offset) {
    return buffer.getUnsignedByte(offset + TYPE_OFFSET);
  }

  public static long getTerm(ByteBuf buffer, int offset) {
    return buffer.getLong(offset + TERM_OFFSET);
  }

  public static long getIndex(ByteBuf buffer, int offset) {
    return buffer.getLong(offset + INDEX_OFFSET);
  }

  public static long getPosition(ByteBuf buffer, int offset) {
    return buffer.getLong(offset + POSITION_OFFSET);
  }

  public static long getTimestampMs(ByteBuf buffer, int offset) {
    return buffer.getLong(offset + TIMESTAMP_OFFSET);
  }

  /** Returns the point of the log that ends with this entry. */
  public static LogPoint getPoint(ByteBuf buffer, int offset) {
    return new LogPoint(
        getTerm(buffer, offset),
        getIndex(buffer, offset),
        getPosition(buffer, offset) + Blocks.alignUp(getSize(buffer, offset)),
        buffer.getInt(offset + CHECKSUM_OFFSET));
  }

  /** Returns whether a whole entry with a valid checksum ends within the buffer's writer index. */
  public static boolean isIntact(ByteBuf buffer, int offset) {
    int availableBytes = buffer.writerIndex() - offset;
    return availableBytes >= HEADER_SIZE
        && hasValidHeader(buffer, offset)
        && getSize(buffer, offset) <= availableBytes
        && buffer.getInt(offset + CHECKSUM_OFFSET) == computeChecksum(buffer, offset);
  }

  /** Returns whether the entry directly follows {@code previous}. */
  public static boolean isSuccessor(ByteBuf buffer, int offset, LogPoint previous) {
    return getIndex(buffer, offset) == previous.index() + 1
        && getPosition(buffer, offset) == previous.endPosition()
        && getTerm(buffer, offset) >= previous.term()
        && buffer.getInt(offset + PREVIOUS_CHECKSUM_OFFSET) == previous.checksum();
  }

  /** Returns whether the version is known and the size is within its limits. */
  static boolean hasValidHeader(ByteBuf buffer, int offset) {
    int size = getSize(buffer, offset);
    return buffer.getByte(offset + VERSION_OFFSET) == VERSION
        && size >= HEADER_SIZE
        && size <= MAX_SIZE;
  }

  private static int computeChecksum(ByteBuf buffer, int offset) {
    return Checksums.computeCrc32c(
        buffer, offset + SIZE_OFFSET, getSize(buffer, offset) - SIZE_OFFSET);
  }
}
