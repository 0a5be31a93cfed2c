package io.pomelo.storage.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.pomelo.storage.StorageExecutors;
import io.pomelo.storage.file.Blocks;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The newest entries, off the heap, for the log writer, replication, apply and delivery. Entries
 * are copied into large chunks because retaining the callers' buffers would pin an unknown amount
 * of pooled memory. Belongs to the replica thread.
 */
final class TailCache {
  private static final int MAX_CHUNK_SIZE = 4 << 20;
  private static final int MIN_CHUNK_COUNT = 16;
  private static final int MAX_SPARE_COUNT = 4;

  private final ByteBufAllocator allocator;
  private final long budgetBytes;
  private final int chunkSize;
  private final SpareChunks spareChunks;

  /** Contiguous up to the end of the log; none is empty. */
  private final List<TailChunk> chunks = new ArrayList<>();

  private long allocatedBytes;

  TailCache(ByteBufAllocator allocator, StorageExecutors executors, long budgetBytes) {
    this.allocator = allocator;
    this.budgetBytes = budgetBytes;
    this.chunkSize = Math.clamp(budgetBytes / MIN_CHUNK_COUNT, Blocks.SIZE, MAX_CHUNK_SIZE);
    this.spareChunks = new SpareChunks(allocator, executors, chunkSize);
  }

  /** Copies an entry in. Entries below {@code durablePosition} may be evicted to make room. */
  void append(ByteBuf source, int offset, long durablePosition) {
    int size = LogEntry.getSize(source, offset);
    if (chunks.isEmpty() || !chunks.getLast().canAppend(size)) {
      // An entry above half a chunk would leave the remainder unused if its successor is as large.
      ByteBuf buffer = acquireBuffer(size > chunkSize / 2 ? size : chunkSize, durablePosition);
      chunks.add(
          new TailChunk(
              buffer, LogEntry.getIndex(source, offset), LogEntry.getPosition(source, offset)));
    }
    chunks.getLast().append(source, offset, size);
  }

  @Nullable ByteBuf getEntries(long position, int maxBytes) {
    TailChunk chunk = findChunk(position);
    return chunk == null ? null : chunk.getEntries(position, maxBytes);
  }

  /** Returns retained slices of all entries from {@code position} on, none of which is evicted. */
  List<ByteBuf> getAllEntries(long position) {
    int first = BinarySearch.findFloorIndex(chunks, TailChunk::getStartPosition, position);
    List<ByteBuf> slices = new ArrayList<>(chunks.size() - first);
    for (TailChunk chunk : chunks.subList(first, chunks.size())) {
      long slicePosition = Math.max(position, chunk.getStartPosition());
      slices.add(Objects.requireNonNull(chunk.getEntries(slicePosition, Integer.MAX_VALUE)));
    }
    return slices;
  }

  /** Appends bytes to {@code target} if one entry holds them all. */
  boolean copyBytes(long position, int length, ByteBuf target) {
    CachedRange range = findRange(position);
    if (range == null || !range.containsBytes(position, length)) {
      return false;
    }
    target.writeBytes(range.buffer(), range.getIndex(position), length);
    return true;
  }

  @Nullable CachedRange findRange(long position) {
    TailChunk chunk = findChunk(position);
    return chunk == null ? null : chunk.getRange(position);
  }

  /** Returns the point of entry {@code index}, which is not above the last, if it is cached. */
  @Nullable LogPoint findPoint(long index) {
    int floor = BinarySearch.findFloorIndex(chunks, TailChunk::getFirstIndex, index);
    return floor < 0 ? null : chunks.get(floor).getPoint(index);
  }

  void truncateAfter(long index) {
    while (!chunks.isEmpty() && chunks.getLast().getFirstIndex() > index) {
      removeChunk(chunks.size() - 1).release();
    }
    if (!chunks.isEmpty()) {
      chunks.getLast().truncateAfter(index);
    }
  }

  void clear() {
    truncateAfter(0);
  }

  void close() {
    clear();
    spareChunks.close();
  }

  private @Nullable TailChunk findChunk(long position) {
    int floor = BinarySearch.findFloorIndex(chunks, TailChunk::getStartPosition, position);
    return floor < 0 ? null : chunks.get(floor);
  }

  /** Reuses an evicted buffer if possible, since new memory costs a page fault per block. */
  private ByteBuf acquireBuffer(int capacity, long durablePosition) {
    ByteBuf reused = null;
    while (allocatedBytes + capacity > budgetBytes
        && !chunks.isEmpty()
        && chunks.getFirst().getEndPosition() <= durablePosition) {
      ByteBuf evicted = removeChunk(0);
      if (reused == null && evicted.refCnt() == 1 && evicted.capacity() == capacity) {
        reused = evicted.clear();
      } else {
        evicted.release();
      }
    }
    allocatedBytes += capacity;
    return reused != null ? reused : allocateBuffer(capacity);
  }

  /** Spare chunks fit into the budget, and a cache that stays small gets none. */
  private ByteBuf allocateBuffer(int capacity) {
    long spareBytes = Math.min(allocatedBytes / 2, budgetBytes - allocatedBytes);
    return capacity == chunkSize
        ? spareChunks.takeBuffer(Math.clamp(spareBytes / chunkSize, 0, MAX_SPARE_COUNT))
        : allocator.directBuffer(capacity, capacity);
  }

  private ByteBuf removeChunk(int chunkIndex) {
    ByteBuf buffer = chunks.remove(chunkIndex).getBuffer();
    allocatedBytes -= buffer.capacity();
    return buffer;
  }
}
