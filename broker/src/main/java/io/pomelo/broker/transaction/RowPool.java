package io.pomelo.broker.transaction;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Fixed-width rows of longs in pages, so that a million rows are a few thousand heap objects. */
final class RowPool {
  static final int NO_ROW = -1;

  private static final int PAGE_SHIFT = 9;
  private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;

  /** A free row keeps the next free row in its first column. */
  private static final int NEXT_FREE = 0;

  private final int columnCount;
  private final List<long[]> pages = new ArrayList<>();

  /** The pages that a snapshot also references, and that a change must therefore copy first. */
  private final BitSet sharedPages = new BitSet();

  private int firstFreeRow = NO_ROW;
  private int rowCount;

  RowPool(int columnCount) {
    this.columnCount = columnCount;
  }

  /** Returns a read-only copy for another thread, without copying any row. */
  RowPool takeSnapshot() {
    RowPool snapshot = new RowPool(columnCount);
    snapshot.pages.addAll(pages);
    sharedPages.set(0, pages.size());
    return snapshot;
  }

  /** Returns a row whose columns hold arbitrary values. */
  int allocateRow() {
    int row = firstFreeRow;
    if (row == NO_ROW) {
      row = rowCount;
      if (row >> PAGE_SHIFT == pages.size()) {
        pages.add(new long[columnCount << PAGE_SHIFT]);
      }
    } else {
      firstFreeRow = getInt(row, NEXT_FREE);
    }
    rowCount++;
    return row;
  }

  void freeRow(int row) {
    set(row, NEXT_FREE, firstFreeRow);
    firstFreeRow = row;
    if (--rowCount == 0 && pages.size() > 1) {
      // A row keeps its number, so pages can be released only when no row is in use.
      pages.subList(1, pages.size()).clear();
      sharedPages.clear(1, Integer.MAX_VALUE);
      firstFreeRow = NO_ROW;
    }
  }

  long get(int row, int column) {
    return pages.get(row >> PAGE_SHIFT)[(row & PAGE_MASK) * columnCount + column];
  }

  int getInt(int row, int column) {
    return (int) get(row, column);
  }

  void set(int row, int column, long value) {
    int pageIndex = row >> PAGE_SHIFT;
    if (sharedPages.get(pageIndex)) {
      sharedPages.clear(pageIndex);
      pages.set(pageIndex, pages.get(pageIndex).clone());
    }
    pages.get(pageIndex)[(row & PAGE_MASK) * columnCount + column] = value;
  }

  /**
   * Returns a number above every row. It falls when the last row is freed. A new page holds zeros.
   */
  int getCapacity() {
    return pages.size() << PAGE_SHIFT;
  }
}
