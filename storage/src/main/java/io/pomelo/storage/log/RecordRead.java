package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.protocol.record.MessageRecord;
import io.pomelo.storage.CorruptionException;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A set of records to read from disk in log order, with one I/O call for each run of nearby
 * records.
 */
final class RecordRead {
  /**
   * A gap costs as much as another I/O call at about 40 KiB, both on local flash and on a volume of
   * 3,000 IOPS and 125 MB/s. The limit is higher because log syncs need those IOPS too.
   */
  private static final int MAX_GAP_BYTES = 64 << 10;

  private static final int MAX_RUN_BYTES = 1 << 20;

  /** In the page cache, a gap costs as much as another call at about this size. */
  private static final int MAX_CACHED_GAP_BYTES = 8 << 10;

  /**
   * A miss in the page cache can start a read of just the requested bytes. A shorter run is
   * therefore requested whole, unless the previous one was cached.
   */
  private static final int MIN_SPLIT_RUN_BYTES = 128 << 10;

  /** Receives record {@code index}, which is at {@code offset} in {@code run}. */
  private interface RecordVisitor {
    void visitRecord(int index, ByteBuf run, int offset) throws CorruptionException;
  }

  private final SegmentFiles files;
  private final long[] positions;
  private final int[] sizes;
  private final int[] checksums;
  private final int[] targetOffsets;
  private int count;
  private long startPosition = Long.MAX_VALUE;
  private long endPosition;

  RecordRead(SegmentFiles files, int capacity) {
    this.files = files;
    this.positions = new long[capacity];
    this.sizes = new int[capacity];
    this.checksums = new int[capacity];
    this.targetOffsets = new int[capacity];
  }

  void addRecord(long position, int size, int checksum, int targetOffset) {
    positions[count] = position;
    sizes[count] = size;
    checksums[count] = checksum;
    targetOffsets[count++] = targetOffset;
    startPosition = Math.min(startPosition, position);
    endPosition = Math.max(endPosition, position + size);
  }

  boolean isEmpty() {
    return count == 0;
  }

  long getStartPosition() {
    return startPosition;
  }

  long getEndPosition() {
    return endPosition;
  }

  /** Verifies each record and copies it to its offset in {@code target}. Blocks. */
  void copyRecords(ByteBufAllocator allocator, ByteBuf target) throws IOException {
    visitRecords(
        allocator,
        (index, run, offset) -> {
          if (!MessageRecord.isIntact(run, offset, sizes[index])) {
            throw files.newCorruptionException(
                positions[index],
                "the record of " + sizes[index] + " bytes does not match its checksum");
          }
          if (!ReferenceChecksum.matchesHeader(checksums[index], run, offset)) {
            throw files.newCorruptionException(
                positions[index],
                "the record of "
                    + sizes[index]
                    + " bytes does not match the checksum in its reference");
          }
          target.setBytes(targetOffsets[index], run, offset, sizes[index]);
        });
  }

  /** Reads the records only to load them into the page cache. Blocks. */
  void prefetchRecords(ByteBufAllocator allocator) throws IOException {
    visitRecords(allocator, (index, run, offset) -> {});
  }

  private void visitRecords(ByteBufAllocator allocator, RecordVisitor visitor) throws IOException {
    int[] order = sortByPosition();
    ByteBuf run = allocator.directBuffer();
    try (SegmentCursor cursor = new SegmentCursor(files)) {
      boolean isCached = false;
      int next = 0;
      while (next < count) {
        int first = next;
        long runStart = positions[order[first]];
        long runEnd = runStart;
        do {
          runEnd = Math.max(runEnd, positions[order[next]] + sizes[order[next]]);
          next++;
        } while (next < count
            && positions[order[next]] - runEnd <= MAX_GAP_BYTES
            && runEnd - runStart < MAX_RUN_BYTES);
        int runLength = (int) (runEnd - runStart);
        run.clear().ensureWritable(runLength);
        int maxGapBytes =
            isCached || runLength >= MIN_SPLIT_RUN_BYTES ? MAX_CACHED_GAP_BYTES : MAX_GAP_BYTES;
        isCached = tryReadCached(cursor, Arrays.copyOfRange(order, first, next), maxGapBytes, run);
        if (isCached) {
          run.writerIndex(runLength);
        } else {
          cursor.readBytes(runStart, runLength, runLength, run);
        }
        for (int i = first; i < next; i++) {
          visitor.visitRecord(order[i], run, (int) (positions[order[i]] - runStart));
        }
      }
    } finally {
      run.release();
    }
  }

  /**
   * Reads the records {@code indexes} from the page cache to their offsets in {@code run}, skipping
   * large gaps.
   */
  private boolean tryReadCached(SegmentCursor cursor, int[] indexes, int maxGapBytes, ByteBuf run) {
    long runStart = positions[indexes[0]];
    int next = 0;
    while (next < indexes.length) {
      long start = positions[indexes[next]];
      long end = start;
      do {
        end = Math.max(end, positions[indexes[next]] + sizes[indexes[next]]);
        next++;
      } while (next < indexes.length && positions[indexes[next]] - end <= maxGapBytes);
      if (!cursor.tryReadCached(
          start, run.nioBuffer((int) (start - runStart), (int) (end - start)))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the record indexes in position order. Sorting (rank, index) pairs as longs avoids
   * boxing.
   */
  private int[] sortByPosition() {
    long[] sortedPositions = Arrays.copyOf(positions, count);
    Arrays.sort(sortedPositions);
    return IntStream.range(0, count)
        .mapToLong(
            index ->
                ((long) Arrays.binarySearch(sortedPositions, positions[index]) << Integer.SIZE)
                    | index)
        .sorted()
        .mapToInt(pair -> (int) pair)
        .toArray();
  }
}
