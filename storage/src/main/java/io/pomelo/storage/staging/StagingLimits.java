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
    return (int) Math.min(fileBytes / getPageSize(), Integer.MAX_VALUE);
  }
}
