package io.pomelo.storage.queue;

/**
 * The blocks from {@code firstBlock} up to {@code endBlock} of a file, which hold the given queue
 * offsets.
 */
record BlockRange(
    int firstBlock, int endBlock, long firstOffset, long endOffset, EntryFormat format) {
  int getBlockCount() {
    return endBlock - firstBlock;
  }

  int getEntryCount() {
    return (int) (endOffset - firstOffset);
  }

  /** Returns whether the entries can be divided among the blocks. */
  boolean isFeasible() {
    return getEntryCount() >= getBlockCount()
        && format.countBlocks(getEntryCount()) <= getBlockCount();
  }

  /**
   * Returns the first {@code maxBlockCount} blocks. The original entry counts are unknown, so each
   * block is as full as it can be while every later block keeps an entry.
   */
  BlockRange takeBlocks(int maxBlockCount) {
    int blockCount = Math.min(maxBlockCount, getBlockCount());
    return new BlockRange(
        firstBlock,
        firstBlock + blockCount,
        firstOffset,
        Math.min(
            firstOffset + (long) blockCount * format.getMaxBlockEntries(),
            endOffset - (getBlockCount() - blockCount)),
        format);
  }

  /** Returns what {@link #takeBlocks} leaves. */
  BlockRange dropBlocks(int maxBlockCount) {
    BlockRange taken = takeBlocks(maxBlockCount);
    return new BlockRange(taken.endBlock, endBlock, taken.endOffset, endOffset, format);
  }
}
