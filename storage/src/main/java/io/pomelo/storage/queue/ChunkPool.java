package io.pomelo.storage.queue;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** Off-heap memory in chunks of a few entries. It grows on demand; callers enforce the budget. */
final class ChunkPool {
  static final int CHUNK_ENTRIES = 8;
  static final int CHUNK_BYTES = CHUNK_ENTRIES * EntryBatch.ENTRY_BYTES;
  private static final int SLAB_CHUNKS = 1024;
  private static final int SLAB_ENTRIES = SLAB_CHUNKS * CHUNK_ENTRIES;

  private final List<LongBuffer> slabs = new ArrayList<>();
  private final IntArrayList freeChunks = new IntArrayList();
  private int createdChunkCount;

  int allocateChunk() {
    if (!freeChunks.isEmpty()) {
      return freeChunks.popInt();
    }
    if (createdChunkCount % SLAB_CHUNKS == 0) {
      slabs.add(
          ByteBuffer.allocateDirect(SLAB_CHUNKS * CHUNK_BYTES)
              .order(ByteOrder.nativeOrder())
              .asLongBuffer());
    }
    return createdChunkCount++;
  }

  void releaseChunk(int chunkId) {
    freeChunks.pushInt(chunkId);
  }

  long getUsedBytes() {
    return (long) (createdChunkCount - freeChunks.size()) * CHUNK_BYTES;
  }

  /** Returns the address, within the chunk, of the entry with the queue offset {@code offset}. */
  static int getAddress(int chunkId, long offset) {
    return chunkId * CHUNK_ENTRIES + (int) (offset % CHUNK_ENTRIES);
  }

  /** Returns the first word of an entry. */
  long loadWord(int address) {
    return slabs.get(address / SLAB_ENTRIES).get(getWordIndex(address));
  }

  void storeEntry(int address, EntryBatch source, int index) {
    source.copyEntries(index, 1, slabs.get(address / SLAB_ENTRIES), getWordIndex(address));
  }

  /** Adds {@code count} entries of one chunk to {@code target}. */
  void loadEntries(int address, int count, EntryBatch target) {
    target.addEntries(slabs.get(address / SLAB_ENTRIES), getWordIndex(address), count);
  }

  private static int getWordIndex(int address) {
    return address % SLAB_ENTRIES * EntryBatch.ENTRY_WORDS;
  }
}
