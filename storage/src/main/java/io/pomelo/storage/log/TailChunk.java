package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.pomelo.storage.file.Blocks;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries, without padding, in one buffer. Written bytes never change while a slice of
 * the buffer is retained, so other threads can send or write slices without a copy.
 */
final class TailChunk {
  /** Limits the heap arrays to about 5% of the buffer's size. */
  private static final int MIN_MEAN_ENTRY_SIZE = 256;

  private final ByteBuf buffer;
  private final long firstIndex;

  /**
   * Entry {@code i} has log position {@code positions[i]}; element {@code entryCount} is the end.
   */
  private long[] positions = new long[16];

  /** The buffer offsets that correspond to {@link #positions}. */
  private int[] offsets = new int[16];

  private int entryCount;

  /** Takes ownership of the empty {@code buffer}. */
  TailChunk(ByteBuf buffer, long firstIndex, long startPosition) {
    this.buffer = buffer;
    this.firstIndex = firstIndex;
    positions[0] = startPosition;
  }

  ByteBuf getBuffer() {
    return buffer;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getStartPosition() {
    return positions[0];
  }

  long getEndPosition() {
    return positions[entryCount];
  }

  boolean canAppend(int size) {
    boolean isTruncated = buffer.writerIndex() != offsets[entryCount];
    return !isTruncated
        && buffer.isWritable(size)
        && entryCount < buffer.capacity() / MIN_MEAN_ENTRY_SIZE;
  }

  void append(ByteBuf source, int offset, int size) {
    if (entryCount + 1 == positions.length) {
      positions = Arrays.copyOf(positions, 2 * positions.length);
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    buffer.writeBytes(source, offset, size);
    positions[entryCount + 1] = positions[entryCount] + Blocks.alignUp(size);
    offsets[++entryCount] = buffer.writerIndex();
  }

  /** Drops the entries after {@code index}, which this chunk holds. Their bytes are not reused. */
  void truncateAfter(long index) {
    entryCount = (int) (index - firstIndex + 1);
  }

  LogPoint getPoint(long index) {
    return LogEntry.getPoint(buffer, offsets[(int) (index - firstIndex)]);
  }

  /** See {@link CommitLog#getCachedEntries}. */
  @Nullable ByteBuf getEntries(long position, int maxBytes) {
    int first = Arrays.binarySearch(positions, 0, entryCount, position);
    if (first < 0) {
      return null;
    }
    int end = first + 1;
    while (end < entryCount && offsets[end + 1] - offsets[first] <= maxBytes) {
      end++;
    }
    // Not retainedSlice: a duplicate of that has the indexes of the pooled parent buffer.
    return buffer.slice(offsets[first], offsets[end] - offsets[first]).retain();
  }

  /** Returns the last entry that starts at or before {@code position}; there must be one. */
  CachedRange getRange(long position) {
    int match = Arrays.binarySearch(positions, 0, entryCount, position);
    int entry = match >= 0 ? match : -match - 2;
    return new CachedRange(
        buffer, offsets[entry], positions[entry], offsets[entry + 1] - offsets[entry]);
  }
}
