package io.pomelo.storage.queue;

import static io.pomelo.storage.queue.ChunkPool.CHUNK_ENTRIES;

import java.util.Arrays;

/** The newest entries of one queue, in a ring of pool chunks. An empty tail holds no chunk. */
final class QueueTail {
  private final ChunkPool pool;

  /** Indexed by chunk number (offset / CHUNK_ENTRIES), modulo its power-of-two length. */
  private int[] chunkIds = new int[2];

  private long startOffset;
  private long endOffset;

  QueueTail(ChunkPool pool, long offset) {
    this.pool = pool;
    startOffset = offset;
    endOffset = offset;
  }

  /** Returns how many chunks hold the offsets from {@code startOffset} up to {@code endOffset}. */
  static long countChunks(long startOffset, long endOffset) {
    return startOffset == endOffset
        ? 0
        : Math.ceilDiv(endOffset, CHUNK_ENTRIES) - startOffset / CHUNK_ENTRIES;
  }

  long getStartOffset() {
    return startOffset;
  }

  boolean isEmpty() {
    return startOffset == endOffset;
  }

  void appendEntry(EntryBatch source, int index) {
    if (isEmpty() || endOffset % CHUNK_ENTRIES == 0) {
      addChunk(endOffset);
    }
    storeEntry(endOffset++, source, index);
  }

  void prependEntry(EntryBatch source, int index) {
    if (isEmpty() || startOffset % CHUNK_ENTRIES == 0) {
      addChunk(startOffset - 1);
    }
    storeEntry(--startOffset, source, index);
  }

  /** Replaces the content of {@code target} with {@code count} entries that this tail holds. */
  void copyEntries(long offset, int count, EntryBatch target) {
    target.reset(offset);
    while (target.getCount() < count) {
      long nextOffset = target.getEndOffset();
      int chunkId = chunkIds[getSlot(nextOffset)];
      int chunkRemainder = CHUNK_ENTRIES - (int) (nextOffset % CHUNK_ENTRIES);
      target.addEntries(
          pool.getSlab(chunkId),
          ChunkPool.getWordIndex(chunkId, nextOffset),
          Math.min(chunkRemainder, count - target.getCount()));
    }
  }

  /** Drops the entries below {@code offset}, which must not exceed the end offset. */
  void releaseBefore(long offset) {
    if (offset <= startOffset) {
      return;
    }
    long releasedCount = countChunks(startOffset, endOffset) - countChunks(offset, endOffset);
    for (long i = 0; i < releasedCount; i++) {
      pool.releaseChunk(chunkIds[getSlot(startOffset + i * CHUNK_ENTRIES)]);
    }
    startOffset = offset;
  }

  private void storeEntry(long offset, EntryBatch source, int index) {
    int chunkId = chunkIds[getSlot(offset)];
    source.copyEntries(index, 1, pool.getSlab(chunkId), ChunkPool.getWordIndex(chunkId, offset));
  }

  private void addChunk(long offset) {
    int ringLength = chunkIds.length;
    if (countChunks(startOffset, endOffset) == ringLength) {
      // With both halves equal, every chunk is in its slot under the wider mask.
      chunkIds = Arrays.copyOf(chunkIds, 2 * ringLength);
      System.arraycopy(chunkIds, 0, chunkIds, ringLength, ringLength);
    }
    chunkIds[getSlot(offset)] = pool.allocateChunk();
  }

  private int getSlot(long offset) {
    return (int) (offset / CHUNK_ENTRIES) & (chunkIds.length - 1);
  }
}
