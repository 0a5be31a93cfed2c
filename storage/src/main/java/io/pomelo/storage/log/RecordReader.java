package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Reads applied message records by log position. All methods are called on the replica thread and
 * do not block. Arrays are borrowed for the call, and their first {@code count} elements may be in
 * any order.
 */
public interface RecordReader {
  /**
   * Appends the record to {@code target} if it is in memory; otherwise returns false. As with
   * {@link #findCachedRange}, the caller compares it with its reference.
   */
  boolean copyCached(long position, int size, ByteBuf target);

  /**
   * Returns the last log entry in memory that starts at or before {@code position}, without a copy.
   * After null, {@link #copyCached} may still find the record.
   */
  default @Nullable CachedRange findCachedRange(long position) {
    return null;
  }

  /**
   * Loads what {@link #copyCached} needs for the records into the processor's cache, and may
   * overwrite {@code positions}. Java has no prefetch instruction, so the caller must store the
   * result in a field.
   */
  default long prefetchCached(long[] positions, int count) {
    return 0;
  }

  /**
   * Passes the records, concatenated in the order of the request, to {@code callback}. Each record
   * is compared with its {@link ReferenceChecksum} in {@code checksums}, and one that comes from
   * disk also with its own checksum. A mismatch on disk fails the read, and starts a repair. The
   * caller bounds the bytes that it has in flight.
   */
  void readRecords(
      long[] positions, int[] sizes, int[] checksums, int count, ReadCallback callback);

  /**
   * Passes at least a record header's worth of bytes at {@code position} to {@code callback}. They
   * are unverified, so a position that is not a record's, such as a mistyped one, reports no
   * damage.
   */
  void readHeader(long position, ReadCallback callback);

  /**
   * Like {@link #readHeader}, but damage around {@code position} fails the read and starts a
   * repair. That costs a read of the whole log entry. A reader with a log must override it.
   */
  default void readVerifiedHeader(long position, ReadCallback callback) {
    readHeader(position, callback);
  }

  /**
   * Loads the records into the page cache for a later {@link #readRecords}, then runs {@code
   * onComplete} on the replica thread. Failures are left for that read to report.
   */
  void prefetchRecords(long[] positions, int[] sizes, int count, Runnable onComplete);
}
