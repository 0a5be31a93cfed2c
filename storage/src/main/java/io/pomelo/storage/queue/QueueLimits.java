package io.pomelo.storage.queue;

import io.pomelo.storage.file.Blocks;

/** The sizes that a store derives from its memory budget. */
public record QueueLimits(long memoryBudgetBytes) {
  private static final long MIN_MEMORY_BUDGET_BYTES = 8 << 10;

  public QueueLimits {
    if (memoryBudgetBytes < MIN_MEMORY_BUDGET_BYTES) {
      throw new IllegalArgumentException(
          "memoryBudgetBytes is "
              + memoryBudgetBytes
              + ", below the minimum of "
              + MIN_MEMORY_BUDGET_BYTES);
    }
  }

  /** Returns the memory of unwritten entries above which the largest tails are written. */
  long getWriteThresholdBytes() {
    return memoryBudgetBytes / 4 * 3;
  }

  /** Returns the memory in which written entries stay readable. */
  long getWrittenCacheBytes() {
    return memoryBudgetBytes / 8;
  }

  /** Returns the most entries in one write: a power of two, of at most 8,192. */
  int getMaxWriteEntries() {
    return (int) Long.highestOneBit(Math.min(memoryBudgetBytes / 1024, 8192));
  }

  /** Returns the block count at which a file takes no further write. */
  int getMaxFileBlocks() {
    return Math.clamp(memoryBudgetBytes / 8 / Blocks.SIZE, 8, 4096);
  }

  /**
   * Returns the journal length that forces the oldest tail to be written. It bounds restart time.
   */
  long getMaxJournalEntries() {
    return computeMaxJournalBytes(memoryBudgetBytes) / EntryBatch.ENTRY_BYTES;
  }

  public static long computeMaxJournalBytes(long memoryBudgetBytes) {
    return Math.min(3 * memoryBudgetBytes, 1 << 30);
  }

  /** Returns how many journal entries may wait, on the heap, for the background executor. */
  long getMaxJournalBacklogEntries() {
    return Math.min(memoryBudgetBytes / 8, 32 << 20) / EntryBatch.ENTRY_BYTES;
  }
}
