package io.pomelo.storage.index;

import io.pomelo.protocol.record.RecordOrigin;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.QueueStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Maps the original id of each imported record to its log position here. The first rows of the
 * store of imported entries are its hash buckets, and a lookup scans two of them. An entry has the
 * original group as its tag hash, and the original record id as its key hash.
 */
public final class OriginIndex {
  private static final int MESSAGE_ROW_COUNT = 64;

  /** A timer can stay for a year, and would keep all later entries of its bucket. */
  private static final int PENDING_ROW_COUNT = 16;

  static final int ROW_COUNT = MESSAGE_ROW_COUNT + PENDING_ROW_COUNT;

  private static final int BATCH_ENTRIES = 8192;

  private final QueueStore store;
  private final LayoutTable layouts;

  OriginIndex(QueueStore store, LayoutTable layouts) {
    this.layouts = layouts;
    this.store = store;
  }

  /**
   * Adds a record during apply. Positions must not decrease from one command to the next.
   *
   * @param isPending whether the record is a timer or a held message
   */
  public void addRecord(RecordOrigin origin, long position, int size, boolean isPending) {
    store.appendEntry(
        getRow(origin.recordId(), isPending),
        position,
        size,
        0,
        origin.groupId(),
        origin.recordId(),
        position);
  }

  /** Finds the positions of the copies of a record, newest first. Some may be obsolete. */
  public void findPositions(
      int groupId, long recordId, Consumer<List<Long>> onFound, Consumer<IOException> onFailure) {
    new Lookup(groupId, recordId, onFound, onFailure).scanRow(false, 0);
  }

  /**
   * Reclaims the entries of dead records, given the lowest positions of the visible ones and of the
   * pending ones.
   */
  public void discardBefore(long visiblePosition, long pendingPosition) {
    long messagePosition =
        layouts.importedRows.usedRows.isEmpty() ? Long.MAX_VALUE : visiblePosition;
    for (int row = 0; row < Math.min(ROW_COUNT, store.getQueueIdLimit()); row++) {
      store.tryDiscardEntries(
          row,
          row < MESSAGE_ROW_COUNT ? messagePosition : Math.min(visiblePosition, pendingPosition));
    }
  }

  private static int getRow(long recordId, boolean isPending) {
    int hash = (int) ((recordId * 0x9e3779b97f4a7c15L) >>> 40);
    return isPending ? MESSAGE_ROW_COUNT + hash % PENDING_ROW_COUNT : hash % MESSAGE_ROW_COUNT;
  }

  private final class Lookup {
    private final int groupId;
    private final long recordId;
    private final Consumer<List<Long>> onFound;
    private final Consumer<IOException> onFailure;
    private final EntryBatch entries = new EntryBatch(BATCH_ENTRIES);
    private final List<Long> positions = new ArrayList<>();

    Lookup(
        int groupId, long recordId, Consumer<List<Long>> onFound, Consumer<IOException> onFailure) {
      this.groupId = groupId;
      this.recordId = recordId;
      this.onFound = onFound;
      this.onFailure = onFailure;
    }

    void scanRow(boolean isPending, long offset) {
      store.readEntries(
          getRow(recordId, isPending),
          offset,
          BATCH_ENTRIES,
          entries,
          () -> visitEntries(isPending),
          onFailure);
    }

    private void visitEntries(boolean isPending) {
      for (int index = 0; index < entries.getCount(); index++) {
        if (entries.getStoredKeyHash(index) == recordId && entries.getTagHash(index) == groupId) {
          positions.add(entries.getPosition(index));
        }
      }
      if (entries.getCount() > 0) {
        scanRow(isPending, entries.getEndOffset());
      } else if (!isPending) {
        scanRow(true, 0);
      } else {
        onFound.accept(positions.stream().sorted().toList().reversed());
      }
    }
  }
}
