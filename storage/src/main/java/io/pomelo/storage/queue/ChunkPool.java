package io.pomelo.storage.queue;

import io.pomelo.storage.file.Blocks;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** Off-heap memory in chunks of a few entries. It grows on demand; callers enforce the budget. */
final class ChunkPool {
  static final int CHUNK_ENTRIES = 8;
  static final int CHUNK_BYTES = CHUNK_ENTRIES * EntryBatch.ENTRY_BYTES;
  private static final int MIN_SLAB_ENTRIES = 1 << 13;

  /** Five whole huge pages, because appends to many queues otherwise miss the TLB each time. */
  private static final int MAX_SLAB_ENTRIES = 1 << 18;

  private static final long MIN_HUGE_PAGE_BUDGET_BYTES = 128 << 20;

  /** The base-2 logarithm of a slab's entry count. */
  private final int slabShift;

  private final List<LongBuffer> slabs = new ArrayList<>();
  private final IntArrayList freeChunks = new IntArrayList();
  private int createdChunkCount;

  ChunkPool(long memoryBudgetBytes) {
    slabShift =
        Integer.numberOfTrailingZeros(
            memoryBudgetBytes >= MIN_HUGE_PAGE_BUDGET_BYTES ? MAX_SLAB_ENTRIES : MIN_SLAB_ENTRIES);
  }

  int allocateChunk() {
    if (!freeChunks.isEmpty()) {
      return freeChunks.popInt();
    }
    if (createdChunkCount * CHUNK_ENTRIES == slabs.size() << slabShift) {
      slabs.add(
          Blocks.allocateAligned(EntryBatch.ENTRY_BYTES << slabShift)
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

  void storeEntry(int address, EntryBatch source, int index) {
    source.copyEntry(index, slabs.get(address >>> slabShift), getWordIndex(address));
  }

  /** Stores entry {@code i} of {@code source} at {@code addresses[i]}. */
  void storeEntries(int[] addresses, EntryBatch source) {
    for (int i = 0; i < source.getCount(); i++) {
      storeEntry(addresses[i], source, i);
    }
  }

  /** Adds {@code count} entries of one chunk to {@code target}. */
  void loadEntries(int address, int count, EntryBatch target) {
    target.addEntries(
        slabs.get(address >>> slabShift), getWordIndex(address), count, EntryFormat.WIDE);
  }

  private int getWordIndex(int address) {
    return (address & ((1 << slabShift) - 1)) * EntryBatch.ENTRY_WORDS;
  }
}
