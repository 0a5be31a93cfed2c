package io.pomelo.storage.staging;

import io.pomelo.storage.file.Blocks;

/**
 * The resources of a {@link TimerBodyStore}.
 *
 * @param memoryBytes the off-heap budget of all pages
 * @param fileBytes the size limit of the staging file
 * @param isCopyEnabled whether a body is copied when its timer is scheduled. Otherwise every body
 *     is read from the log when its due time approaches.
 */
public record StagingLimits(long memoryBytes, long fileBytes, boolean isCopyEnabled) {

  private static final int MIN_PAGE_COUNT = 16_384;
  private static final int MAX_PAGE_SIZE = 64 << 10;

  /** Limits the position index, which is on the heap, to a sixth of {@code memoryBytes}. */
  private static final int MIN_MEAN_RECORD_BYTES = 192;

  /** Limits the slot table, which is on the heap, to a sixteenth of {@code memoryBytes}. */
  private static final int MEMORY_BYTES_PER_SLOT = 1024;

  private static final int MAX_WRITE_BYTES = 256 << 10;

  int getPageSize() {
    return Math.clamp(Long.highestOneBit(memoryBytes / MIN_PAGE_COUNT), Blocks.SIZE, MAX_PAGE_SIZE);
  }

  long getMaxPageCount() {
    return memoryBytes / getPageSize();
  }

  long getMaxIndexedRecords() {
    return memoryBytes / MIN_MEAN_RECORD_BYTES;
  }

  int getMaxSlotCount() {
    long slotCount = fileBytes / (getPageSize() + SlotTable.ENTRY_BYTES);
    return Math.toIntExact(Math.min(slotCount, memoryBytes / MEMORY_BYTES_PER_SLOT));
  }

  /** Returns how many pages are collected for one write. */
  int getWritePageCount() {
    return Math.clamp(getMaxPageCount() / 32, 1, MAX_WRITE_BYTES / getPageSize());
  }
}
