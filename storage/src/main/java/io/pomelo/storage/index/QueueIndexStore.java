package io.pomelo.storage.index;

import io.pomelo.protocol.metadata.QueueIds;
import io.pomelo.storage.checkpoint.Checkpoint;
import io.pomelo.storage.checkpoint.CheckpointBuilder;
import io.pomelo.storage.queue.EntryBatch;
import io.pomelo.storage.queue.EntryCursor;
import io.pomelo.storage.queue.QueueKind;
import io.pomelo.storage.queue.QueueStore;
import io.pomelo.storage.queue.QueueStoreContext;
import io.pomelo.storage.repair.RepairableStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * The indexes of all queues of a replica. Queues start at offset 0, and those of {@linkplain
 * QueueIds generation} 0 exist implicitly. A queue whose row belongs to another one is empty.
 *
 * <p>End offsets and entries are replicated state. Start offsets, cache contents and sizes are
 * local, so apply must not depend on them. Everything runs on the replica thread.
 */
public final class QueueIndexStore {
  /** Receives the result of {@link #readEntries}, after that call has returned. */
  public interface ReadCallback {
    /** Ownership of {@code entries} moves to the callback. */
    void onEntries(IndexEntries entries);

    /** Reports a damaged or unreadable index file. */
    void onFailure(IOException failure);
  }

  private final QueueStore queues;
  private final QueueRows rows;
  private final BitSet rowsToDiscard = new BitSet();
  private long[] expiredPositions = {};
  private int nextDiscardRow;
  private long remainingDiscardCount = Long.MAX_VALUE;

  private QueueIndexStore(QueueStore queues, QueueRows rows) {
    this.rows = rows;
    this.queues = queues;
  }

  /** Restores every index to its state at {@code checkpoint}. This call blocks. */
  public static QueueIndexStore open(
      QueueStoreContext context,
      long memoryBudgetBytes,
      Checkpoint checkpoint,
      IntSupplier formatVersion)
      throws IOException {
    return new QueueIndexStore(
        QueueStore.open(context, QueueKind.INDEX, memoryBudgetBytes, checkpoint, formatVersion),
        new QueueRows(checkpoint));
  }

  /**
   * Gives the new queue {@code queueId} its row, and deletes the row's previous queue, which may
   * have had the same id.
   */
  public void openQueue(int queueId) {
    if (!ownsRow(queueId) || getEndOffset(queueId) > 0) {
      int row = QueueIds.getRow(queueId);
      queues.clearQueue(row);
      rows.assignRow(queueId, queues.getEndOffset(row));
    }
  }

  /** Returns the id of the queue that {@code row} belongs to, which may be deleted. */
  public int getQueueId(int row) {
    return rows.getQueueId(row);
  }

  public boolean ownsRow(int queueId) {
    return rows.getQueueId(QueueIds.getRow(queueId)) == queueId;
  }

  public RepairableStore getRepairableStore() {
    return queues.getRepairableStore();
  }

  /** Passes all entries to {@code visitor}, as {@link QueueStore#visitEntries} specifies. */
  public void visitEntries(int queueId, Consumer<EntryBatch> visitor) throws IOException {
    long baseOffset = getBaseOffset(queueId);
    int row = QueueIds.getRow(queueId);
    queues.visitEntries(
        row,
        queues.getStartOffset(row),
        entries -> {
          entries.shiftOffsets(-baseOffset);
          visitor.accept(entries);
          entries.shiftOffsets(baseOffset);
        });
  }

  /** See {@link QueueStore#locateEntry}. */
  public Path locateEntry(int queueId, long offset) {
    return queues.locateEntry(QueueIds.getRow(queueId), getBaseOffset(queueId) + offset);
  }

  /**
   * Returns whether the next command may be applied; one command may append any number of entries.
   */
  public boolean hasCapacity() {
    return queues.hasCapacity();
  }

  /**
   * Appends an entry and returns its offset.
   *
   * @param visiblePosition the position of the command being applied, which never decreases
   */
  public long append(
      int queueId,
      long position,
      int size,
      int checksum,
      int tagHash,
      long keyHash,
      long visiblePosition) {
    return queues.appendEntry(
            QueueIds.getRow(queueId), position, size, checksum, tagHash, keyHash, visiblePosition)
        - getBaseOffset(queueId);
  }

  /** Returns the lowest offset that this replica holds. The first entries may be expired. */
  public long getStartOffset(int queueId) {
    return ownsRow(queueId)
        ? queues.getStartOffset(QueueIds.getRow(queueId)) - getBaseOffset(queueId)
        : 0;
  }

  /** Returns the offset of the queue's next entry. */
  public long getEndOffset(int queueId) {
    return ownsRow(queueId)
        ? queues.getEndOffset(QueueIds.getRow(queueId)) - getBaseOffset(queueId)
        : 0;
  }

