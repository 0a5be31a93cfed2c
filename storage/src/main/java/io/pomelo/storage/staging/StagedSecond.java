package io.pomelo.storage.staging;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The copied bodies of one due second. They are not indexed, and may be in the staging file, until
 * the second is <i>loaded</i>.
 */
final class StagedSecond {
  /** Index updates for this many records take well under a millisecond. */
  static final int RECORDS_PER_STEP = 4096;

  private static final int READ_BYTES_PER_STEP = 512 << 10;

  private final BodyCache cache;
  private final StagingFile file;
  private final ArrayDeque<StagingFile.Slot> slots = new ArrayDeque<>(0);
  private final ArrayDeque<BodyPage> unindexedPages = new ArrayDeque<>(0);
  private final ArrayDeque<BodyPage> indexedPages = new ArrayDeque<>(0);

  /** Receives new records, and is in none of the queues. */
  private @Nullable BodyPage openPage;

  private long recordCount;
  private long byteCount;
  private boolean isLoadStarted;
  private boolean isReading;
  private boolean isFired;

  StagedSecond(BodyCache cache, StagingFile file) {
    this.cache = cache;
    this.file = file;
  }

  /** Returns the count of records that need not be read from the log. */
  long getRecordCount() {
    return recordCount;
  }

  /** Returns an upper bound of the calls of {@link #advanceLoad} that a whole load takes. */
  long countLoadSteps() {
    return Math.max(recordCount / RECORDS_PER_STEP, byteCount / READ_BYTES_PER_STEP);
  }

  boolean isLoadStarted() {
    return isLoadStarted;
  }

  boolean hasSpaceFor(int recordSize) {
    return openPage != null && openPage.hasSpaceFor(recordSize);
  }

  /**
   * Replaces the open page, and returns whether there was memory for a new one.
   *
   * @param isResident whether the previous page stays in memory; otherwise the file must have space
   */
  boolean startPage(boolean isResident) {
    if (openPage != null && !isResident) {
      slots.add(file.writePage(openPage));
    } else {
      closeOpenPage();
    }
    openPage = cache.allocatePage();
    if (openPage != null && isLoadStarted) {
      cache.indexPage(openPage);
    }
    return openPage != null;
  }

  /** Copies a record, if {@code source} has it, to the open page, which must have space. */
  boolean appendRecord(long position, int size, RecordSource source) {
    if (!cache.appendRecord(Objects.requireNonNull(openPage), position, size, source)) {
      return false;
    }
    recordCount++;
    byteCount += size;
    return true;
  }

  void discardOpenPage() {
    if (openPage != null) {
      recordCount -= openPage.getRecordCount();
      cache.releasePage(openPage);
      openPage = null;
    }
  }

  void discardSlots() {
    for (StagingFile.Slot slot : slots) {
      recordCount -= slot.recordCount();
      file.freeSlot(slot);
    }
    slots.clear();
  }

  /** Reads and indexes a few more pages, and returns whether all records are indexed. */
  boolean advanceLoad() {
    if (!isLoadStarted) {
      isLoadStarted = true;
      closeOpenPage();
    }
    for (int count = 0; count < RECORDS_PER_STEP && !unindexedPages.isEmpty(); ) {
      BodyPage page = unindexedPages.remove();
      cache.indexPage(page);
      indexedPages.add(page);
      count += page.getRecordCount();
    }
    if (!isReading && !slots.isEmpty() && unindexedPages.isEmpty()) {
      startRead();
    }
    return !isReading && unindexedPages.isEmpty();
  }

  /** Ends loading. Only {@link #releasePages} may be called afterward. */
  void markFired() {
    isFired = true;
    discardSlots();
    closeOpenPage();
  }

  boolean hasPages() {
    return !indexedPages.isEmpty() || !unindexedPages.isEmpty();
  }

  /** Releases pages with about {@code maxRecordCount} records, and returns their exact count. */
  long releasePages(long maxRecordCount) {
    long count = 0;
    while (count < maxRecordCount && hasPages()) {
      BodyPage page = (unindexedPages.isEmpty() ? indexedPages : unindexedPages).remove();
      count += page.getRecordCount();
      cache.releasePage(page);
    }
    return count;
  }

  private void closeOpenPage() {
    if (openPage != null) {
      (openPage.isIndexed ? indexedPages : unindexedPages).add(openPage);
      openPage = null;
    }
  }

  private void startRead() {
    List<StagingFile.Slot> readSlots = new ArrayList<>();
    List<BodyPage> pages = new ArrayList<>();
    for (int readBytes = 0; readBytes < READ_BYTES_PER_STEP && !slots.isEmpty(); ) {
      BodyPage page = cache.allocatePage();
      if (page == null) {
        // The remaining records are prefetched from the log into the page cache.
        discardSlots();
        break;
      }
      StagingFile.Slot slot = slots.remove();
      readSlots.add(slot);
      pages.add(page);
      readBytes += slot.length();
    }
    isReading = true;
    file.readPages(readSlots, pages, this::finishRead);
  }

  private void finishRead(List<BodyPage> pages) {
    isReading = false;
    pages.forEach(isFired ? cache::releasePage : unindexedPages::add);
  }
}
