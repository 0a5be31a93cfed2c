package io.pomelo.storage.staging;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The copied bodies of one due second. They are not indexed, and may be only in the staging file,
 * until the second is <i>loaded</i>.
 */
final class StagedSecond {
  /** Index updates for this many records take up to 3 ms, because each misses the cache. */
  static final int RECORDS_PER_STEP = 4096;

  /** The step that delays other work less, for when there is time. */
  static final int RECORDS_PER_SHORT_STEP = 512;

  /** This many steps take at most 1 s of the 3 s that a load has. */
  private static final int MAX_SHORT_STEPS = 100;

  private final long startMs;
  private final BodyCache cache;
  private final StagingFile file;

  /** Pages that are only in the file. */
  private final ArrayDeque<Slot> unreadSlots = new ArrayDeque<>(0);

  /** Pages that are in memory too, and in the file for the case of a restart. */
  private final ArrayDeque<Slot> residentSlots = new ArrayDeque<>(0);

  private final ArrayDeque<BodyPage> unindexedPages = new ArrayDeque<>(0);
  private final ArrayDeque<BodyPage> indexedPages = new ArrayDeque<>(0);

  /** Receives new records, and is in none of the queues. */
  private @Nullable BodyPage openPage;

  private long recordCount;
  private long byteCount;
  private boolean isLoadStarted;
  private boolean isReading;
  private boolean isAbandoned;
  private long timerCount;

  StagedSecond(long startMs, BodyCache cache, StagingFile file) {
    this.startMs = startMs;
    this.cache = cache;
    this.file = file;
  }

  long getStartMs() {
    return startMs;
  }

  /** Returns the latest known count of the second's timers, copied or not. */
  long getTimerCount() {
    return Math.max(timerCount, recordCount);
  }

  void setTimerCount(long timerCount) {
    this.timerCount = timerCount;
  }

  /** Returns the count of records that need not be read from the log. */
  long getRecordCount() {
    return recordCount;
  }

  /** Returns an upper bound of the calls of {@link #advanceLoad} that a whole load takes. */
  long countLoadSteps() {
    return Math.max(recordCount / RECORDS_PER_STEP, byteCount / StagingFile.MAX_READ_BYTES);
  }

  boolean isLoadStarted() {
    return isLoadStarted;
  }

  boolean hasSpaceFor(int recordSize) {
    return openPage != null && openPage.hasSpaceFor(recordSize);
  }

  boolean hasOpenPage() {
    return openPage != null;
  }

  /** Adds a page that an earlier process has written. */
  void restoreSlot(Slot slot) {
    unreadSlots.add(slot);
    recordCount += slot.recordCount();
    byteCount += slot.length();
  }

  /**
   * Writes the open page to a free slot, and closes it.
   *
   * @param isResident whether the page also stays in memory
   */
  void writeOpenPage(boolean isResident) {
    BodyPage page = Objects.requireNonNull(openPage);
    (isResident ? residentSlots : unreadSlots).add(file.writePage(startMs, page));
    if (isResident) {
      closeOpenPage();
    } else {
      cache.releasePage(page);
      openPage = null;
    }
  }

  /** Closes the open page, and returns whether there was memory for a new one. */
  boolean startPage() {
    closeOpenPage();
    openPage = cache.allocatePage();
    if (openPage != null && isLoadStarted) {
      cache.indexPage(openPage);
    }
    return openPage != null;
  }

  /** Copies a record, if {@code source} has it, to the open page, which must have space. */
  void appendRecord(long position, int size, RecordSource source) {
    if (cache.appendRecord(Objects.requireNonNull(openPage), position, size, source)) {
      recordCount++;
      byteCount += size;
    }
  }

  void discardOpenPage() {
    if (openPage != null) {
      recordCount -= openPage.getRecordCount();
      cache.releasePage(openPage);
      openPage = null;
    }
  }

  boolean hasSlots() {
    return !residentSlots.isEmpty() || !unreadSlots.isEmpty();
  }

  /** Frees one slot, which must exist. */
  void discardSlot() {
    if (residentSlots.isEmpty()) {
      discardUnreadSlot();
    } else {
      file.freeSlot(residentSlots.removeLast());
    }
  }

  void discardSlots() {
    while (hasSlots()) {
      discardSlot();
    }
  }

  /** Returns the size of a step that loads a pending second in time. */
  int getRecordsPerStep() {
    return Math.clamp(recordCount / MAX_SHORT_STEPS, RECORDS_PER_SHORT_STEP, RECORDS_PER_STEP);
  }

  /**
   * Reads pages, indexes about {@code maxRecordCount} records, and returns whether all are indexed.
   */
  boolean advanceLoad(int maxRecordCount) {
    if (!isLoadStarted) {
      isLoadStarted = true;
      closeOpenPage();
    }
    for (int count = 0; count < maxRecordCount && !unindexedPages.isEmpty(); ) {
      BodyPage page = unindexedPages.remove();
      cache.indexPage(page);
      indexedPages.add(page);
      count += page.getRecordCount();
    }
    if (!isReading && unindexedPages.isEmpty()) {
      startRead();
    }
    return !hasUnfinishedLoad();
  }

  /** Is false for a second that has only the newest records, which the log's cache has too. */
  boolean hasUnfinishedLoad() {
    return !unreadSlots.isEmpty() || isReading || (isLoadStarted && !unindexedPages.isEmpty());
  }

  /** Ends loading and frees the slots. Only {@link #releasePages} may be called afterward. */
  void abandonLoad() {
    isAbandoned = true;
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

  private void discardUnreadSlot() {
    Slot slot = unreadSlots.removeLast();
    recordCount -= slot.recordCount();
    file.freeSlot(slot);
  }

  private void startRead() {
    List<Slot> slots = new ArrayList<>();
    List<BodyPage> pages = new ArrayList<>();
    for (int readBytes = 0;
        readBytes < StagingFile.MAX_READ_BYTES
            && !unreadSlots.isEmpty()
            && file.tryPrepareRead(unreadSlots.getFirst()); ) {
      BodyPage page = cache.allocatePage();
      if (page == null) {
        // The remaining records are prefetched from the log into the page cache.
        while (!unreadSlots.isEmpty()) {
          discardUnreadSlot();
        }
        break;
      }
      slots.add(unreadSlots.remove());
      pages.add(page);
      readBytes += page.getBuffer().capacity();
    }
    if (!slots.isEmpty()) {
      isReading = true;
      residentSlots.addAll(slots);
      int readRecordCount = slots.stream().mapToInt(Slot::recordCount).sum();
      file.readPages(slots, pages, intactPages -> finishRead(readRecordCount, intactPages));
    }
  }

  private void finishRead(int readRecordCount, List<BodyPage> intactPages) {
    isReading = false;
    recordCount -= readRecordCount - intactPages.stream().mapToInt(BodyPage::getRecordCount).sum();
    intactPages.forEach(isAbandoned ? cache::releasePage : unindexedPages::add);
  }
}