  /** Reads from memory, as {@link QueueStore#readCached} specifies. */
  public boolean readCached(int queueId, long offset, int maxCount, IndexEntries target) {
    if (!ownsRow(queueId)) {
      target.reset(offset);
      return true;
    }
    boolean isCached =
        queues.readCached(
            QueueIds.getRow(queueId), toStoredOffset(queueId, offset), maxCount, target);
    if (isCached) {
      target.shiftOffsets(offset - target.getFirstOffset());
    }
    return isCached;
  }

  /** Reads from memory or disk, as {@link QueueStore#readEntries} specifies. */
  public void readEntries(int queueId, long offset, int maxCount, ReadCallback callback) {
    IndexEntries entries = new IndexEntries(maxCount);
    boolean ownedRow = ownsRow(queueId);
    long storedOffset = toStoredOffset(queueId, offset);
    queues.readEntries(
        QueueIds.getRow(queueId),
        storedOffset,
        maxCount,
        entries,
        () -> {
          if (ownedRow && ownsRow(queueId)) {
            entries.shiftOffsets(offset - storedOffset);
          } else {
            entries.reset(offset);
          }
          callback.onEntries(entries);
        },
        callback::onFailure);
  }

  public IndexCursor newCursor(int batchEntries) {
    return new IndexCursor(this, new EntryCursor(queues, batchEntries));
  }

  /**
   * Lets later polls reclaim the queue's entries that became visible below {@code visiblePosition}.
   */
  public void discardBefore(int queueId, long visiblePosition) {
    int row = QueueIds.getRow(queueId);
    if (row >= expiredPositions.length) {
      expiredPositions =
          Arrays.copyOf(expiredPositions, Math.max(row + 1, 2 * expiredPositions.length));
    }
    if (ownsRow(queueId) && visiblePosition > expiredPositions[row]) {
      expiredPositions[row] = visiblePosition;
      rowsToDiscard.set(row);
    }
  }

  /** Lets the polls until the next call discard entries of up to {@code queueCount} queues. */
  public void limitDiscards(int queueCount) {
    remainingDiscardCount = queueCount;
  }

  /** Removes all entries of the queue. Its start offset becomes its end offset. */
  public void deleteQueue(int queueId) {
    if (ownsRow(queueId)) {
      queues.clearQueue(QueueIds.getRow(queueId));
    }
  }

  /**
   * Frees the memory of the rows from {@code rowLimit}, whose queues are deleted, but for their
   * offsets.
   */
  public void releaseRows(int rowLimit) {
    rowsToDiscard.clear(rowLimit, Integer.MAX_VALUE);
    expiredPositions = Arrays.copyOf(expiredPositions, Math.min(rowLimit, expiredPositions.length));
    queues.releaseQueues(rowLimit);
  }

  public long getMemoryBytes() {
    return queues.getMemoryBytes();
  }

  public long getDiskBytes() {
    return queues.getDiskBytes();
  }

  /** See {@link QueueStore#estimateFileBytes}. */
  public long estimateFileBytes(int queueId, long offset) {
    return queues.estimateFileBytes(QueueIds.getRow(queueId), toStoredOffset(queueId, offset));
  }

  /** See {@link QueueStore#countUnwrittenEntries}. */
  public long countUnwrittenEntries(int queueId) {
    return queues.countUnwrittenEntries(QueueIds.getRow(queueId));
  }

  public long getRetiredDiskBytes() {
    return queues.getRetiredDiskBytes();
  }

  /** See {@link QueueStore#getProtectedDiskBytes}. */
  public long getProtectedDiskBytes() {
    return queues.getProtectedDiskBytes();
  }

  public void poll() {
    discardExpiredEntries();
    queues.poll();
  }

  public void captureCheckpoint(CheckpointBuilder builder) {
    queues.captureCheckpoint(builder);
    rows.captureCheckpoint(builder);
  }

  public void close() {
    queues.close();
  }

  long getBaseOffset(int queueId) {
    return rows.getBaseOffset(QueueIds.getRow(queueId));
  }

  /** Saturates, because a client may name any offset. */
  private long toStoredOffset(int queueId, long offset) {
    long baseOffset = getBaseOffset(queueId);
    return baseOffset + Math.min(offset, Long.MAX_VALUE - baseOffset);
  }

  private void discardExpiredEntries() {
    for (; remainingDiscardCount > 0; remainingDiscardCount--) {
      int row = rowsToDiscard.nextSetBit(nextDiscardRow);
      nextDiscardRow = row + 1;
      if (row < 0) {
        return;
      }
      if (queues.tryDiscardEntries(row, expiredPositions[row])) {
        rowsToDiscard.clear(row);
      }
    }
  }
}
