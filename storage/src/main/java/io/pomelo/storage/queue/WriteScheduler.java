package io.pomelo.storage.queue;

import static io.pomelo.storage.queue.MinimumTree.NO_VALUE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Chooses the queue to write next. Each write costs a sync, so it prefers the largest tail, except
 * when an old tail keeps the journal from being shortened.
 */
final class WriteScheduler {
  static final int NO_QUEUE = -1;

  /** A size class is the bit length of a queue's count of unwritten entries. */
  private static final int CLEAN = 0;

  private final QueueLimits limits;

  /** The journal offset of the oldest unwritten entry of each queue that is not being written. */
  private final MinimumTree idleJournalOffsets = new MinimumTree();

  /** The same for the queues that are being written. */
  private final Map<Integer, Long> writingJournalOffsets = new HashMap<>();

  private final BitSet[] queueIdsBySizeClass = new BitSet[Long.SIZE];
  private byte[] sizeClasses = {};

  /** The journal end offset from which the next write may be made because of age. */
  private long nextAgedWriteOffset;

  private int dirtyQueueCount;
  private int peakDirtyQueueCount;

  /** Entries below this journal offset are written whatever their age. */
  private long forcedJournalOffset;

  WriteScheduler(QueueLimits limits) {
    this.limits = limits;
    Arrays.setAll(queueIdsBySizeClass, _ -> new BitSet());
  }

  /** Records a queue's unwritten entries. */
  void markDirty(int queueId, long unwrittenCount, long oldestJournalOffset) {
    setUnwrittenCount(queueId, unwrittenCount);
    setJournalOffset(queueId, oldestJournalOffset);
  }

  void markClean(int queueId) {
    markDirty(queueId, 0, NO_VALUE);
  }

  /** Records the growth of a dirty queue, which needs reporting only at powers of two. */
  void setUnwrittenCount(int queueId, long unwrittenCount) {
    if (queueId >= sizeClasses.length) {
      sizeClasses = Arrays.copyOf(sizeClasses, 2 * queueId + 1);
    }
    if (sizeClasses[queueId] != CLEAN) {
      queueIdsBySizeClass[sizeClasses[queueId]].clear(queueId);
      dirtyQueueCount--;
    }
    sizeClasses[queueId] = getSizeClass(unwrittenCount);
    if (sizeClasses[queueId] != CLEAN) {
      queueIdsBySizeClass[sizeClasses[queueId]].set(queueId);
      peakDirtyQueueCount = Math.max(peakDirtyQueueCount, ++dirtyQueueCount);
    }
  }

  /** Returns the journal offset of the oldest unwritten entry, or Long.MAX_VALUE. */
  long getOldestJournalOffset() {
    long oldestOffset = idleJournalOffsets.getMinimum();
    for (long offset : writingJournalOffsets.values()) {
      oldestOffset = Math.min(oldestOffset, offset);
    }
    return oldestOffset;
  }

  void releaseCleanQueues() {
    idleJournalOffsets.trimCapacity();
  }

  void forceWritesBefore(long journalOffset) {
    forcedJournalOffset = Math.max(forcedJournalOffset, journalOffset);
  }

  boolean hasForcedWrites() {
    return getOldestJournalOffset() < forcedJournalOffset;
  }

  boolean isWriting(int queueId) {
    return !writingJournalOffsets.isEmpty() && writingJournalOffsets.containsKey(queueId);
  }

  /** Returns a queue that the caller must write now, or {@link #NO_QUEUE}. */
  int startWrite(long journalEndOffset, boolean needsMemory) {
    boolean isOldestDue =
        hasForcedWrites()
            ? idleJournalOffsets.getMinimum() < forcedJournalOffset
            : takeAgedWrite(journalEndOffset);
    int queueId =
        isOldestDue
            ? idleJournalOffsets.findMinimumId()
            : findLargestQueue(getSizeClass(needsMemory ? 1 : limits.getMaxWriteEntries()));
    if (queueId != NO_QUEUE) {
      writingJournalOffsets.put(queueId, idleJournalOffsets.getValue(queueId));
      idleJournalOffsets.setValue(queueId, NO_VALUE);
    }
    return queueId;
  }

  void finishWrite(int queueId) {
    idleJournalOffsets.setValue(
        queueId, Objects.requireNonNull(writingJournalOffsets.remove(queueId)));
  }

  private void setJournalOffset(int queueId, long journalOffset) {
    if (isWriting(queueId)) {
      writingJournalOffsets.put(queueId, journalOffset);
    } else {
      idleJournalOffsets.setValue(queueId, journalOffset);
    }
  }

  /** Returns whether the oldest idle queue must be written now because of its age. */
  private boolean takeAgedWrite(long journalEndOffset) {
    long oldestOffset = idleJournalOffsets.getMinimum();
    if (journalEndOffset < nextAgedWriteOffset || oldestOffset == NO_VALUE) {
      return false;
    }
    long maxAge = limits.getMaxJournalEntries();
    nextAgedWriteOffset = Math.max(nextAgedWriteOffset, oldestOffset + maxAge);
    if (journalEndOffset < nextAgedWriteOffset) {
      return false;
    }
    // Queues that became active together also age together; this spreads out their syncs.
    nextAgedWriteOffset += maxAge / 4 / peakDirtyQueueCount;
    return true;
  }

  private int findLargestQueue(int minSizeClass) {
    for (int sizeClass = Long.SIZE - 1; sizeClass >= minSizeClass; sizeClass--) {
      BitSet queueIds = queueIdsBySizeClass[sizeClass];
      for (int id = queueIds.nextSetBit(0); id >= 0; id = queueIds.nextSetBit(id + 1)) {
        if (!isWriting(id)) {
          return id;
        }
      }
    }
    return NO_QUEUE;
  }

  private static byte getSizeClass(long entryCount) {
    return (byte) (Long.SIZE - Long.numberOfLeadingZeros(entryCount));
  }
}
