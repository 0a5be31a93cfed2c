package io.pomelo.storage.queue;

import static io.pomelo.storage.queue.ChunkPool.CHUNK_ENTRIES;

import java.util.Arrays;

/**
 * The newest entries of every queue, in chunks of off-heap memory. A tail ends at its queue's end
 * offset, and holds no chunk when it is empty.
 *
 * <p>The state is in flat arrays because appends to many queues are bound by cache misses: the last
 * chunk of a tail is found without following a pointer.
 */
final class QueueTails {
  private static final int NO_CHUNK = -1;
  private static final int[] EMPTY_RING = {};

  private final QueueCatalog catalog;
  private final ChunkPool pool;

  // Indexed by queue id.
  private int[] lastChunkIds = {};
  private long[] startOffsets = {};

  /** The chunk ids of each tail, by offset / CHUNK_ENTRIES modulo a power-of-two length. */
  private int[][] rings = {};

  QueueTails(QueueCatalog catalog, ChunkPool pool) {
    this.catalog = catalog;
    this.pool = pool;
  }

  /** Returns how many chunks hold the offsets from {@code startOffset} up to {@code endOffset}. */
  static int countChunks(long startOffset, long endOffset) {
    return startOffset == endOffset
        ? 0
        : (int) (Math.ceilDiv(endOffset, CHUNK_ENTRIES) - startOffset / CHUNK_ENTRIES);
  }

  /** Returns whether the queue's tail reaches back to {@code offset}. */
  boolean containsOffset(int queueId, long offset) {
    return !isEmpty(queueId) && offset >= startOffsets[queueId];
  }

  /** Extends a tail to include {@code offset}, and returns the pool address for that entry. */
  int extendTail(int queueId, long offset) {
    if (isEmpty(queueId)) {
      createTail(queueId, offset);
    } else if (offset % CHUNK_ENTRIES == 0) {
      addChunk(queueId, offset);
    }
    return ChunkPool.getAddress(lastChunkIds[queueId], offset);
  }

  /** Replaces the content of {@code target} with {@code count} entries that the tail holds. */
  void copyEntries(int queueId, long offset, int count, EntryBatch target) {
    long lastChunkNumber = (catalog.getEndOffset(queueId) - 1) / CHUNK_ENTRIES;
    target.reset(offset);
    while (target.getCount() < count) {
      long nextOffset = target.getEndOffset();
      int chunkId =
          nextOffset / CHUNK_ENTRIES == lastChunkNumber
              ? lastChunkIds[queueId]
              : getChunkId(queueId, nextOffset);
      int chunkRemainder = CHUNK_ENTRIES - (int) (nextOffset % CHUNK_ENTRIES);
      pool.loadEntries(
          ChunkPool.getAddress(chunkId, nextOffset),
          Math.min(chunkRemainder, count - target.getCount()),
          target);
    }
  }

  /** Drops the entries below {@code offset}, which must not exceed the queue's end offset. */
  void releaseBefore(int queueId, long offset) {
    if (!containsOffset(queueId, offset - 1)) {
      return;
    }
    long startOffset = startOffsets[queueId];
    long endOffset = catalog.getEndOffset(queueId);
    int releasedCount = countChunks(startOffset, endOffset) - countChunks(offset, endOffset);
    for (long i = 0; i < releasedCount; i++) {
      pool.releaseChunk(getChunkId(queueId, startOffset + i * CHUNK_ENTRIES));
    }
    startOffsets[queueId] = offset;
    if (offset == endOffset) {
      lastChunkIds[queueId] = NO_CHUNK;
      rings[queueId] = EMPTY_RING;
    }
  }

  /** Shortens the arrays. The tails from {@code queueIdLimit} must be empty. */
  void releaseQueues(int queueIdLimit) {
    if (queueIdLimit < lastChunkIds.length) {
      resizeArrays(queueIdLimit);
    }
  }

  private void resizeArrays(int capacity) {
    lastChunkIds = Arrays.copyOf(lastChunkIds, capacity);
    startOffsets = Arrays.copyOf(startOffsets, capacity);
    rings = Arrays.copyOf(rings, capacity);
  }

  private boolean isEmpty(int queueId) {
    return queueId >= lastChunkIds.length || lastChunkIds[queueId] == NO_CHUNK;
  }

  private void createTail(int queueId, long offset) {
    int oldCapacity = lastChunkIds.length;
    if (queueId >= oldCapacity) {
      int capacity = Math.max(queueId + 1, 2 * oldCapacity);
      resizeArrays(capacity);
      Arrays.fill(lastChunkIds, oldCapacity, capacity, NO_CHUNK);
    }
    startOffsets[queueId] = offset;
    rings[queueId] = new int[2];
    addChunk(queueId, offset);
  }

  private void addChunk(int queueId, long offset) {
    int[] ring = rings[queueId];
    int ringLength = ring.length;
    if (countChunks(startOffsets[queueId], offset) == ringLength) {
      // With both halves equal, every chunk is in its slot under the wider mask.
      ring = Arrays.copyOf(ring, 2 * ringLength);
      System.arraycopy(ring, 0, ring, ringLength, ringLength);
      rings[queueId] = ring;
    }
    lastChunkIds[queueId] = pool.allocateChunk();
    ring[getSlot(ring, offset)] = lastChunkIds[queueId];
  }

  private int getChunkId(int queueId, long offset) {
    return rings[queueId][getSlot(rings[queueId], offset)];
  }

  private static int getSlot(int[] ring, long offset) {
    return (int) (offset / CHUNK_ENTRIES) & (ring.length - 1);
  }
}
