package io.pomelo.bench.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;

/**
 * The ledger's append-only file, used by one thread at a time and locked against other processes.
 *
 * <p>After an 8-byte header (magic and version), each record is {@code i32 CRC32C of the rest | u8
 * committed | u8 id length | id}. Zeros are written ahead of the records, so that a sync has no
 * file metadata to update.
 */
final class LedgerFile implements Closeable {
  static final int MAX_ID_BYTES = 255;
  static final int MAX_BATCH_RECORDS = 512;

  private static final byte[] HEADER = "PMLEDG01".getBytes(UTF_8);
  private static final int DECISION_OFFSET = 4;
  private static final int ID_LENGTH_OFFSET = 5;
  private static final int ID_OFFSET = 6;
  private static final int MAX_RECORD_BYTES = ID_OFFSET + MAX_ID_BYTES;
  private static final int MAX_BATCH_BYTES = MAX_BATCH_RECORDS * MAX_RECORD_BYTES;
  private static final int EXTENT_BYTES = 1 << 20;

  private final Path path;
  private final FileChannel channel;
  private final ByteBuffer batch = ByteBuffer.allocateDirect(MAX_BATCH_BYTES);
  private long endPosition = HEADER.length;
  private long prewrittenPosition;

  private LedgerFile(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /** Opens or creates the file, and passes each stored (id, committed) to {@code visitor}. */
  static LedgerFile open(Path path, BiConsumer<String, Boolean> visitor) throws IOException {
    LedgerFile file =
        new LedgerFile(
            path,
            FileChannel.open(
                path,
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE));
    try {
      file.acquireLock();
      file.recoverRecords(visitor);
      return file;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Adds a record to the batch, which holds up to {@link #MAX_BATCH_RECORDS}. */
  void addRecord(byte[] id, boolean committed) {
    int start = batch.position();
    batch.putInt(0).put((byte) (committed ? 1 : 0)).put((byte) id.length).put(id);
    batch.putInt(start, computeChecksum(batch, start, ID_OFFSET + id.length));
  }

  /** Writes the batch and returns when it is durable. */
  void syncBatch() throws IOException {
    int size = batch.flip().remaining();
    if (endPosition + size > prewrittenPosition) {
      prewriteExtent();
    }
    writeFully(batch, endPosition);
    channel.force(false);
    endPosition += size;
    batch.clear();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void acquireLock() throws IOException {
    try {
      if (channel.tryLock() == null) {
        throw new IOException("ledger " + path + " is in use by another process");
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException("ledger " + path + " is already open in this process", e);
    }
  }

  private void recoverRecords(BiConsumer<String, Boolean> visitor) throws IOException {
    if (channel.size() == 0) {
      writeFully(ByteBuffer.wrap(HEADER), 0);
      channel.force(false);
      try (FileChannel directory = FileChannel.open(path.toAbsolutePath().getParent())) {
        directory.force(true);
      }
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      long firstDifference = content.mismatch(MemorySegment.ofArray(HEADER));
      if (firstDifference >= 0 && firstDifference < HEADER.length) {
        throw new IOException(path + " is not a version 1 ledger file");
      }
      readRecords(content, visitor);
      checkTail(content);
    }
    // This erases a torn batch. Its sync also covers records that a killed process wrote but did
    // not sync, which this process is about to report as decided.
    prewrittenPosition = endPosition;
    prewriteExtent();
  }

  private void readRecords(MemorySegment content, BiConsumer<String, Boolean> visitor) {
    while (content.byteSize() - endPosition >= ID_OFFSET) {
      long available = Math.min(MAX_RECORD_BYTES, content.byteSize() - endPosition);
      ByteBuffer record =
          ByteBuffer.wrap(content.asSlice(endPosition, available).toArray(ValueLayout.JAVA_BYTE));
      int size = ID_OFFSET + Byte.toUnsignedInt(record.get(ID_LENGTH_OFFSET));
      if (size > available || record.getInt(0) != computeChecksum(record, 0, size)) {
        return;
      }
      visitor.accept(
          UTF_8.decode(record.slice(ID_OFFSET, size - ID_OFFSET)).toString(),
          record.get(DECISION_OFFSET) == 1);
      endPosition += size;
    }
  }

  /**
   * A crash tears at most one batch, so data beyond that means that durable records are damaged.
   */
  private void checkTail(MemorySegment content) throws IOException {
    for (long position = endPosition + MAX_BATCH_BYTES; position < content.byteSize(); position++) {
      if (content.get(ValueLayout.JAVA_BYTE, position) != 0) {
        throw new IOException(
            "ledger " + path + " has a corrupt record at position " + endPosition);
      }
    }
  }

  private void prewriteExtent() throws IOException {
    writeFully(ByteBuffer.allocate(EXTENT_BYTES), prewrittenPosition);
    channel.force(false);
    prewrittenPosition += EXTENT_BYTES;
  }

  private void writeFully(ByteBuffer source, long position) throws IOException {
    while (source.hasRemaining()) {
      channel.write(source, position + source.position());
    }
  }

  private static int computeChecksum(ByteBuffer buffer, int recordStart, int recordSize) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(recordStart + DECISION_OFFSET, recordSize - DECISION_OFFSET));
    return (int) checksum.getValue();
  }
}
